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
func (s *Store) runReloader() {
	s.mutex.RLock()
	pending := slices.DeleteFunc(slices.Clone(s.segments), func(current *segment) bool { return len(current.unreadable) == 0 })
	s.mutex.RUnlock()
	startedAt := s.runtime.Now()
	for backoff := (sched.Backoff{First: time.Second, Max: maxReloadDelay}); len(pending) > 0; {
		if s.reloadSignal.Wait(backoff.NextDelay()); s.checkWritable() != nil {
			return
		}
		pending = slices.DeleteFunc(pending, func(current *segment) bool {
			for _, gap := range current.unreadable { // Only this task writes the field.
				s.reloadGap(current, gap)
			}
			return len(current.unreadable) == 0
		})
		s.areReadErrorsPermanent.Store(s.runtime.Now().Sub(startedAt) >= transientErrorTimeout)
	}
}

// reloadGap indexes the entries in gap, and adds the rest of it to the gaps of owner, unless a read fails again.
func (s *Store) reloadGap(owner *segment, gap extent) {
	parser := segmentParser{salt: owner.salt}
	scanned := gap
	var found, trailer extentSet
	s.mutex.RLock()
	catalogedEnd := owner.cataloged.dataEnd
	s.mutex.RUnlock()
	err := s.files.useFile(owner, func(file vfs.File) error {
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
		return s.disk.sync(file) // After a kill, entries and holes may be only in the page cache.
	})
	if err != nil || parser.hasReadError {
		return
	}
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	s.updateInBatches(len(parser.entries), func(index int) {
		entry := parser.entries[index]
		entry.segment = owner.id
		if replaced, isReplacement := s.indexCopy(entry); isReplacement {
			s.discardCopy(replaced.location)
		}
	})
	s.mutex.Lock()
	if owner.setUnreadable(owner.unreadable.subtract(extentSet{gap})); gap.end == maxFileSize {
		owner.dataEnd, owner.truncated = scanned.end, findTruncatedTail(scanned.end, owner.cataloged, nil, owner.gaps)
	}
	restored := owner.gaps.getExtents().intersect(extentSet{gap}.subtract(found))
	gaps := owner.gaps.addTorn(trailer).addGaps(found, owner.cataloged, owner.hasKnownLoss)
	owner.setGaps(gaps.restrictTo(gaps.getExtents().subtract(restored)))
	s.isCheckpointDue = s.isCheckpointDue || len(restored) > 0
	owner.unloggedGaps = owner.unloggedGaps.add(owner.cataloged.selectTornData(found)...)
	dead := found.subtract(gaps.lost)
	owner.pendingDeadBytes += dead.getLength()
	s.mutex.Unlock()
	s.addDeadExtents(owner, dead)
	s.notifyTasks()
}

// HasUnreadableData reports whether the store may have records that are not in its index yet. It never blocks.
func (s *Store) HasUnreadableData() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.ContainsFunc(s.segments, func(current *segment) bool { return len(current.unreadable) > 0 })
}

// IsRecoveringData is HasUnreadableData without the data whose read errors have proved permanent. It never blocks.
func (s *Store) IsRecoveringData() bool {
	return !s.areReadErrorsPermanent.Load() && s.HasUnreadableData()
}
