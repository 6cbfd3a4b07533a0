package placement

import (
	"fmt"
	"iter"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/pagedarray"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Holder is a member that is eligible for close groups.
type Holder struct {
	Position Position
	Prefixes RingPrefixes
	// Reach is the keys for which the holder is eligible. nil means every key.
	Reach record.RangeSet
}

// IsNearer is RingPositions.IsNearer, but hashes the identities only if the prefixes do not decide.
func (h Holder) IsNearer(key record.Key, other Holder) bool {
	ringCount := h.Prefixes.GetRingCount()
	if index := FindRingIndex(key, ringCount); ringCount > 1 && other.Prefixes != "" && h.Prefixes.HasRing(index) && other.Prefixes.HasRing(index) {
		if order := compareByPrefix(toPoint(key, ringCount), h.Prefixes.getPrefix(index), other.Prefixes.getPrefix(index)); order != 0 {
			return order < 0
		}
	}
	return NewRingPositions(h.Position, h.Prefixes).IsNearer(key, NewRingPositions(other.Position, other.Prefixes))
}

// Ring is an immutable set of holders on all the rings of a network. Its methods take keys and key ranges, and name holders by identity.
type Ring struct {
	index *positionIndex
	// roles and reaches are by slot. Only a member with RoleLimited has a reach.
	roles      pagedarray.Array[Role]
	reaches    pagedarray.Array[*record.RangeSet]
	roleCounts [roleCount]int
	// The holders are the members with unlimitedRoles or limitedRoles.
	unlimitedRoles, limitedRoles roleSet
}

// NewRings returns holders on ringCount rings. It reorders holders, whose positions must be distinct.
// A holder whose prefixes are for another ring count is on no ring, unless there is only one.
func NewRings(ringCount int, holders []Holder) *Ring {
	slices.SortFunc(holders, func(a, b Holder) int { return a.Position.Compare(b.Position) })
	return buildFlatIndex(ringCount, holders).NewRing(func(slot int) (Role, record.RangeSet) { return holders[slot].ToRoleChange().Role, holders[slot].Reach })
}

// NewRing is NewRings for one ring, on which each holder is at its identity.
func NewRing(holders []Holder) *Ring { return NewRings(1, holders) }

// NewRingOf returns one ring on which every one of positions is eligible for every key.
func NewRingOf(positions []Position) *Ring {
	holders := make([]Holder, len(positions))
	for index, position := range positions {
		holders[index].Position = position
	}
	return NewRing(holders)
}

// Len returns the number of holders.
func (r *Ring) Len() int { return r.countRoles(r.unlimitedRoles | r.limitedRoles) }

// GetRingCount returns the number of rings.
func (r *Ring) GetRingCount() int { return len(r.index.rings) }

// findHolder returns the slot of the holder at position, if there is one.
func (r *Ring) findHolder(position Position) (slot uint32, found bool) {
	slot, found = r.index.findSlot(position)
	return slot, found && r.isHolder(slot)
}

// listPositions returns those of slots, which ascend, in ascending order.
func (r *Ring) listPositions(slots []uint32, capacity int) []Position {
	positions := make([]Position, len(slots), capacity)
	for index, slot := range slots {
		positions[index] = r.index.getPosition(slot)
	}
	if len(slots) > 0 && r.index.getAdded(slots[len(slots)-1]) != nil {
		slices.SortFunc(positions, Position.Compare)
	}
	return positions
}

// locateKey returns the ring of key and its point there.
func (r *Ring) locateKey(key record.Key) (*ringOrder, uint256) {
	return &r.index.rings[FindRingIndex(key, r.GetRingCount())], toPoint(key, r.GetRingCount())
}

// WalkNearest yields every holder on the ring of key, nearest to key first, whatever its reach.
func (r *Ring) WalkNearest(key record.Key) iter.Seq[Position] { return r.walkHolders(r.locateKey(key)) }

// WalkNearestByIdentity yields every holder, whatever its rings and reach, in order of the distance of its identity from point.
func (r *Ring) WalkNearestByIdentity(point record.Key) iter.Seq[Position] {
	return r.walkHolders(&r.index.identities, toUint256(point))
}

// WalkNearerThan is WalkNearest for the holders that rank before bound, which is on the ring of key. Its cost does not depend on
// the distance to the next holder.
func (r *Ring) WalkNearerThan(key record.Key, bound RingPositions) iter.Seq[Position] {
	return func(yield func(Position) bool) {
		order, point := r.locateKey(key)
		boundPoint, _ := bound.getPoint(FindRingIndex(key, r.GetRingCount()))
		for _, slot := range order.walkNearest(point) {
			if !isNearer(point, order.getSlotPoint(slot), boundPoint) || r.isHolder(slot) && !yield(r.index.getPosition(slot)) {
				return
			}
		}
	}
}

// WalkSuccessors yields every holder once, in ascending order of identity from the first at or after position, and around.
func (r *Ring) WalkSuccessors(position Position) iter.Seq[Position] {
	return r.walkIdentities(position, 1)
}

// WalkPredecessors yields the holders of WalkSuccessors in the opposite order.
func (r *Ring) WalkPredecessors(position Position) iter.Seq[Position] {
	return r.walkIdentities(position, -1)
}

// GetHolder returns the holder with index in ascending order of identity. It takes a few nanoseconds for each member before that.
func (r *Ring) GetHolder(index int) Position {
	remainingCount := index
	for slot := range r.index.identities.walkSlotsBefore(r.index.countMembers()) {
		if !r.isHolder(slot) {
			continue
		} else if remainingCount == 0 {
			return r.index.getPosition(slot)
		}
		remainingCount--
	}
	panic(fmt.Sprintf("holder index is %d, expected one below %d", index, r.Len()))
}

func (r *Ring) walkIdentities(position Position, step int) iter.Seq[Position] {
	return func(yield func(Position) bool) {
		order := &r.index.identities
		rank := order.findSuccessor(toUint256(position)) + min(step, 0)
		for range order.countMembers() {
			if slot := order.getSlot(rank); r.isHolder(slot) && !yield(r.index.getPosition(slot)) {
				return
			}
			rank += step
		}
	}
}

func (r *Ring) walkHolders(order *ringOrder, point uint256) iter.Seq[Position] {
	return func(yield func(Position) bool) {
		for _, slot := range order.walkNearest(point) {
			if r.isHolder(slot) && !yield(r.index.getPosition(slot)) {
				return
			}
		}
	}
}

// ListNeighbors returns the count holders on each side of member on each of its rings, whatever their reach, in ascending
// order and without duplicates. member need not be a holder, and is not in the result.
func (r *Ring) ListNeighbors(member RingPositions, count int) []Position {
	var slots []uint32
	for ringIndex := range r.index.rings {
		point, isOnRing := member.getPoint(ringIndex)
		if !isOnRing {
			continue
		}
		order := &r.index.rings[ringIndex]
		successor := order.findSuccessor(point)
		for _, step := range [...]int{1, -1} {
			rank, limit := successor+min(step, 0), len(slots)+count
			for visitedCount := 0; visitedCount < order.countMembers() && len(slots) < limit; visitedCount, rank = visitedCount+1, rank+step {
				if slot := order.getSlot(rank); r.isHolder(slot) && order.getPoint(rank) != point {
					slots = append(slots, slot)
				}
			}
		}
	}
	slices.Sort(slots)
	slots = slices.Compact(slots)
	return r.listPositions(slots, len(slots))
}

// HasFullGroups reports whether every ring has at least GroupSize holders with an unlimited reach, apart from excluded.
func (r *Ring) HasFullGroups(excluded ...Position) bool {
	for ringIndex := range r.index.rings {
		order := &r.index.rings[ringIndex]
		count := 0
		for rank := 0; rank < order.countMembers() && count < quorum.GroupSize; rank++ {
			if slot := order.getSlot(rank); r.isUnlimited(slot) && !slices.Contains(excluded, r.index.getPosition(slot)) {
				count++
			}
		}
		if count < quorum.GroupSize {
			return false
		}
	}
	return true
}
