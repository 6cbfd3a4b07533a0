package recovery

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

const (
	// MaxReloadDelay is long, because each read of a bad sector can occupy the disk for seconds.
	MaxReloadDelay = 6 * time.Hour
	// A read error counts as permanent once it recurs TransientErrorTimeout after Open.
	TransientErrorTimeout = time.Hour
)

// RunReloader reads the data that Open could not read, until none is left.
func (r *Recovery) RunReloader() {
	r.catalog.Mutex.RLock()
	pending := slices.DeleteFunc(slices.Clone(r.catalog.GetSegments()), func(current *catalog.Segment) bool { return len(current.GetUnreadable()) == 0 })
	r.catalog.Mutex.RUnlock()
	startedAt := r.runtime.Now()
	for backoff := (sched.Backoff{First: time.Second, Max: MaxReloadDelay}); len(pending) > 0; {
		if r.reloadSignal.Wait(backoff.NextDelay()); r.disk.CheckWritable() != nil {
			return
		}
		pending = slices.DeleteFunc(pending, func(current *catalog.Segment) bool {
			for _, gap := range current.GetUnreadable() { // Only this task writes the field.
				r.reloadGap(current, gap)
			}
			return len(current.GetUnreadable()) == 0
		})
		r.hasPermanentReadErrors.Store(r.runtime.Now().Sub(startedAt) >= TransientErrorTimeout)
	}
}

// WakeReloader makes RunReloader notice that the disk is closed.
func (r *Recovery) WakeReloader() { r.reloadSignal.Notify() }

// AreReadErrorsPermanent reports whether the unreadable data has been so for TransientErrorTimeout.
func (r *Recovery) AreReadErrorsPermanent() bool { return r.hasPermanentReadErrors.Load() }

// reloadGap indexes the entries in gap, and adds the rest of it to the gaps of owner, unless a read fails again.
func (r *Recovery) reloadGap(owner *catalog.Segment, gap segment.Extent) {
	parser := segment.Parser{Salt: owner.Salt}
	scanned := gap
	var found, trailer segment.ExtentSet
	r.catalog.Mutex.RLock()
	catalogedEnd := owner.GetCataloged().DataEnd
	r.catalog.Mutex.RUnlock()
	err := r.files.UseFile(&owner.File, func(file vfs.File) error {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		size := uint32(min(info.Size, segment.MaxFileSize))
		if gap.End == segment.MaxFileSize { // Open did not learn the size of the file.
			scanned.End = max(gap.Start, size)
		}
		parser.File = file
		parser.Scan(scanned)
		if found = parser.FindGaps(scanned.End).Intersect(segment.ExtentSet{scanned}); len(found) > 0 && found[len(found)-1].End == size {
			trailer = parser.FindTrailer(found[len(found)-1], catalogedEnd)
		}
		if parser.HasReadError {
			return nil
		}
		return r.disk.Sync(file) // After a kill, entries and holes may be only in the page cache.
	})
	if err != nil || parser.HasReadError {
		return
	}
	r.catalog.AdoptReloadedGap(owner, catalog.ReloadedGap{Gap: gap, ScannedEnd: scanned.End, Entries: parser.Entries, Found: found, Trailer: trailer})
}

// HasUnreadableData reports whether the store may have records that are not in its index yet. It never blocks.
func (r *Recovery) HasUnreadableData() bool {
	r.catalog.Mutex.RLock()
	defer r.catalog.Mutex.RUnlock()
	return slices.ContainsFunc(r.catalog.GetSegments(), func(current *catalog.Segment) bool { return len(current.GetUnreadable()) > 0 })
}

// IsRecoveringData is HasUnreadableData without the data whose read errors have proved permanent. It never blocks.
func (r *Recovery) IsRecoveringData() bool {
	return !r.hasPermanentReadErrors.Load() && r.HasUnreadableData()
}
