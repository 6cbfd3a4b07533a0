package logkeeper

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

const (
	// keeperCount is the number of members that receive each log of a leaver.
	keeperCount = 2
	// maxCandidateCount bounds the members that are asked to keep one log.
	maxCandidateCount = 16
)

// HandOver copies a leaver's own prune log and network logs, and each log that it keeps, to other members. One task calls SendLogs and Reset.
type HandOver struct {
	service *Service
	// retryUntil is zero before the first failed pass.
	retryUntil sched.Instant
	// finished has the files of each log that needs no further attempt, by directory.
	finished map[string][]api.PruneLogFile
	// incarnation is that of the last call of SendLogs.
	incarnation uint64
	// digests caches the SHA-256 of the own files, by name and size.
	digests map[api.PruneLogFile]record.Key
	// isIntact caches the results of matchesManifest.
	isIntact map[api.KeptLog]bool
	// ownLogAlarm is set while no member has all of the node's own log, and retries have ended.
	ownLogAlarm atomic.Pointer[string]
	// keptErrors has, by directory, why a kept log was not passed on whole although retries have ended. keptLogAlarm summarizes it.
	keptErrors   map[string]error
	keptLogAlarm atomic.Pointer[string]
}

// Reset discards the progress, after a leave has been canceled.
func (h *HandOver) Reset() {
	clear(h.finished)
	clear(h.digests)
	clear(h.isIntact)
	clear(h.keptErrors)
	h.retryUntil = 0
	h.keptLogAlarm.Store(nil)
	h.ownLogAlarm.Store(nil)
}

// ListAlarms never blocks, and any task may call it.
func (h *HandOver) ListAlarms() (alarms []string) {
	for _, alarm := range []*string{h.ownLogAlarm.Load(), h.keptLogAlarm.Load()} {
		if alarm != nil {
			alarms = append(alarms, *alarm)
		}
	}
	return alarms
}

// setKeptError records the result for directory, which is a kept log, a network log or the directory of either, and updates the alarm.
func (h *HandOver) setKeptError(directory string, err error) {
	if h.keptErrors[directory] = err; err == nil {
		delete(h.keptErrors, directory)
	}
	if len(h.keptErrors) == 0 {
		h.keptLogAlarm.Store(nil)
		return
	}
	first := slices.Min(slices.Collect(maps.Keys(h.keptErrors)))
	alarm := "not every log of an earlier leaver was handed over, so keep the directory " + Directory
	if strings.HasPrefix(first, networklog.Directory) {
		alarm = "not every network log was handed over, so keep the directory " + networklog.Directory
	} else if strings.HasPrefix(slices.Max(slices.Collect(maps.Keys(h.keptErrors))), networklog.Directory) {
		alarm += ", and " + networklog.Directory + ","
	}
	h.keptLogAlarm.Store(new(fmt.Sprintf("%s for auditors: %v", alarm, h.keptErrors[first])))
}

// SendLogs makes one attempt for each unfinished or changed log, and reports whether the node may depart in incarnation.
// A transfer that fails other than for lack of space is retried until retryTimeout after the first such call.
func (h *HandOver) SendLogs(incarnation uint64, retryTimeout time.Duration) bool {
	s := h.service
	if h.incarnation != incarnation {
		h.incarnation = incarnation
		delete(h.finished, getLogDirectory(nil))
	}
	mayRetry := h.retryUntil == 0 || s.Runtime.Now() < h.retryUntil
	s.writeLock.Lock() // The node is leaving, so it accepts nothing after a write that is in progress.
	logs, err := s.listKeptLogs()
	s.writeLock.Unlock()
	if err != nil && !mayRetry && h.keptErrors[Directory] == nil {
		s.Logger.Warn("cannot list the logs of earlier leavers, so keep this directory for auditors", "directory", Directory, "error", err)
	}
	if err == nil || !mayRetry {
		h.setKeptError(Directory, err)
	}
	isFinished := h.sendLog(nil, mayRetry) && (err == nil || !mayRetry)
	isFinished = h.sendNetworkLogs(mayRetry) && isFinished
	for _, log := range h.orderCopies(logs) {
		isFinished = h.sendLog(&log, mayRetry) && isFinished
	}
	if !isFinished && h.retryUntil == 0 {
		h.retryUntil = s.Runtime.Now().Add(retryTimeout)
	}
	return isFinished
}

