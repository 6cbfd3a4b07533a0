package placement

import (
	"iter"
	"slices"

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
	index       *positionIndex
	holderCount int
	// reachIndexes has, by slot, notHolder, unlimitedReach, or one more than an index in reaches.
	reachIndexes []int32
	reaches      []record.RangeSet
}

const (
	notHolder      = 0
	unlimitedReach = -1
	// An index keeps former holders, which usually return, while there is at most one for every formerHolderRatio holders.
	formerHolderRatio = 4
)

// NewRings returns holders on ringCount rings. It reorders holders, whose positions must be distinct.
func NewRings(ringCount int, holders []Holder) *Ring {
	return (&Ring{index: &positionIndex{rings: make([]ringOrder, ringCount)}}).Derive(holders)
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

func compareHolders(a, b Holder) int { return a.Position.Compare(b.Position) }

// Derive is NewRings with the ring count of r, but faster. If the position index of r has all of holders, as it has the holders
// of r, the result shares it, and the cost does not depend on the ring count. Otherwise the index is copied, but not sorted again.
func (r *Ring) Derive(holders []Holder) *Ring {
	slices.SortFunc(holders, compareHolders)
	derived, slots := &Ring{index: r.index, holderCount: len(holders)}, r.index.findSlots(holders)
	if slices.Contains(slots, -1) {
		derived.index = r.index.rebuild(r.addFormerHolders(holders))
		slots = derived.index.findSlots(holders)
	}
	derived.reachIndexes = make([]int32, len(derived.index.positions))
	for index, slot := range slots {
		if derived.reachIndexes[slot] = unlimitedReach; holders[index].Reach != nil {
			derived.reaches = append(derived.reaches, holders[index].Reach)
			derived.reachIndexes[slot] = int32(len(derived.reaches))
		}
	}
	return derived
}

// addFormerHolders returns the ascending union of holders and the members of the index, or holders if the others are too many.
func (r *Ring) addFormerHolders(holders []Holder) []Holder {
	members, remaining := make([]Holder, 0, max(len(holders), len(r.index.positions)+1)), holders
	for slot, position := range r.index.positions {
		for len(remaining) > 0 && remaining[0].Position.Compare(position) < 0 {
			members, remaining = append(members, remaining[0]), remaining[1:]
		}
		if len(remaining) == 0 || remaining[0].Position != position {
			members = append(members, Holder{Position: position, Prefixes: r.index.prefixes[slot]})
		}
	}
	if members = append(members, remaining...); (len(members)-len(holders))*formerHolderRatio > len(holders) {
		return holders
	}
	return members
}

// listOtherHolders returns the holders apart from the one at position, in ascending order.
func (r *Ring) listOtherHolders(position Position) []Holder {
	holders := make([]Holder, 0, r.holderCount+1)
	for slot, other := range r.index.positions {
		if r.isHolder(uint32(slot)) && other != position {
			holders = append(holders, Holder{Position: other, Prefixes: r.index.prefixes[slot], Reach: r.getReach(uint32(slot))})
		}
	}
	return holders
}

// WithoutHolder returns a copy of r in which the member at position is eligible for no key.
func (r *Ring) WithoutHolder(position Position) *Ring { return r.Derive(r.listOtherHolders(position)) }

// WithHolder returns a copy of r in which the member at position, with prefixes, is eligible for every key.
func (r *Ring) WithHolder(position Position, prefixes RingPrefixes) *Ring {
	slot, isIndexed := slices.BinarySearchFunc(r.index.positions, position, Position.Compare)
	if isIndexed && r.index.prefixes[slot] == prefixes {
		return r.mapReaches(func(other int, reachIndex int32) int32 {
			if other == slot {
				return unlimitedReach
			}
			return reachIndex
		})
	}
	holders, added := r.listOtherHolders(position), Holder{Position: position, Prefixes: prefixes}
	index, _ := slices.BinarySearchFunc(holders, added, compareHolders)
	return r.Derive(slices.Insert(holders, index, added))
}

// WithoutLimitedHolders returns a copy of r with only the holders that are eligible for every key.
func (r *Ring) WithoutLimitedHolders() *Ring {
	return r.mapReaches(func(_ int, reachIndex int32) int32 { return min(reachIndex, notHolder) })
}

// mapReaches returns a ring with the index of r, and the elements of reachIndexes that change returns.
func (r *Ring) mapReaches(change func(slot int, reachIndex int32) int32) *Ring {
	changed := &Ring{index: r.index, reachIndexes: make([]int32, len(r.reachIndexes)), reaches: r.reaches}
	for slot, reachIndex := range r.reachIndexes {
		changed.reachIndexes[slot] = change(slot, reachIndex)
		if changed.reachIndexes[slot] != notHolder {
			changed.holderCount++
		}
	}
	return changed
}

// Len returns the number of holders.
func (r *Ring) Len() int { return r.holderCount }

// GetRingCount returns the number of rings.
func (r *Ring) GetRingCount() int { return len(r.index.rings) }

func (r *Ring) isHolder(slot uint32) bool { return r.reachIndexes[slot] != notHolder }

// getReach returns nil unless the member at slot is a holder with a limited reach.
func (r *Ring) getReach(slot uint32) record.RangeSet {
	if index := r.reachIndexes[slot]; index > 0 {
		return r.reaches[index-1]
	}
	return nil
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

func (r *Ring) walkHolders(order *ringOrder, point uint256) iter.Seq[Position] {
	return func(yield func(Position) bool) {
		for _, slot := range order.walkNearest(point) {
			if r.isHolder(slot) && !yield(r.index.positions[slot]) {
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
			for visitedCount := 0; visitedCount < len(order.entries) && len(slots) < limit; visitedCount, rank = visitedCount+1, rank+step {
				if slot := order.getSlot(rank); r.isHolder(slot) && order.getPoint(rank) != point {
					slots = append(slots, slot)
				}
			}
		}
	}
	slices.Sort(slots)
	slots = slices.Compact(slots)
	neighbors := make([]Position, len(slots))
	for index, slot := range slots {
		neighbors[index] = r.index.positions[slot]
	}
	return neighbors
}

// HasFullGroups reports whether every ring has at least GroupSize holders with an unlimited reach, apart from excluded.
func (r *Ring) HasFullGroups(excluded ...Position) bool {
	for _, order := range r.index.rings {
		count := 0
		for rank := 0; rank < len(order.entries) && count < quorum.GroupSize; rank++ {
			if slot := order.getSlot(rank); r.reachIndexes[slot] == unlimitedReach && !slices.Contains(excluded, r.index.positions[slot]) {
				count++
			}
		}
		if count < quorum.GroupSize {
			return false
		}
	}
	return true
}
