package placement

import (
	"iter"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/pagedarray"
	"github.com/fenwick-commons/fenwick/internal/core/uniformsearch"
)

// positionIndex is the immutable order of a set of members on every ring: those of a FlatIndex, and the ones that were added later.
// Those have the slots after the flat ones, in the order of their addition. An addition copies nothing of the FlatIndex.
type positionIndex struct {
	flat       *FlatIndex
	added      pagedarray.Array[*addedMember]
	addedCount int
	// identities orders the members by identity. With one ring it is also rings[0].
	identities ringOrder
	rings      []ringOrder
}

// addedMember has the values that a FlatIndex would have.
type addedMember struct {
	position Position
	suffix   uint256
	prefixes RingPrefixes
}

// byIdentity is the ringIndex of the order in which each member is at its identity.
const byIdentity = -1

// ringOrder has the members of one ring in ascending order of their points. A rank is an index in that order; methods accept any rank and wrap it.
type ringOrder struct {
	index     *positionIndex
	ringIndex int
	// flatCount of the members are in the FlatIndex, whose order of this ring starts at flatStart.
	flatStart, flatCount int
	added                []addedEntry // ascending
}

type addedEntry struct{ rank, slot uint32 }

// ringEntry is a member's prefix on one ring.
type ringEntry struct{ prefix, slot uint32 }

func newPositionIndex(flat *FlatIndex) *positionIndex {
	x := &positionIndex{flat: flat, rings: make([]ringOrder, flat.ringCount)}
	x.identities = ringOrder{index: x, ringIndex: byIdentity, flatCount: flat.memberCount}
	x.rings[0] = x.identities
	for ringIndex := range len(flat.orderStarts) - 1 {
		start := flat.orderStarts[ringIndex]
		x.rings[ringIndex] = ringOrder{index: x, ringIndex: ringIndex, flatStart: start, flatCount: flat.orderStarts[ringIndex+1] - start}
	}
	return x
}

func (x *positionIndex) countMembers() int { return x.flat.memberCount + x.addedCount }

// getAdded returns nil for a slot of the FlatIndex.
func (x *positionIndex) getAdded(slot uint32) *addedMember {
	if int(slot) < x.flat.memberCount {
		return nil
	}
	return x.added.Get(int(slot) - x.flat.memberCount)
}

func (x *positionIndex) getPosition(slot uint32) Position {
	if added := x.getAdded(slot); added != nil {
		return added.position
	}
	return x.flat.GetPosition(int(slot))
}

func (x *positionIndex) getPrefixes(slot uint32) RingPrefixes {
	if added := x.getAdded(slot); added != nil {
		return added.prefixes
	}
	return x.flat.GetPrefixes(int(slot))
}

// normalizePrefixes returns what getPrefixes would for a member with prefixes.
func (x *positionIndex) normalizePrefixes(prefixes RingPrefixes) RingPrefixes {
	switch ringCount := len(x.rings); {
	case ringCount == 1:
		return ""
	case len(prefixes) != prefixSize*ringCount:
		return RingPrefixes(appendPrefixes(nil, prefixes, ringCount))
	}
	return prefixes
}

func (x *positionIndex) findSlot(position Position) (slot uint32, found bool) {
	if flatSlot, isFlat := x.flat.FindSlot(position); isFlat {
		return uint32(flatSlot), true
	}
	added := x.identities.added
	index, found := slices.BinarySearchFunc(added, position, func(entry addedEntry, position Position) int {
		return x.getAdded(entry.slot).position.Compare(position)
	})
	if !found {
		return 0, false
	}
	return added[index].slot, true
}

// isSameMember reports whether slot of x has the position and the prefixes of otherSlot of other.
func (x *positionIndex) isSameMember(slot uint32, other *positionIndex, otherSlot uint32) bool {
	if x.flat == other.flat && slot == otherSlot && x.getAdded(slot) == other.getAdded(slot) {
		return true
	}
	return x.getPosition(slot) == other.getPosition(otherSlot) && x.getPrefixes(slot) == other.getPrefixes(otherSlot)
}

