package store

import (
	"cmp"
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Removal is a set of copies that have left the index but are still on disk.
type Removal struct {
	store  *Store
	copies []location
}

// Remove takes keys out of the index at once, ignoring absent ones. It never blocks. The records return after
// a restart, and keep their space, until Commit. A later Put of one of the keys is not affected by that Commit.
func (s *Store) Remove(keys []record.Key) *Removal {
	removal, now := &Removal{store: s, copies: make([]location, 0, len(keys))}, s.runtime.Now()
	s.updateInBatches(len(keys), func(index int) {
		entry, isFound := s.index.remove(keys[len(keys)-1-index]) // Ascending keys then leave each page from its end.
		if !isFound {
			return
		}
		s.countCopy(entry, -1)
		removal.copies = append(removal.copies, entry.location)
		owner := s.getSegment(entry.segment)
		owner.pendingDeadBytes += entry.getExtent().getLength()
		if now.Sub(owner.lastRemovalAt) > s.getRemovalPause(owner) {
			owner.firstRemovalAt = now
		}
		if owner.dead.holeBytes == 0 {
			owner.firstHoleAt = now
		}
		owner.lastRemovalAt, s.footerDrops = now, footerDropLimit{}
		s.activity.recordTransfer(now)
		s.unfinishedOutput.countRemoval(entry)
		s.reclaimFromDrains(entry, owner)
	})
	return removal
}

// Commit makes the removal durable, with one fsync that concurrent commits share, and has its space freed in the
// background. After an error that wraps quota.ErrFull the store keeps trying by itself.
func (r *Removal) Commit() error {
	s, count := r.store, len(r.copies)
	s.mutex.Lock()
	s.queuedTombstones, r.copies = append(s.queuedTombstones, r.copies...), nil
	s.mutex.Unlock()
	if err := s.flushTombstones(); err != nil {
		s.reclaimSignal.Notify()
		return fmt.Errorf("commit removal of %d records: %w", count, err)
	}
	return nil
}

// DeferHoles tells the store that more removals will follow within delay. Until then, or until ResumeHoles, it punches no
// holes, because adjacent removals then share one. A call during that time has no effect.
func (s *Store) DeferHoles(delay time.Duration) {
	now := s.runtime.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.holesDueAt = cmp.Or(s.holesDueAt, now.Add(delay))
}

// ResumeHoles ends the effect of DeferHoles.
func (s *Store) ResumeHoles() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holesDueAt != 0 {
		s.holesDueAt = 0
		s.reclaimSignal.Notify()
	}
}

// takeHoleDelay returns the time until holes may be punched, or zero. In that case DeferHoles has an effect again.
func (s *Store) takeHoleDelay() time.Duration {
	now := s.runtime.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now >= s.holesDueAt || s.isCompactionBlocked {
		s.holesDueAt = 0
	}
	return max(s.holesDueAt.Sub(now), 0)
}

// EndRemovals tells the store that no further removal is expected soon, so that compactions need not wait for a pause.
func (s *Store) EndRemovals() {
	now := s.runtime.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removalsEndedAt = now
	s.rewriteSignal.Notify()
}
