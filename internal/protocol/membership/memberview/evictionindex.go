package memberview

import (
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

// evictionIndex finds the evicted members, or those that have left, that are near a key. An old network has tens of thousands, and most views
// get no query, so the first one builds the index.
type evictionIndex struct {
	members []*identity.Member // ascending by position
	getRing func() *placement.Ring
	// latest is the last ring that the index of any view has built. The next is derived from it without sorting.
	latest *atomic.Pointer[placement.Ring]
}

// derive returns the index of members on ringCount rings. x may be the zero value.
func (x evictionIndex) derive(members []*identity.Member, ringCount int) evictionIndex {
	latest := x.latest
	if latest == nil {
		latest = new(atomic.Pointer[placement.Ring])
		latest.Store(placement.NewRings(ringCount, nil))
	}
	return evictionIndex{members: members, latest: latest, getRing: sync.OnceValue(func() *placement.Ring {
		holders := make([]placement.Holder, len(members))
		for index, member := range members {
			holders[index] = member.Certificate.ToHolder()
		}
		ring := latest.Load().Derive(holders)
		latest.Store(ring)
		return ring
	})}
}

// appendNearest appends the members on the ring of key to nearby, nearest first, for as long as isNear is true.
func (x evictionIndex) appendNearest(nearby []*identity.Member, key record.Key, isNear func(placement.RingPositions) bool) []*identity.Member {
	for position := range x.getRing().WalkNearest(key) {
		index, _ := membertable.SearchMembers(x.members, position)
		if !isNear(x.members[index].Certificate.GetRingPositions()) {
			break
		}
		nearby = append(nearby, x.members[index])
	}
	return nearby
}

// listEvictedNear is listIndexedNear for View.Evicted.
func (v *View) listEvictedNear(keys record.Range, activeCount int) []*identity.Member {
	return v.listIndexedNear(v.evictionIndex, keys, activeCount)
}

// listIndexedNear returns the members of index that would be among the activeCount active members nearest to either end of keys,
// ascending by position.
func (v *View) listIndexedNear(index evictionIndex, keys record.Range, activeCount int) (nearby []*identity.Member) {
	if len(index.members) == 0 {
		return nil
	}
	for _, key := range []record.Key{keys.First, keys.Last} {
		nearby = index.appendNearest(nearby, key, v.newNearbyFilter(key, activeCount))
	}
	return sortDistinct(nearby)
}