// orderCopies returns logs in the order of their transfer. A keeper stores this node's copies with one ID in one directory, and never
// replaces a byte. Copies that match their manifest therefore go first, and then those that came from the pruner.
func (h *HandOver) orderCopies(logs []api.KeptLog) []api.KeptLog {
	var intact, fromPruner, others []api.KeptLog
	for _, log := range logs {
		if _, isChecked := h.isIntact[log]; !isChecked {
			h.isIntact[log] = log.ID != record.Key{} && h.service.matchesManifest(&log)
		}
		switch {
		case h.isIntact[log]:
			intact = append(intact, log)
		case log.Sender == log.Pruner:
			fromPruner = append(fromPruner, log)
		default:
			others = append(others, log)
		}
	}
	return slices.Concat(intact, fromPruner, others)
}

// sendLog reports whether log needs no further attempt. If no member accepts its files, it sends the manifest alone, so that an auditor
// learns what is missing. The node's own log is not finished before a member has at least that, unless it is empty.
// The manifest of an empty log lets an auditor tell it from a lost one.
func (h *HandOver) sendLog(log *api.KeptLog, mayRetry bool) bool {
	s, directory := h.service, getLogDirectory(log)
	files, listErr := s.listFiles(log)
	if sent, isSent := h.finished[directory]; isSent && slices.Equal(sent, files) {
		return true
	}
	expected, manifestErr := s.describeLog(log)
	readErr := errors.Join(listErr, manifestErr)
	isEmpty := readErr == nil && len(files) == 0 && len(expected.Files) == 0 && expected.MissingCount == 0
	if isEmpty && log != nil && expected.Incarnation == nil { // The copy has expired, or its manifest was never saved.
		return true
	}
	offer, fileErr := h.buildOffer(log, expected, files)
	if fileErr != nil && mayRetry {
		return false
	}
	result := attempt{failure: readErr}
	if readErr == nil {
		result = s.askCandidates(offer.Pruner, func(keeper *identity.Member) error {
			skipErr, err := s.sendFiles(keeper, log, offer, files)
			fileErr = cmp.Or(fileErr, skipErr)
			return err
		})
	}
	if result.shouldRetry(mayRetry) {
		return false
	}
	if fileErr != nil && mayRetry {
		return false
	}
	isFinished := result.copyCount > 0 || log != nil || isEmpty
	if result.copyCount == 0 && readErr == nil && !isEmpty {
		offer.FileBytes = 0
		announced := s.askCandidates(offer.Pruner, func(keeper *identity.Member) error { return s.sendOffer(keeper, offer) })
		isFinished = isFinished || announced.copyCount > 0
	}
	cause := cmp.Or(result.failure, fileErr, errNoSpace)
	switch {
	case log != nil && result.copyCount == 0:
		h.setKeptError(directory, cause)
	case log != nil:
		h.setKeptError(directory, fileErr)
	case result.copyCount == 0 && !isEmpty:
		h.ownLogAlarm.Store(new(fmt.Sprintf("no member has accepted the prune log, so keep the directory %s for auditors: %v", directory, cause)))
	case fileErr != nil:
		h.ownLogAlarm.Store(new(fmt.Sprintf("a part of the prune log is unreadable and was not handed over, so keep the directory %s for auditors: %v", directory, fileErr)))
	default:
		h.ownLogAlarm.Store(nil)
	}
	if !isFinished {
		return false
	}
	if h.finished[directory] = files; result.copyCount < keeperCount || fileErr != nil {
		s.Logger.Warn("too few members accepted a prune log, so keep this directory for auditors", "directory", directory, "copy_count", result.copyCount, "error", cause)
	}
	return true
}

