package logkeeper

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// networkLogPrefix starts the Pruner of the kept copy of a network log. No member's position has it.
const networkLogPrefix = "fenwick-netlogs\x00"

// deriveNetworkLogOwner returns the Pruner under which the network log name is kept. Each file is a copy of its own,
// so that a notary's logs spread over many keepers.
func deriveNetworkLogOwner(name string) placement.Position {
	owner := placement.Position(record.ComputeKey([]byte(name)))
	copy(owner[:], networkLogPrefix)
	return owner
}

func isNetworkLogCopy(log api.KeptLog) bool {
	return bytes.HasPrefix(log.Pruner[:], []byte(networkLogPrefix))
}

// isFileOf reports whether name is valid for a file of log, which is nil for the node's own prune log.
func isFileOf(log *api.KeptLog, name string) bool {
	if log == nil || !isNetworkLogCopy(*log) {
		return prunelog.IsFileName(name)
	}
	_, isValid := networklog.ParseFileName(name)
	return isValid && deriveNetworkLogOwner(name) == log.Pruner
}

// findKeptNetworkLog returns the file of log if it is whole and names a notary of the network. An auditor checks its signatures.
func (s *Service) findKeptNetworkLog(log api.KeptLog) (_ api.PruneLogFile, isServed bool) {
	expected, err := s.readManifest(&log)
	if err != nil || len(expected.Files) != 1 {
		return api.PruneLogFile{}, false
	}
	name, header := expected.Files[0].Name, make([]byte, networklog.MaxHeaderSize)
	file, err := s.openLogFile(&log, name)
	if err != nil {
		return api.PruneLogFile{}, false
	}
	defer file.Close()
	count, _ := file.ReadAt(header, 0) // An incomplete header is invalid.
	size := s.getSize(path.Join(getLogDirectory(&log), name))
	return api.PruneLogFile{Name: name, Size: size}, size == expected.Files[0].Size && networklog.HasValidHeader(header[:count], s.Network)
}

// listKeptNetworkLogs returns the network logs that the node serves of those among logs.
func (s *Service) listKeptNetworkLogs(logs []api.KeptLog) (files []api.PruneLogFile) {
	for _, log := range logs {
		if !isNetworkLogCopy(log) {
			continue
		}
		if file, isServed := s.findKeptNetworkLog(log); isServed && !containsFile(files, file.Name) {
			files = append(files, file)
		}
	}
	return files
}

// openNetworkLog opens the node's own network log name, or else the copy that listKeptNetworkLogs describes.
func (s *Service) openNetworkLog(name string) (vfs.File, error) {
	file, err := s.UnmonitoredFS.Open(path.Join(networklog.Directory, name))
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	logs, listErr := s.listKeptLogs()
	owner := deriveNetworkLogOwner(name)
	logs = slices.DeleteFunc(logs, func(log api.KeptLog) bool { return log.Pruner != owner })
	s.sortByLeave(logs)
	for _, log := range logs {
		if _, isServed := s.findKeptNetworkLog(log); isServed {
			return s.openLogFile(&log, name)
		}
	}
	return nil, cmp.Or(listErr, err)
}

// sendNetworkLogs reports whether the node's own network logs need no further attempt.
func (h *HandOver) sendNetworkLogs(mayRetry bool) bool {
	if h.service.EndNetworkLogs == nil {
		return true
	}
	files, err := h.service.EndNetworkLogs()
	isFinished := err == nil || !mayRetry
	if isFinished {
		h.setKeptError(networklog.Directory, err)
	}
	for index, file := range slices.Backward(files) {
		// As on the notary, a log ages from the start of its successor.
		successor, _ := networklog.ParseFileName(files[min(index+1, len(files)-1)].Name)
		newest, _ := networklog.ParseFileName(files[len(files)-1].Name)
		age := min(time.Duration(newest.StartedAt-successor.StartedAt), h.service.Retention-prunelog.MinRetention) // The clock may have jumped.
		isFinished = h.sendNetworkLog(file, age, mayRetry) && isFinished
	}
	return isFinished
}

func (h *HandOver) sendNetworkLog(file api.PruneLogFile, age time.Duration, mayRetry bool) bool {
	s, name, files := h.service, path.Join(networklog.Directory, file.Name), []api.PruneLogFile{file}
	if slices.Equal(h.finished[name], files) {
		return true
	}
	var result attempt
	if file.Digest, result.failure = s.computeDigest(nil, file); result.failure == nil {
		offer := wire.OfferLog{Pruner: deriveNetworkLogOwner(file.Name), Files: []api.PruneLogFile{file}, FileBytes: sumBlockBytes(files), Age: age}
		result = s.askCandidates(offer.Pruner, func(keeper *identity.Member) error { return errors.Join(s.sendFiles(keeper, nil, offer, files)) })
	}
	if result.shouldRetry(mayRetry) {
		return false
	}
	var err error
	cause := cmp.Or(result.failure, errNoSpace)
	if result.copyCount == 0 {
		err = fmt.Errorf("%s: %w", name, cause)
	}
	h.setKeptError(name, err)
	if h.finished[name] = files; result.copyCount < keeperCount {
		s.Logger.Warn("too few members accepted a network log, so keep this file for auditors", "file", name, "copy_count", result.copyCount, "error", cause)
	}
	return true
}
