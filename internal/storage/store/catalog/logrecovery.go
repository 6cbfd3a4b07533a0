package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
)

// OpenLog opens or creates the log and the ends file in the directory that has names, and returns what they state.
func (c *Catalog) OpenLog(names []string) (LogContent, error) {
	if !slices.Contains(names, TombstoneLogName) {
		if err := c.account.RetryToReclaim(func() error { return disk.CreateEmptyFile(c.disk.FS, TombstoneLogName) }); err != nil {
			return LogContent{}, err
		}
	}
	log, err := c.openLogFile()
	if err != nil {
		return LogContent{}, err
	}
	c.epochs = listEpochs(names)
	log.checkEpochs(c.epochs)
	c.checkGeneration(log)
	c.openEnds(log.catalog)
	log.isUncataloged = FindFormatVersion(names) == uncatalogedVersion && !log.hasReadError
	return log, nil
}

// ReadLog is OpenLog for a store that is only inspected. It modifies nothing.
func (c *Catalog) ReadLog(names []string) (log LogContent, err error) {
	if !slices.Contains(names, TombstoneLogName) {
		return log, nil
	}
	if c.log.file, err = c.disk.FS.Open(TombstoneLogName); err != nil {
		return log, err
	}
	files, err := readLogFiles(c.disk.FS, c.log.file)
	if err != nil {
		return log, err
	}
	log = files.parse()
	log.checkEpochs(listEpochs(names))
	return log, nil
}

// openLogFile makes the tombstone log and the directory durable, and reads the log. One that is damaged so that it does not open counts as unreadable.
func (c *Catalog) openLogFile() (log LogContent, err error) {
	fs := c.disk.FS
	mirrorInfo, _ := vfs.RetryLookup(fs.Stat, MirrorName) // The quota has counted nothing if this fails.
	c.log.chargedBytes = mirrorInfo.AllocatedBytes
	if c.log.file, err = vfs.RetryLookup(fs.Open, TombstoneLogName); err == nil {
		err = c.log.file.Sync()
	} else if disk.IsFileFault(err) && !errors.Is(err, os.ErrPermission) && !errors.Is(err, syscall.EROFS) {
		err = nil
	}
	if err := errors.Join(err, fs.SyncDirectory(disk.DirectoryName), fs.SyncDirectory(".")); err != nil || c.log.file == nil {
		return LogContent{hasReadError: true, hasInvalidRecords: true}, err
	}
	files, err := readLogFiles(fs, c.log.file)
	if err != nil {
		return LogContent{}, err
	}
	c.log.chargedBytes += files.allocatedBytes
	c.isCheckpointDue = !bytes.HasPrefix(files.log, files.restored)
	c.recoverMirror(files.mirror, files.restored)
	c.setLogSize(int64(len(files.restored)))
	return files.parse(), nil
}

// RecoverCatalog records the losses that log shows, and then makes the log describe the loaded segments.
func (c *Catalog) RecoverCatalog(log LogContent, version int, hasDuplicates bool) error {
	c.findMissingSegments(log)
	switch {
	case log.hasReadError && log.hasInvalidRecords:
		c.AddLoss(TombstoneLogName + " is partly unreadable")
	case log.isSuperseded:
		c.AddLoss(TombstoneLogName + " is from before a recovery of the store")
	case !log.isComplete && (version > uncatalogedVersion || version == 0 && len(c.segments) > 0):
		c.AddLoss(TombstoneLogName + " has no complete list of the segments")
	}
	if log.hasReadError || log.isSuperseded {
		// The copies under the unread or disabled tombstones are indexed again. Those tombstones must never take effect after that.
		if err := c.account.RetryToReclaim(c.rewriteLog); err != nil {
			c.disk.FS.Fail(fmt.Errorf("replace the unreadable or outdated file %s: %w", TombstoneLogName, err))
			return nil
		}
	} else if c.isLossPending && slices.ContainsFunc(c.segments, log.lacksLostGaps) {
		// The next Open may not find those gaps by itself: tombstones that are yet to be punched can make up for their holes.
		_ = c.account.RetryToReclaim(c.rewriteLog) // The checkpoint after AcknowledgeLosses tries again, and an I/O error is sticky.
	}
	if mayHaveRemovedCopies := c.isLossPending || len(log.correctedTombstones) > 0; mayHaveRemovedCopies || hasDuplicates {
		// An interrupted rewrite also leaves duplicates, whose space a full store needs.
		if err := c.startEpoch(); errors.Is(err, quota.ErrFull) && mayHaveRemovedCopies && hasDuplicates {
			c.disk.FS.Fail(fmt.Errorf("record the recovery in %s: %w", TombstoneLogName, err))
			return nil
		} else if err != nil && !errors.Is(err, quota.ErrFull) {
			return err
		}
	}
	// The first write logs the gaps, and the second the ends that rely on them.
	err := errors.Join(c.FlushCatalog(), c.FlushCatalog())
	if err == nil && !log.isComplete && !c.isLossPending {
		err = c.writeLogRecords(appendLogRecord(nil, logComplete, 0, 0, 0))
	}
	if err == nil && version != FormatVersion {
		err = c.writeFormatMarker(version)
	}
	if errors.Is(err, quota.ErrFull) { // The background tasks complete the catalog, and the next Open writes the marker.
		c.isCheckpointDue = c.isCheckpointDue || !log.isComplete && !c.isLossPending
		return nil
	}
	return err
}