// buildOffer passes the manifest of a kept log on unchanged. For the own log it computes one, and returns an error if it had to omit the digest of an unreadable file.
func (h *HandOver) buildOffer(log *api.KeptLog, expected manifest, files []api.PruneLogFile) (offer wire.OfferLog, err error) {
	s := h.service
	offer = wire.OfferLog{Files: expected.Files, MissingCount: expected.MissingCount, Incarnation: expected.Incarnation, FileBytes: sumBlockBytes(files), Age: s.getAge(log)}
	if len(offer.Files) == 0 {
		offer.Files = slices.Clone(files)
	}
	if log != nil {
		offer.Pruner = log.Pruner
		return offer, nil
	}
	offer.Pruner, offer.Incarnation = s.GetView().Self.Position(), new(h.incarnation)
	for index, file := range files {
		if h.digests[file] == (record.Key{}) {
			digest, readErr := s.computeDigest(nil, file)
			h.digests[file], err = digest, cmp.Or(err, readErr)
		}
		offer.Files[index].Digest = h.digests[file]
	}
	return offer, err
}

var errNoSpace = errors.New("the members have no space for it")

// attempt is the result of one pass over the candidates for a log.
type attempt struct {
	copyCount int
	// failure is the first error other than errNoSpace.
	failure error
}

func (a attempt) shouldRetry(mayRetry bool) bool {
	return a.copyCount < keeperCount && a.failure != nil && mayRetry
}

// askCandidates calls send for active members until keeperCount calls have succeeded. Every sender of the log of pruner asks
// the same members first, so the number of copies does not double with each keeper that leaves.
func (s *Service) askCandidates(pruner placement.Position, send func(keeper *identity.Member) error) (result attempt) {
	view, candidateCount := s.GetView(), 0
	for position := range view.Ring.WalkNearestByIdentity(record.ComputeKey(pruner[:])) {
		member := view.GetMember(position)
		if member.State != identity.StateActive {
			continue
		}
		if err := send(member); err == nil {
			result.copyCount++
		} else if !errors.Is(err, errNoSpace) {
			result.failure = cmp.Or(result.failure, err)
		}
		if candidateCount++; result.copyCount == keeperCount || candidateCount == maxCandidateCount {
			break
		}
	}
	return result
}

// sendOffer returns nil once keeper has the manifest of offer.
func (s *Service) sendOffer(keeper *identity.Member, offer wire.OfferLog) error {
	if reply := s.Client.Call(keeper, transport.ClassAudit, wire.Encode(wire.MethodOfferLog, &offer), requestTimeout); reply.GetStatus() != wire.StatusOK {
		return newKeeperError(keeper, reply.GetStatus())
	}
	return nil
}

// sendFiles returns no sendErr once keeper has the manifest of offer, and each of files up to its first read error. readErr is the first of those.
// It resumes after the bytes that keeper has already for the same manifest.
func (s *Service) sendFiles(keeper *identity.Member, log *api.KeptLog, offer wire.OfferLog, files []api.PruneLogFile) (readErr, sendErr error) {
	if err := s.sendOffer(keeper, offer); err != nil {
		return nil, err
	}
	_, id := encodeManifest(&offer)
	for _, file := range files {
		for offset := int64(0); offset < file.Size; {
			data, err := s.readChunk(&wire.LogChunk{Log: log, Name: file.Name, Offset: offset})
			if len(data) == 0 {
				readErr = cmp.Or(readErr, fmt.Errorf("read %s at offset %d: %w", file.Name, offset, cmp.Or(err, io.ErrUnexpectedEOF)))
				break
			}
			request := wire.Encode(wire.MethodKeepLog, &wire.KeepLog{Pruner: offer.Pruner, ID: id, Name: file.Name, Offset: offset})
			request.Body = data[:min(int64(len(data)), file.Size-offset)]
			size, status := rpc.Decode[int64](s.Client.Call(keeper, transport.ClassAudit, request, requestTimeout))
			if size == nil {
				return readErr, newKeeperError(keeper, status)
			} else if *size <= offset {
				return readErr, fmt.Errorf("member %.12s has %d bytes of %s, expected over %d", keeper.Position(), *size, file.Name, offset)
			}
			offset = *size
		}
	}
	return readErr, nil
}

func newKeeperError(keeper *identity.Member, status wire.Status) error {
	if status == wire.StatusFull {
		return errNoSpace
	}
	return fmt.Errorf("member %.12s: %s", keeper.Position(), status)
}
