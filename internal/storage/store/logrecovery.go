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

// openLog opens or creates the log and the ends file in the directory that has names, and returns what they state.
func (c *Catalog) openLog(names []string) (logContent, error) {
	if !slices.Contains(names, tombstoneLogName) {
		if err := c.account.RetryToReclaim(func() error { return createEmptyFile(c.disk.fs, tombstoneLogName) }); err != nil {
			return logContent{}, err
		}
	}
	log, err := c.openLogFile()
	if err != nil {
		return logContent{}, err
	}
	c.epochs = listEpochs(names)
	log.checkEpochs(c.epochs)
	c.checkGeneration(log)
	c.openEnds(log.catalog)
	log.isUncataloged = findFormatVersion(names) == uncatalogedVersion && !log.hasReadError
	return log, nil
}

// readLog is openLog for a store that is only inspected. It modifies nothing.
func (c *Catalog) readLog(names []string) (log logContent, err error) {
	if !slices.Contains(names, tombstoneLogName) {
		return log, nil
	}
	if c.log.file, err = c.disk.fs.Open(tombstoneLogName); err != nil {
		return log, err
	}
	files, err := readLogFiles(c.disk.fs, c.log.file)
	if err != nil {
		return log, err
	}
	log = files.parse()
	log.checkEpochs(listEpochs(names))
	return log, nil
}

// openLogFile makes the tombstone log and the directory durable, and reads the log. One that is damaged so that it does not open counts as unreadable.
func (c *Catalog) openLogFile() (log logContent, err error) {
	fs := c.disk.fs
	mirrorInfo, _ := vfs.RetryLookup(fs.Stat, mirrorName) // The quota has counted nothing if this fails.
	c.log.chargedBytes = mirrorInfo.AllocatedBytes
	if c.log.file, err = vfs.RetryLookup(fs.Open, tombstoneLogName); err == nil {
		err = c.log.file.Sync()
	} else if isFileFault(err) && !errors.Is(err, os.ErrPermission) && !errors.Is(err, syscall.EROFS) {
		err = nil
	}
	if err := errors.Join(err, fs.SyncDirectory(directoryName), fs.SyncDirectory(".")); err != nil || c.log.file == nil {
		return logContent{hasReadError: true, hasInvalidRecords: true}, err
	}
	files, err := readLogFiles(fs, c.log.file)
	if err != nil {
		return logContent{}, err
	}
	c.log.chargedBytes += files.allocatedBytes
	c.isCheckpointDue = !bytes.HasPrefix(files.log, files.restored)
	c.recoverMirror(files.mirror, files.restored)
	c.setLogSize(int64(len(files.restored)))
	return files.parse(), nil
}

// recoverCatalog records the losses that log shows, and then makes the log describe the loaded segments.
func (c *Catalog) recoverCatalog(log logContent, version int, hasDuplicates bool) error {
	c.findMissingSegments(log)
	switch {
	case log.hasReadError && log.hasInvalidRecords:
		c.addLoss(tombstoneLogName + " is partly unreadable")
	case log.isSuperseded:
		c.addLoss(tombstoneLogName + " is from before a recovery of the store")
	case !log.isComplete && (version > uncatalogedVersion || version == 0 && len(c.segments) > 0):
		c.addLoss(tombstoneLogName + " has no complete list of the segments")
	}
	if log.hasReadError || log.isSuperseded {
		// The copies under the unread or disabled tombstones are indexed again. Those tombstones must never take effect after that.
		if err := c.account.RetryToReclaim(c.rewriteLog); err != nil {
			c.disk.fs.Fail(fmt.Errorf("replace the unreadable or outdated file %s: %w", tombstoneLogName, err))
			return nil
		}
	} else if c.isLossPending && slices.ContainsFunc(c.segments, log.lacksLostGaps) {
		// The next Open may not find those gaps by itself: tombstones that are yet to be punched can make up for their holes.
		_ = c.account.RetryToReclaim(c.rewriteLog) // The checkpoint after AcknowledgeLosses tries again, and an I/O error is sticky.
	}
	if mayHaveRemovedCopies := c.isLossPending || len(log.correctedTombstones) > 0; mayHaveRemovedCopies || hasDuplicates {
		// An interrupted rewrite also leaves duplicates, whose space a full store needs.
		if err := c.startEpoch(); errors.Is(err, quota.ErrFull) && mayHaveRemovedCopies && hasDuplicates {
			c.disk.fs.Fail(fmt.Errorf("record the recovery in %s: %w", tombstoneLogName, err))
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
	if err == nil && version != formatVersion {
		err = c.writeFormatMarker(version)
	}
	if errors.Is(err, quota.ErrFull) { // The background tasks complete the catalog, and the next Open writes the marker.
		c.isCheckpointDue = c.isCheckpointDue || !log.isComplete && !c.isLossPending
		return nil
	}
	return err
}
