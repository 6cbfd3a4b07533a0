package compaction

import (
	"cmp"
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// Removal is a set of copies that have left the index but are still on disk.
type Removal struct {
	compactor *Compactor
	copies    []segment.Location
}

// Remove takes keys out of the index at once, ignoring absent ones. It never blocks. The records return after
// a restart, and keep their space, until Commit. A later Put of one of the keys is not affected by that Commit.
func (c *Compactor) Remove(keys []record.Key) *Removal {
	removal, now := &Removal{compactor: c, copies: make([]segment.Location, 0, len(keys))}, c.runtime.Now()
	c.catalog.UpdateInBatches(len(keys), func(index int) {
		entry, owner := c.catalog.RemoveCopy(keys[len(keys)-1-index]) // Ascending keys then leave each page from its end.
		if owner == nil {
			return
		}
		removal.copies = append(removal.copies, entry.Location)
		state := editState(owner)
		if now.Sub(state.lastRemovalAt) > c.getRemovalPause(owner) {
			state.firstRemovalAt = now
		}
		if owner.GetDead().HoleBytes == 0 {
			state.firstHoleAt = now
		}
		state.lastRemovalAt, c.footerDrops = now, footerDropLimit{}
		c.activity.recordTransfer(now)
		c.unfinishedOutput.countRemoval(entry)
		c.reclaimFromDrains(entry, owner)
	})
	return removal
}

// Commit makes the removal durable, with one fsync that concurrent commits share, and has its space freed in the
// background. After an error that wraps quota.ErrFull the store keeps trying by itself.
func (r *Removal) Commit() error {
	copies := r.copies
	r.copies = nil
	if err := r.compactor.catalog.CommitRemoval(copies); err != nil {
		return fmt.Errorf("commit removal of %d records: %w", len(copies), err)
	}
	return nil
}

// DeferHoles tells the store that more removals will follow within delay. Until then, or until ResumeHoles, it punches no
// holes, because adjacent removals then share one. A call during that time has no effect.
func (c *Compactor) DeferHoles(delay time.Duration) {
	now := c.runtime.Now()
	c.catalog.Mutex.Lock()
	defer c.catalog.Mutex.Unlock()
	c.holesDueAt = cmp.Or(c.holesDueAt, now.Add(delay))
}

// ResumeHoles ends the effect of DeferHoles.
func (c *Compactor) ResumeHoles() {
	c.catalog.Mutex.Lock()
	defer c.catalog.Mutex.Unlock()
	if c.holesDueAt != 0 {
		c.holesDueAt = 0
		c.signals.Reclaim.Notify()
	}
}

// takeHoleDelay returns the time until holes may be punched, or zero. In that case DeferHoles has an effect again.
func (c *Compactor) takeHoleDelay() time.Duration {
	now := c.runtime.Now()
	c.catalog.Mutex.Lock()
	defer c.catalog.Mutex.Unlock()
	if now >= c.holesDueAt || c.isCompactionBlocked {
		c.holesDueAt = 0
	}
	return max(c.holesDueAt.Sub(now), 0)
}

// EndRemovals tells the store that no further removal is expected soon, so that compactions need not wait for a pause.
func (c *Compactor) EndRemovals() {
	now := c.runtime.Now()
	c.catalog.Mutex.Lock()
	defer c.catalog.Mutex.Unlock()
	c.removalsEndedAt = now
	c.signals.Rewrite.Notify()
}
