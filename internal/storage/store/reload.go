package store

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	// maxReloadDelay is long, because each read of a bad sector can occupy the disk for seconds.
	maxReloadDelay = 6 * time.Hour
	// A read error counts as permanent once it recurs transientErrorTimeout after Open.
	transientErrorTimeout = time.Hour
)

// runReloader reads the data that Open could not read, until none is left.
func (r *Recovery) runReloader() {
	r.catalog.mutex.RLock()
	pending := slices.DeleteFunc(slices.Clone(r.catalog.segments), func(current *segment) bool { return len(current.unreadable) == 0 })
	r.catalog.mutex.RUnlock()
	startedAt := r.runtime.Now()
	for backoff := (sched.Backoff{First: time.Second, Max: maxReloadDelay}); len(pending) > 0; {
		if r.reloadSignal.Wait(backoff.NextDelay()); r.disk.checkWritable() != nil {
			return
		}
		pending = slices.DeleteFunc(pending, func(current *segment) bool {
			for _, gap := range current.unreadable { // Only this task writes the field.
				r.reloadGap(current, gap)
			}
			return len(current.unreadable) == 0
		})
		r.hasPermanentReadErrors.Store(r.runtime.Now().Sub(startedAt) >= transientErrorTimeout)
	}
}

// wakeReloader makes RunReloader notice that the disk is closed.
func (r *Recovery) wakeReloader() { r.reloadSignal.Notify() }

// areReadErrorsPermanent reports whether the unreadable data has been so for transientErrorTimeout.
func (r *Recovery) areReadErrorsPermanent() bool { return r.hasPermanentReadErrors.Load() }

// reloadGap indexes the entries in gap, and adds the rest of it to the gaps of owner, unless a read fails again.
func (r *Recovery) reloadGap(owner *segment, gap extent) {
	parser := segmentParser{salt: owner.salt}
	scanned := gap
	var found, trailer extentSet
	r.catalog.mutex.RLock()
	catalogedEnd := owner.cataloged.dataEnd
	r.catalog.mutex.RUnlock()
	err := r.files.useFile(&owner.segmentFile, func(file vfs.File) error {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		size := uint32(min(info.Size, maxFileSize))
		if gap.end == maxFileSize { // Open did not learn the size of the file.
			scanned.end = max(gap.start, size)
		}
		parser.file = file
		parser.scan(scanned)
		if found = parser.findGaps(scanned.end).intersect(extentSet{scanned}); len(found) > 0 && found[len(found)-1].end == size {
			trailer = parser.findTrailer(found[len(found)-1], catalogedEnd)
		}
		if parser.hasReadError {
			return nil
		}
		return r.disk.sync(file) // After a kill, entries and holes may be only in the page cache.
	})
	if err != nil || parser.hasReadError {
		return
	}
	r.catalog.adoptReloadedGap(owner, reloadedGap{gap: gap, scannedEnd: scanned.end, entries: parser.entries, found: found, trailer: trailer})
}

// HasUnreadableData reports whether the store may have records that are not in its index yet. It never blocks.
func (r *Recovery) HasUnreadableData() bool {
	r.catalog.mutex.RLock()
	defer r.catalog.mutex.RUnlock()
	return slices.ContainsFunc(r.catalog.segments, func(current *segment) bool { return len(current.unreadable) > 0 })
}

// IsRecoveringData is HasUnreadableData without the data whose read errors have proved permanent. It never blocks.
func (r *Recovery) IsRecoveringData() bool {
	return !r.hasPermanentReadErrors.Load() && r.HasUnreadableData()
}
