package store

import (
	"errors"
	"io/fs"

	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// isFileFault reports whether err, from opening a listed file, concerns that file and may last, as with a damaged inode.
func isFileFault(err error) bool {
	return err != nil && !errors.Is(err, fs.ErrNotExist) && !diskhealth.IsResourceShortage(err)
}

// openExisting returns the open file name with its description.
func (d *disk) openExisting(name string) (vfs.File, vfs.FileInfo, error) {
	file, err := vfs.RetryLookup(d.fs.Open, name)
	if err != nil {
		return nil, vfs.FileInfo{}, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, vfs.FileInfo{}, errors.Join(err, file.Close())
	}
	return file, info, nil
}

// loadUnopened makes all of loaded unreadable that no tombstone covers.
// Its dataEnd is maxFileSize, because a file that was put back can be longer than the catalog states.
func (l *segmentLoader) loadUnopened(loaded *segment, cause error) {
	info, _ := vfs.RetryLookup(l.disk.fs.Stat, loaded.name) // The quota has counted nothing if this fails.
	loaded.chargedBytes, loaded.cataloged, loaded.dataEnd = info.AllocatedBytes, l.logContent.catalog[loaded.salt], maxFileSize
	data := extentSet{}.append(extent{0, loaded.dataEnd})
	loaded.setUnreadable(data.subtract(l.logContent.getTombstones(loaded.salt)))
	loaded.mayBeTruncated = true
	loaded.hasKnownLoss = l.logContent.showsLoss(loaded.salt)
	loaded.setGaps(l.logContent.getGaps(loaded.salt).restrictTo(loaded.unreadable))
	loaded.dead = computeDeadSpace(data.subtract(loaded.unreadable), loaded.dataEnd, nil, false)
	loaded.punched, loaded.punchedBytes = loaded.dead.holes, loaded.dead.holeBytes // No further hole could be punched.
	l.openErr = errors.Join(l.openErr, cause)
	l.addLoss(loaded.name + " cannot be opened: " + cause.Error())
}
