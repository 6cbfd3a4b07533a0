package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// openLog makes the tombstone log and the directory durable, and reads the log. One that is damaged so that it does not open counts as unreadable.
func (s *Store) openLog() (log logContent, err error) {
	fs := s.disk.fs
	mirrorInfo, _ := vfs.RetryLookup(fs.Stat, mirrorName) // The quota has counted nothing if this fails.
	s.log.chargedBytes = mirrorInfo.AllocatedBytes
	if s.log.file, err = vfs.RetryLookup(fs.Open, tombstoneLogName); err == nil {
		err = s.log.file.Sync()
	} else if isFileFault(err) && !errors.Is(err, os.ErrPermission) && !errors.Is(err, syscall.EROFS) {
		err = nil
	}
	if err := errors.Join(err, fs.SyncDirectory(directoryName), fs.SyncDirectory(".")); err != nil || s.log.file == nil {
		return logContent{hasReadError: true, hasInvalidRecords: true}, err
	}
	files, err := readLogFiles(fs, s.log.file)
	if err != nil {
		return logContent{}, err
	}
	s.log.chargedBytes += files.allocatedBytes
	s.isCheckpointDue = !bytes.HasPrefix(files.log, files.restored)
	s.recoverMirror(files.mirror, files.restored)
	s.setLogSize(int64(len(files.restored)))
	return files.parse(), nil
}

// recoverCatalog records the losses that log shows, and then makes the log describe the loaded segments.
func (s *Store) recoverCatalog(log logContent, version int, hasDuplicates bool) error {
	s.findMissingSegments(log)
	switch {
	case log.hasReadError && log.hasInvalidRecords:
		s.addLoss(tombstoneLogName + " is partly unreadable")
	case log.isSuperseded:
		s.addLoss(tombstoneLogName + " is from before a recovery of the store")
	case !log.isComplete && (version > uncatalogedVersion || version == 0 && len(s.segments) > 0):
		s.addLoss(tombstoneLogName + " has no complete list of the segments")
	}
	if log.hasReadError || log.isSuperseded {
		// The copies under the unread or disabled tombstones are indexed again. Those tombstones must never take effect after that.
		if err := s.account.RetryToReclaim(s.rewriteLog); err != nil {
			s.disk.fs.Fail(fmt.Errorf("replace the unreadable or outdated file %s: %w", tombstoneLogName, err))
			return nil
		}
	} else if s.isLossPending && slices.ContainsFunc(s.segments, log.lacksLostGaps) {
		// The next Open may not find those gaps by itself: tombstones that are yet to be punched can make up for their holes.
		_ = s.account.RetryToReclaim(s.rewriteLog) // The checkpoint after AcknowledgeLosses tries again, and an I/O error is sticky.
	}
	if mayHaveRemovedCopies := s.isLossPending || len(log.correctedTombstones) > 0; mayHaveRemovedCopies || hasDuplicates {
		// An interrupted rewrite also leaves duplicates, whose space a full store needs.
		if err := s.startEpoch(); errors.Is(err, quota.ErrFull) && mayHaveRemovedCopies && hasDuplicates {
			s.disk.fs.Fail(fmt.Errorf("record the recovery in %s: %w", tombstoneLogName, err))
			return nil
		} else if err != nil && !errors.Is(err, quota.ErrFull) {
			return err
		}
	}
	// The first write logs the gaps, and the second the ends that rely on them.
	err := errors.Join(s.FlushCatalog(), s.FlushCatalog())
	if err == nil && !log.isComplete && !s.isLossPending {
		err = s.writeLogRecords(appendLogRecord(nil, logComplete, 0, 0, 0))
	}
	if err == nil && version != formatVersion {
		err = s.writeFormatMarker(version)
	}
	if errors.Is(err, quota.ErrFull) { // The background tasks complete the catalog, and the next Open writes the marker.
		s.isCheckpointDue = s.isCheckpointDue || !log.isComplete && !s.isLossPending
		return nil
	}
	return err
}
