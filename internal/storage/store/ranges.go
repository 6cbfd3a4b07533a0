package store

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
func (s *Store) SetRanges(retained record.RangeSet) {
	now := s.runtime.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	gains := s.ranges.gains
	if len(s.ranges.retained) > 0 {
		gains = append(gains, rangeGain{retained.Subtract(s.ranges.retained), now})
	}
	s.ranges = keyRanges{retained: retained}
	for _, gain := range gains {
		if gain.keys = gain.keys.Intersect(retained); len(gain.keys) > 0 && now.Sub(gain.gainedAt) < gainLifetime {
			s.ranges.gains = append(s.ranges.gains, gain)
		}
	}
}

// SetFutureRanges tells the store which keys the node will retain once the running joins have ended. The store
// calls getRetained, which must not block, only when a rewrite is due. SetFutureRanges never blocks.
func (s *Store) SetFutureRanges(getRetained func() record.RangeSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.getOutgoingKeys = sync.OnceValue(func() record.RangeSet { return getRetained().Complement() })
	if s.isPunchUnsupported || s.pendingRewriteBytes.Load() > 0 {
		s.rewriteSignal.Notify()
	}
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