// addMembers returns the index that also has members, whose positions are distinct and new. They get the next slots.
func (x *positionIndex) addMembers(members []Holder) *positionIndex {
	next, editor := &positionIndex{flat: x.flat, addedCount: x.addedCount + len(members), rings: make([]ringOrder, len(x.rings))}, x.added.Edit()
	slots := make([]uint32, len(members))
	for index, member := range members {
		editor.Set(x.addedCount+index, &addedMember{member.Position, computeSuffix(member.Position), x.normalizePrefixes(member.Prefixes)})
		slots[index] = uint32(x.countMembers() + index)
	}
	next.added = editor.Freeze()
	if next.identities = x.identities.addSlots(next, slots); len(x.rings) == 1 {
		next.rings[0] = next.identities
		return next
	}
	for ringIndex := range x.rings {
		next.rings[ringIndex] = x.rings[ringIndex].addSlots(next, slots)
	}
	return next
}

// addSlots returns the order of the ring of o in next, which has added the members at slots.
func (o *ringOrder) addSlots(next *positionIndex, slots []uint32) ringOrder {
	merged := *o
	merged.index = next
	slots = slices.DeleteFunc(slices.Clone(slots), func(slot uint32) bool { return !merged.hasSlot(slot) })
	if len(slots) == 0 {
		return merged
	}
	slices.SortFunc(slots, func(a, b uint32) int {
		if merged.getSlotPoint(a).isLess(merged.getSlotPoint(b)) {
			return -1
		}
		return 1
	})
	merged.added = make([]addedEntry, 0, len(o.added)+len(slots))
	remaining := o.added
	appendBefore := func(endRank, shift int) {
		for ; len(remaining) > 0 && int(remaining[0].rank) < endRank; remaining = remaining[1:] {
			merged.added = append(merged.added, addedEntry{remaining[0].rank + uint32(shift), remaining[0].slot})
		}
	}
	for shift, slot := range slots {
		rank := o.findSuccessor(merged.getSlotPoint(slot))
		appendBefore(rank, shift)
		merged.added = append(merged.added, addedEntry{uint32(rank + shift), slot})
	}
	appendBefore(o.countMembers(), len(slots))
	return merged
}

func wrapRank(rank, count int) int {
	if uint(rank) < uint(count) {
		return rank
	}
	return (rank%count + count) % count
}

func (o *ringOrder) countMembers() int { return o.flatCount + len(o.added) }

// hasSlot reports whether the member at slot is on the ring.
func (o *ringOrder) hasSlot(slot uint32) bool {
	return o.ringIndex == byIdentity || o.getSlotPrefix(slot) != 0
}

func (o *ringOrder) getFlatSlot(flatRank int) uint32 {
	if o.ringIndex == byIdentity {
		return uint32(flatRank)
	}
	return o.index.flat.getOrderedSlot(o.flatStart + flatRank)
}

