package placement

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// FindChangedRings returns the keys of each ring on which r and other, which have the same ring count, may differ around member.
// On the other rings, both have the same groups for the responsibility that member would have with an unlimited reach, and that is the same too.
// The GroupSize-th holder with an unlimited reach on either side bounds those groups.
func (r *Ring) FindChangedRings(other *Ring, member RingPositions) (changed record.RangeSet) {
	var buffer, otherBuffer [4 * quorum.GroupSize]uint32
	for ringIndex := range r.index.rings {
		point, isOnRing := member.getPoint(ringIndex)
		if !isOnRing {
			continue
		}
		ringRange := GetRingRange(ringIndex, r.GetRingCount())
		slots, otherSlots := r.appendCandidates(buffer[:0], ringIndex, point), other.appendCandidates(otherBuffer[:0], ringIndex, point)
		if !slices.EqualFunc(slots, otherSlots, func(slot, otherSlot uint32) bool {
			return r.index.isSameMember(slot, other.index, otherSlot) && isSameReach(r.getReach(slot), other.getReach(otherSlot), ringRange)
		}) {
			changed = record.AppendRange(changed, ringRange)
		}
	}
	return changed
}

// appendCandidates appends the slots of the holders that are eligible for any key of ring ringIndex, from point outwards on each side,
// until GroupSize of those that are not at point have an unlimited reach.
func (r *Ring) appendCandidates(slots []uint32, ringIndex int, point uint256) []uint32 {
	order, ringRange := &r.index.rings[ringIndex], GetRingRange(ringIndex, r.GetRingCount())
	successor := order.findSuccessor(point)
	for _, step := range [...]int{1, -1} {
		rank := successor + min(step, 0)
		for visitedCount, count := 0, 0; visitedCount < order.countMembers() && count < quorum.GroupSize; visitedCount, rank = visitedCount+1, rank+step {
			slot := order.getSlot(rank)
			isUnlimited := r.isUnlimited(slot)
			if isUnlimited || r.getReach(slot).Overlaps(ringRange) {
				slots = append(slots, slot)
			}
			if isUnlimited && order.getPoint(rank) != point {
				count++
			}
		}
	}
	return slots
}

// isSameReach reports whether a and b are both unlimited, or both limited and equal within keys.
func isSameReach(a, b record.RangeSet, keys record.Range) bool {
	if a == nil || b == nil {
		return a == nil && b == nil
	}
	return len(a) == len(b) && &a[0] == &b[0] || slices.Equal(a.Intersect(record.RangeSet{keys}), b.Intersect(record.RangeSet{keys}))
}
