package placement

import (
	"iter"
	"slices"
	"sort"
)

// positionIndex is the immutable order of a set of members on every ring. A member's slot is its rank by identity.
// It takes 8 bytes per member and ring, and any number of Rings share it.
type positionIndex struct {
	positions []Position     // by slot
	prefixes  []RingPrefixes // by slot
	// identities orders the members by identity. With one ring it is also rings[0].
	identities ringOrder
	rings      []ringOrder
}

// ringOrder has the members of one ring. A rank is an index in entries; methods accept any rank and wrap it.
type ringOrder struct {
	entries  []ringEntry // ascending by point
	suffixes []uint256   // by slot
}

type ringEntry struct{ prefix, slot uint32 }

// findSlots returns the slot of each of holders, which are ascending, or -1 for one that x lacks or has with other prefixes.
func (x *positionIndex) findSlots(holders []Holder) []int32 {
	slots, slot := make([]int32, len(holders)), 0
	for index := range holders {
		holder := &holders[index]
		for slot < len(x.positions) && x.positions[slot] != holder.Position && x.positions[slot].Compare(holder.Position) < 0 {
			slot++
		}
		if slots[index] = -1; slot < len(x.positions) && x.positions[slot] == holder.Position && x.prefixes[slot] == holder.Prefixes {
			slots[index] = int32(slot)
			slot++
		}
	}
	return slots
}

// rebuild returns the index of members, which are ascending. It sorts only the members that x lacks.
// A member whose prefixes are for another ring count is on no ring, unless there is only one.
func (x *positionIndex) rebuild(members []Holder) *positionIndex {
	count, ringCount := len(members), len(x.rings)
	next := &positionIndex{
		positions: make([]Position, count), prefixes: make([]RingPrefixes, count), rings: make([]ringOrder, ringCount),
	}
	for slot, member := range members {
		next.positions[slot], next.prefixes[slot] = member.Position, member.Prefixes
	}
	next.identities = orderIdentities(next.positions)
	if ringCount == 1 {
		next.rings[0] = next.identities
		return next
	}
	suffixes, nextSlots := make([]uint256, count), slices.Repeat([]int32{-1}, len(x.positions))
	var addedSlots []int
	for slot, previousSlot := range x.findSlots(members) {
		if member := members[slot]; previousSlot >= 0 {
			suffixes[slot], nextSlots[previousSlot] = x.rings[0].suffixes[previousSlot], int32(slot)
		} else if member.Prefixes.GetRingCount() == ringCount {
			suffixes[slot], addedSlots = NewRingPositions(member.Position, member.Prefixes).suffix, append(addedSlots, slot)
		}
	}
	added := make([]ringEntry, 0, len(addedSlots))
	for ringIndex := range ringCount {
		added = added[:0]
		for _, slot := range addedSlots {
			if prefixes := next.prefixes[slot]; prefixes.HasRing(ringIndex) {
				added = append(added, ringEntry{prefixes.getPrefix(ringIndex), uint32(slot)})
			}
		}
		next.rings[ringIndex] = x.rings[ringIndex].merge(nextSlots, added, suffixes)
	}
	return next
}

// orderIdentities returns the order of the ascending positions, whose indexes are the slots.
func orderIdentities(positions []Position) ringOrder {
	order := ringOrder{entries: make([]ringEntry, len(positions)), suffixes: make([]uint256, len(positions))}
	for slot, position := range positions {
		point := toUint256(position)
		order.entries[slot], order.suffixes[slot] = ringEntry{point.getPrefix(), uint32(slot)}, point
	}
	return order
}

// merge returns the order of added, which it sorts, and of the entries of o that have a slot in nextSlots.
func (o *ringOrder) merge(nextSlots []int32, added []ringEntry, suffixes []uint256) ringOrder {
	merged := ringOrder{entries: make([]ringEntry, 0, min(len(o.entries)+len(added), len(suffixes))), suffixes: suffixes}
	slices.SortFunc(added, merged.compareEntries)
	for _, entry := range o.entries {
		if nextSlots[entry.slot] < 0 {
			continue
		}
		entry.slot = uint32(nextSlots[entry.slot])
		for len(added) > 0 && merged.compareEntries(added[0], entry) < 0 {
			merged.entries, added = append(merged.entries, added[0]), added[1:]
		}
		merged.entries = append(merged.entries, entry)
	}
	merged.entries = append(merged.entries, added...)
	return merged
}

// compareEntries orders the entries of two distinct members.
func (o *ringOrder) compareEntries(a, b ringEntry) int {
	if a.prefix < b.prefix || a.prefix == b.prefix && o.suffixes[a.slot].isLess(o.suffixes[b.slot]) {
		return -1
	}
	return 1
}

func wrapRank(rank, count int) int {
	if uint(rank) < uint(count) {
		return rank
	}
	return (rank%count + count) % count
}

func (o *ringOrder) getSlot(rank int) uint32 { return o.entries[wrapRank(rank, len(o.entries))].slot }

func (o *ringOrder) getPoint(rank int) uint256 {
	entry := o.entries[wrapRank(rank, len(o.entries))]
	return o.suffixes[entry.slot].withPrefix(entry.prefix)
}

// findSuccessor returns the rank of the first member at or after point, or the member count if there is none.
func (o *ringOrder) findSuccessor(point uint256) int {
	prefix := point.getPrefix()
	return sort.Search(len(o.entries), func(rank int) bool {
		return o.entries[rank].prefix > prefix || o.entries[rank].prefix == prefix && !o.getPoint(rank).isLess(point)
	})
}

// isNearer reports whether the member at rank a ranks before that at rank b for point.
func (o *ringOrder) isNearer(point uint256, a, b int) bool {
	if order := compareByPrefix(point, o.entries[wrapRank(a, len(o.entries))].prefix, o.entries[wrapRank(b, len(o.entries))].prefix); order != 0 {
		return order < 0
	}
	return isNearer(point, o.getPoint(a), o.getPoint(b))
}

// walkNearest yields the rank and the slot of every member, nearest to point first. Ranks are not wrapped,
// so that they ascend along the arc that is centred on point.
func (o *ringOrder) walkNearest(point uint256) iter.Seq2[int, uint32] {
	return func(yield func(int, uint32) bool) {
		after := o.findSuccessor(point)
		before := after - 1
		for range o.entries {
			rank := after
			if o.isNearer(point, before, after) {
				rank = before
				before--
			} else {
				after++
			}
			if !yield(rank, o.getSlot(rank)) {
				return
			}
		}
	}
}