// countAddedBefore returns the number of added members below rank, which is wrapped.
func (o *ringOrder) countAddedBefore(rank int) int {
	low, high := max(rank-o.flatCount, 0), min(rank, len(o.added))
	for low < high {
		if middle := int(uint(low+high) >> 1); int(o.added[middle].rank) < rank {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

func (o *ringOrder) getSlot(rank int) uint32 {
	rank = wrapRank(rank, o.countMembers())
	addedCount := o.countAddedBefore(rank)
	if addedCount < len(o.added) && int(o.added[addedCount].rank) == rank {
		return o.added[addedCount].slot
	}
	return o.getFlatSlot(rank - addedCount)
}

// walkSlotsBefore yields the slots of the ranks below endRank, which is at most the member count. It is faster than getSlot for each.
func (o *ringOrder) walkSlotsBefore(endRank int) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		addedCount := 0
		for rank := range endRank {
			var slot uint32
			if addedCount < len(o.added) && int(o.added[addedCount].rank) == rank {
				slot = o.added[addedCount].slot
				addedCount++
			} else {
				slot = o.getFlatSlot(rank - addedCount)
			}
			if !yield(slot) {
				return
			}
		}
	}
}

// getSlotPrefix returns the top 32 bits of getSlotPoint.
func (o *ringOrder) getSlotPrefix(slot uint32) uint32 {
	switch added := o.index.getAdded(slot); {
	case added == nil && o.ringIndex == byIdentity:
		return o.index.flat.getIdentityPrefix(int(slot))
	case added == nil:
		return o.index.flat.getPrefix(int(slot), o.ringIndex)
	case o.ringIndex == byIdentity:
		return toUint256(added.position).getPrefix()
	default:
		return added.prefixes.getPrefix(o.ringIndex)
	}
}

// getSlotPoint returns the point of the member at slot, which is on the ring.
func (o *ringOrder) getSlotPoint(slot uint32) uint256 {
	if o.ringIndex == byIdentity {
		return toUint256(o.index.getPosition(slot))
	}
	if added := o.index.getAdded(slot); added != nil {
		return added.suffix.withPrefix(added.prefixes.getPrefix(o.ringIndex))
	}
	return o.index.flat.getSuffix(int(slot)).withPrefix(o.index.flat.getPrefix(int(slot), o.ringIndex))
}

func (o *ringOrder) getPoint(rank int) uint256 { return o.getSlotPoint(o.getSlot(rank)) }

// findSuccessor returns the rank of the first member at or after point, or the member count if there is none.
func (o *ringOrder) findSuccessor(point uint256) int {
	prefix := point.getPrefix()
	isAtOrAfter := func(slot uint32) bool {
		other := o.getSlotPrefix(slot)
		return other > prefix || other == prefix && !o.getSlotPoint(slot).isLess(point)
	}
	flatRank := uniformsearch.FindFirst(o.flatCount, point.w3, func(flatRank int) bool { return isAtOrAfter(o.getFlatSlot(flatRank)) })
	return flatRank + uniformsearch.FindFirst(len(o.added), point.w3, func(index int) bool {
		// Only the added members in the same gap of the flat ones need their points.
		entryFlatRank := int(o.added[index].rank) - index
		return entryFlatRank > flatRank || entryFlatRank == flatRank && isAtOrAfter(o.added[index].slot)
	})
}

// isNearer reports whether the member of a ranks before that of b for point.
func (o *ringOrder) isNearer(point uint256, a, b ringEntry) bool {
	if order := compareByPrefix(point, a.prefix, b.prefix); order != 0 {
		return order < 0
	}
	return isNearer(point, o.getSlotPoint(a.slot), o.getSlotPoint(b.slot))
}

func (o *ringOrder) getEntry(rank int) ringEntry {
	slot := o.getSlot(rank)
	return ringEntry{o.getSlotPrefix(slot), slot}
}

// walkNearest yields the rank and the slot of every member, nearest to point first. Ranks are not wrapped,
// so that they ascend along the arc that is centred on point.
func (o *ringOrder) walkNearest(point uint256) iter.Seq2[int, uint32] {
	return func(yield func(int, uint32) bool) {
		if o.countMembers() == 0 {
			return
		}
		afterRank := o.findSuccessor(point)
		beforeRank := afterRank - 1
		before, after := o.getEntry(beforeRank), o.getEntry(afterRank)
		for range o.countMembers() {
			isBefore := o.isNearer(point, before, after)
			rank, slot := afterRank, after.slot
			if isBefore {
				rank, slot = beforeRank, before.slot
			}
			if !yield(rank, slot) {
				return
			}
			if isBefore {
				beforeRank--
				before = o.getEntry(beforeRank)
			} else {
				afterRank++
				after = o.getEntry(afterRank)
			}
		}
	}
}
