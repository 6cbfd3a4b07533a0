package logkeeper

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// HandleOffer answers wire.MethodOfferLog. The manifest is durable before the reply.
func (s *Service) HandleOffer(sender placement.Position, offer *wire.OfferLog) transport.Message {
	content, id := encodeManifest(offer)
	log := &api.KeptLog{Pruner: offer.Pruner, Sender: sender, ID: id}
	if len(offer.Files) > maxManifestFileCount || slices.ContainsFunc(offer.Files, func(file api.PruneLogFile) bool { return !isFileOf(log, file.Name) }) {
		return wire.StatusMalformed.NewReply()
	}
	s.writeLock.Lock()
	defer s.writeLock.Unlock()
	if !s.isActive() {
		return wire.StatusRefused.NewReply()
	}
	directory := getLogDirectory(log)
	names := []string{path.Join(directory, departureFile), path.Join(directory, manifestFile)}
	addedBytes := vfs.RoundUp(int64(len(content))) + 2*vfs.BlockSize
	priority, err := quota.PriorityClient, s.checkAllowance(log, addedBytes, offer.FileBytes)
	var replaced []api.KeptLog
	// A leaver cannot depart before a member has the manifest of its own log, which may therefore exceed the allowance.
	if offer.Pruner == sender && offer.FileBytes == 0 {
		if priority = quota.PriorityRepair; err != nil {
			replaced, err = s.listReplacedCopies(log, offer)
		}
	}
	if err != nil {
		return classifyError(err).NewReply()
	}
	err = s.writeCharged(priority, addedBytes, names, func() error {
		if err := s.createLog(log, clampAge(offer.Age)); err != nil {
			return err
		}
		return vfs.ReplaceFile(s.FS, names[1], content)
	})
	for _, other := range replaced {
		if err == nil {
			err = s.removeLog(getLogDirectory(&other))
		}
	}
	return classifyError(err).NewReply()
}

// listReplacedCopies returns the copies without files that have the pruner and sender of log, but another ID. Their removal leaves
// a sender at most one manifest outside the allowance. It returns an error that wraps quota.ErrFull if offer does not include one of them.
func (s *Service) listReplacedCopies(log *api.KeptLog, offer *wire.OfferLog) (replaced []api.KeptLog, _ error) {
	logs, err := s.listKeptLogs()
	for _, other := range logs {
		if other.Pruner != log.Pruner || other.Sender != log.Sender || other.ID == log.ID {
			continue
		}
		if files, err := s.listFiles(&other); err != nil {
			return nil, err
		} else if len(files) > 0 {
			continue
		}
		if earlier, err := s.readManifest(&other); err != nil || !includesManifest(offer, earlier) {
			return nil, errors.Join(err, fmt.Errorf("%w: the offer does not include the manifest %s", quota.ErrFull, other.ID))
		}
		replaced = append(replaced, other)
	}
	return replaced, err
}

// HandleKeep answers wire.MethodKeepLog. The bytes are durable before the reply.
func (s *Service) HandleKeep(sender placement.Position, request *wire.KeepLog, data []byte) transport.Message {
	log := &api.KeptLog{Pruner: request.Pruner, Sender: sender, ID: request.ID}
	if !isFileOf(log, request.Name) || len(data) == 0 || request.ID == (record.Key{}) {
		return wire.StatusMalformed.NewReply()
	}
	s.writeLock.Lock()
	defer s.writeLock.Unlock()
	if !s.isActive() {
		return wire.StatusRefused.NewReply()
	}
	expected, err := s.readManifest(log)
	if err != nil {
		return classifyError(err).NewReply()
	} else if !containsFile(expected.Files, request.Name) {
		return wire.StatusAbsent.NewReply()
	}
	name := path.Join(getLogDirectory(log), request.Name)
	size := s.getSize(name)
	if request.Offset == size {
		addedBytes := vfs.RoundUp(size+int64(len(data))) - vfs.RoundUp(size)
		if err = s.checkAllowance(log, addedBytes, 0); err == nil {
			err = s.writeCharged(quota.PriorityClient, addedBytes, []string{name}, func() error { return s.appendDurably(name, size, data) })
		}
		size += int64(len(data))
	}
	if err != nil {
		return classifyError(err).NewReply()
	}
	return wire.Encode(wire.StatusOK, &size)
}

// writeCharged calls write with reservedBytes of the quota, and then charges the growth of the files names instead.
func (s *Service) writeCharged(priority quota.Priority, reservedBytes int64, names []string, write func() error) error {
	if err := s.Account.Reserve(priority, reservedBytes); err != nil {
		return err
	}
	earlierBytes := s.measureBlocks(names...)
	err := write()
	s.Account.Release(reservedBytes + earlierBytes - s.measureBlocks(names...))
	return err
}

// getSize returns 0 for a file that does not exist.
func (s *Service) getSize(name string) int64 {
	info, _ := s.FS.Stat(name)
	return info.Size
}

func (s *Service) measureBlocks(names ...string) (totalBytes int64) {
	for _, name := range names {
		totalBytes += vfs.RoundUp(s.getSize(name))
	}
	return totalBytes
}

func (s *Service) createLog(log *api.KeptLog, age time.Duration) error {
	for _, directory := range []string{Directory, getLogDirectory(log)} {
		if err := errors.Join(s.FS.MakeDirectory(directory), s.FS.SyncDirectory(path.Dir(directory))); err != nil {
			return err
		}
	}
	s.ages.setDeparture(*log, s.Runtime.Now().Add(-age))
	return s.saveAge(log, age)
}

func (s *Service) appendDurably(name string, size int64, data []byte) error {
	file, err := s.FS.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = s.FS.Create(name)
	}
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, size); err == nil {
		err = errors.Join(file.Sync(), s.FS.SyncDirectory(path.Dir(name)))
	}
	if err != nil {
		err = errors.Join(err, file.Truncate(size))
	}
	return errors.Join(err, file.Close())
}

// removeExpiredLogs also saves the age of each remaining copy. A failure to save one only extends its retention after a restart.
func (s *Service) removeExpiredLogs() error {
	s.writeLock.Lock()
	defer s.writeLock.Unlock()
	logs, err := s.listKeptLogs()
	var remaining []api.KeptLog
	for _, log := range logs {
		var logErr error
		if age := s.getAge(&log); age < s.Retention {
			logErr = s.writeCharged(quota.PriorityRepair, vfs.BlockSize, []string{getDeparturePath(&log)}, func() error { return s.saveAge(&log, age) })
		} else if logErr = s.removeLog(getLogDirectory(&log)); logErr == nil {
			continue
		}
		remaining, err = append(remaining, log), errors.Join(err, logErr)
	}
	s.ages.finishScan(remaining, s.Runtime.Now())
	return err
}

// removeLog removes the departure file last, so that a later pass finishes an interrupted removal.
func (s *Service) removeLog(directory string) error {
	names, err := s.FS.List(directory)
	if err != nil {
		return err
	}
	for _, name := range append(slices.DeleteFunc(names, func(name string) bool { return name == departureFile }), departureFile) {
		name = path.Join(directory, name)
		usedBytes := s.measureBlocks(name)
		if err := s.FS.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		s.Account.Release(usedBytes)
	}
	return s.FS.Remove(directory)
}
