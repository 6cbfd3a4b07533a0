package memberview

import (
	"iter"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// nearbyFilter selects the members on the ring of key that are behind fewer than some number of active members.
type nearbyFilter struct {
	key       record.Key
	ringCount int
	// bound is the last of those active members, or nil if the ring has fewer.
	bound *placement.RingPositions
}

func (v *View) newNearbyFilter(key record.Key, maxActiveCount int) nearbyFilter {
	filter, activeCount := nearbyFilter{key: key, ringCount: v.Ring.GetRingCount()}, 0
	for position := range v.GetActiveRing().WalkNearest(key) {
		if activeCount++; activeCount == maxActiveCount {
			filter.bound = new(v.GetMember(position).Certificate.GetRingPositions())
			break
		}
	}
	return filter
}

func (f nearbyFilter) contains(member *identity.Member) bool {
	positions := member.Certificate.GetRingPositions()
	if f.bound != nil {
		return positions.IsNearer(f.key, *f.bound)
	}
	_, isOnRing := positions.GetPosition(placement.FindRingIndex(f.key, f.ringCount))
	return isOnRing
}

// walkHolders yields the holders of ring that f contains, nearest first.
func (f nearbyFilter) walkHolders(ring *placement.Ring) iter.Seq[placement.Position] {
	if f.bound != nil {
		return ring.WalkNearerThan(f.key, *f.bound)
	}
	return ring.WalkNearest(f.key)
}

// appendNearby appends the records, in any state, of the holders of ring that filter contains.
func (v *View) appendNearby(members []*identity.Member, ring *placement.Ring, filter nearbyFilter) []*identity.Member {
	for position := range filter.walkHolders(ring) {
		members = append(members, v.roster.table.FindMember(position))
	}
	return members
}

// listEvictedNear is listHoldersNear for the members of ListEvicted.
func (v *View) listEvictedNear(keys record.Range, activeCount int) []*identity.Member {
	return v.listHoldersNear(v.roster.evicted, keys, activeCount)
}

// listHoldersNear returns the holders of ring that would be among the activeCount active members nearest to either end of keys,
// ascending by position.
func (v *View) listHoldersNear(ring *placement.Ring, keys record.Range, activeCount int) (nearby []*identity.Member) {
	if ring.Len() == 0 {
		return nil
	}
	for _, key := range []record.Key{keys.First, keys.Last} {
		nearby = v.appendNearby(nearby, ring, v.newNearbyFilter(key, activeCount))
	}
	return sortDistinct(nearby)
}
