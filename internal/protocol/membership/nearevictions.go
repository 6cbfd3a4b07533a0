package membership

import (
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// ListEvictedNear returns the evicted members that would be among the nearbyActiveCount + margin active members nearest to either end of keys.
func (v *View) ListEvictedNear(keys record.Range, margin int) (evicted []voting.Tenure) {
	if len(v.evicted) == 0 {
		return nil
	}
	isNear := v.newRangeFilter(keys, nearbyActiveCount+margin)
	for _, member := range v.evicted {
		if !member.IsPresent() && isNear(member.Certificate.ToHolder()) {
			evicted = append(evicted, getTenure(member))
		}
	}
	return evicted
}

// newRangeFilter returns a function that reports whether a member is behind fewer than activeCount active members at either end of keys.
func (v *View) newRangeFilter(keys record.Range, activeCount int) func(placement.Holder) bool {
	isNearFirst, isNearLast := v.newKeyFilter(keys.First, activeCount), v.newKeyFilter(keys.Last, activeCount)
	return func(holder placement.Holder) bool { return isNearFirst(holder) || isNearLast(holder) }
}

func (v *View) newKeyFilter(key record.Key, activeCount int) func(placement.Holder) bool {
	for position := range v.getActiveRing().WalkNearest(key) {
		if activeCount--; activeCount == 0 {
			bound := v.GetMember(position).Certificate.ToHolder()
			return func(holder placement.Holder) bool { return holder.IsNearer(key, bound) }
		}
	}
	ringIndex := placement.FindRingIndex(key, v.Ring.GetRingCount())
	return func(holder placement.Holder) bool { return holder.Prefixes.HasRing(ringIndex) }
}
