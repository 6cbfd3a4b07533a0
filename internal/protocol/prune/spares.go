package prune

import (
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/repairpolicy"
)

// Spare copies are records outside the retained range that the scheduler does not audit. They follow from the view and
// the store alone, so a restart keeps them. A released one is ordinary surplus, and no other rule knows about them.

// spareCandidates caches the keys of which the node may keep spare copies. It is safe for concurrent use.
type spareCandidates struct {
	mutex  sync.Mutex // protects the fields below
	view   *membership.View
	ranges []record.Range
}

// listRanges returns the candidates of view, in ascending order of the node's rank once the running joins have ended.
// The caller must not modify the result.
func (c *spareCandidates) listRanges(view *membership.View) []record.Range {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.view != view {
		c.view, c.ranges = view, nil
		listed := view.Retained
		for rank := quorum.GroupSize + 1; rank <= repairpolicy.MaxSpareRank; rank++ {
			keys := view.GetFutureRing().FindKeysWithinRank(view.Self.Position(), rank)
			c.ranges, listed = append(c.ranges, keys.Subtract(listed)...), listed.Add(keys...)
		}
	}
	return c.ranges
}

// ListSpareCandidates returns the ranges outside view.Retained of which the node keeps copies while it has room, the most useful first.
// The caller must not modify the result.
func (s *Service) ListSpareCandidates(view *membership.View) []record.Range {
	state := view.Self.GetState()
	if s.Network.SpareBytes == 0 || state != identity.StateActive && state != identity.StateJoining {
		return nil
	}
	return s.spareCandidates.listRanges(view)
}

// SelectSpareKeys returns the keys whose stored records are spare copies now.
func (s *Service) SelectSpareKeys(view *membership.View) record.RangeSet {
	candidates := s.ListSpareCandidates(view)
	if len(candidates) == 0 {
		return nil
	}
	assignedCount := max(view.Self.Certificate.RingPrefixes.CountAssigned(), 1)
	space := repairpolicy.SpareSpace{
		AllowedBytes:  s.Network.SpareBytes / int64(s.Network.GetRingCount()) * int64(assignedCount),
		CapacityBytes: s.CapacityBytes, AvailableBytes: s.Account.GetAvailableBytes(quota.PriorityClient),
	}
	if freeBytes, err := s.FS.GetFreeBytes(); err == nil { // Otherwise the quota decides alone.
		space.AvailableBytes = min(space.AvailableBytes, freeBytes)
	}
	sizes := make([]int64, len(candidates))
	for index, keys := range candidates {
		_, sizes[index] = s.Store.CountRange(keys)
		space.CandidateBytes += sizes[index]
	}
	// The first range that does not fit is audited until its remainder does.
	keptCount := 0
	for remainingBytes := space.ComputeSpareLimit(); keptCount < len(sizes) && sizes[keptCount] <= remainingBytes; keptCount++ {
		remainingBytes -= sizes[keptCount]
	}
	return record.RangeSet(nil).Add(candidates[:keptCount]...)
}
