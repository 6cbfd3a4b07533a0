package compaction

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// gainLifetime is how long a range that the node has gained is expected to go back to the member that held it.
const gainLifetime = 72 * time.Hour

// rangeGain is the keys that one call of SetRanges added, without those that later calls removed.
type rangeGain struct {
	keys     record.RangeSet
	gainedAt sched.Instant
}

// keyRanges is what the store knows about the ranges that will be removed together. It affects only the layout.
type keyRanges struct {
	retained record.RangeSet
	gains    []rangeGain
}

// SetRanges tells the store which keys the node retains. Files then end where those ranges end, and where
// they ended before they last grew, so that giving a range back unlinks whole files. It keeps retained, and never blocks.
func (c *Compactor) SetRanges(retained record.RangeSet) {
	now := c.runtime.Now()
	c.catalog.Mutex.Lock()
	defer c.catalog.Mutex.Unlock()
	gains := c.ranges.gains
	if len(c.ranges.retained) > 0 {
		gains = append(gains, rangeGain{retained.Subtract(c.ranges.retained), now})
	}
	c.ranges = keyRanges{retained: retained}
	for _, gain := range gains {
		if gain.keys = gain.keys.Intersect(retained); len(gain.keys) > 0 && now.Sub(gain.gainedAt) < gainLifetime {
			c.ranges.gains = append(c.ranges.gains, gain)
		}
	}
}

// SetFutureRanges tells the store which keys the node will retain once the running joins have ended. The store
// calls getRetained, which must not block, only when a rewrite is due. SetFutureRanges never blocks.
func (c *Compactor) SetFutureRanges(getRetained func() record.RangeSet) {
	c.catalog.Mutex.Lock()
	defer c.catalog.Mutex.Unlock()
	c.getOutgoingKeys = sync.OnceValue(func() record.RangeSet { return getRetained().Complement() })
	if c.isPunchUnsupported || c.pendingRewriteBytes.Load() > 0 {
		c.signals.Rewrite.Notify()
	}
}

// IsGainedKey reports whether key is in a range that the node has gained within gainLifetime. It never blocks.
func (c *Compactor) IsGainedKey(key record.Key) bool {
	c.catalog.Mutex.RLock()
	defer c.catalog.Mutex.RUnlock()
	return c.ranges.isGained(key)
}

func (r *keyRanges) isGained(key record.Key) bool {
	return slices.ContainsFunc(r.gains, func(gain rangeGain) bool { return gain.keys.Contains(key) })
}

// listPartitions splits the key space at the ends of the retained and gained ranges.
func (r *keyRanges) listPartitions() []record.Range {
	firstKeys := []record.Key{{}}
	addEnds := func(keys record.RangeSet) {
		for _, current := range keys {
			firstKeys = append(firstKeys, current.First)
			if next, hasNext := current.Last.Next(); hasNext {
				firstKeys = append(firstKeys, next)
			}
		}
	}
	addEnds(r.retained)
	for _, gain := range r.gains {
		addEnds(gain.keys)
	}
	slices.SortFunc(firstKeys, record.Key.Compare)
	var partitions []record.Range
	for index, first := range slices.Compact(firstKeys) {
		if partitions = append(partitions, record.Range{First: first, Last: record.FullRange.Last}); index > 0 {
			partitions[index-1].Last, _ = first.Previous()
		}
	}
	return partitions
}
