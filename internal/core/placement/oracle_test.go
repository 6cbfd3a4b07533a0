package placement

// This file has the rings of release 216cdb68, which copy their index for each newcomer. They are the oracle of TestRingsMatchTheOracle.

import (
	"iter"
	"slices"
	"sort"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// oracleIndex is the immutable order of a set of members on every ring. A member's slot is its rank by identity.
// It takes 8 bytes per member and ring, and any number of Rings share it.
type oracleIndex struct {
	positions []Position     // by slot
	prefixes  []RingPrefixes // by slot
	// identities orders the members by identity. With one ring it is also rings[0].
	identities oracleOrder
	rings      []oracleOrder
}

// oracleOrder has the members of one ring. A rank is an index in entries; methods accept any rank and wrap it.
type oracleOrder struct {
	entries  []ringEntry // ascending by point
	suffixes []uint256   // by slot
}

// findSlots returns the slot of each of holders, which are ascending, or -1 for one that x lacks or has with other prefixes.
func (x *oracleIndex) findSlots(holders []Holder) []int32 {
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
func (x *oracleIndex) rebuild(members []Holder) *oracleIndex {
	count, ringCount := len(members), len(x.rings)
	next := &oracleIndex{
		positions: make([]Position, count), prefixes: make([]RingPrefixes, count), rings: make([]oracleOrder, ringCount),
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
func orderIdentities(positions []Position) oracleOrder {
	order := oracleOrder{entries: make([]ringEntry, len(positions)), suffixes: make([]uint256, len(positions))}
	for slot, position := range positions {
		point := toUint256(position)
		order.entries[slot], order.suffixes[slot] = ringEntry{point.getPrefix(), uint32(slot)}, point
	}
	return order
}

// merge returns the order of added, which it sorts, and of the entries of o that have a slot in nextSlots.
func (o *oracleOrder) merge(nextSlots []int32, added []ringEntry, suffixes []uint256) oracleOrder {
	merged := oracleOrder{entries: make([]ringEntry, 0, min(len(o.entries)+len(added), len(suffixes))), suffixes: suffixes}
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
func (o *oracleOrder) compareEntries(a, b ringEntry) int {
	if a.prefix < b.prefix || a.prefix == b.prefix && o.suffixes[a.slot].isLess(o.suffixes[b.slot]) {
		return -1
	}
	return 1
}

func (o *oracleOrder) getSlot(rank int) uint32 { return o.entries[wrapRank(rank, len(o.entries))].slot }

func (o *oracleOrder) getPoint(rank int) uint256 {
	entry := o.entries[wrapRank(rank, len(o.entries))]
	return o.suffixes[entry.slot].withPrefix(entry.prefix)
}

// findSuccessor returns the rank of the first member at or after point, or the member count if there is none.
func (o *oracleOrder) findSuccessor(point uint256) int {
	prefix := point.getPrefix()
	return sort.Search(len(o.entries), func(rank int) bool {
		return o.entries[rank].prefix > prefix || o.entries[rank].prefix == prefix && !o.getPoint(rank).isLess(point)
	})
}

// isNearer reports whether the member at rank a ranks before that at rank b for point.
func (o *oracleOrder) isNearer(point uint256, a, b int) bool {
	if order := compareByPrefix(point, o.entries[wrapRank(a, len(o.entries))].prefix, o.entries[wrapRank(b, len(o.entries))].prefix); order != 0 {
		return order < 0
	}
	return isNearer(point, o.getPoint(a), o.getPoint(b))
}

// walkNearest yields the rank and the slot of every member, nearest to point first. Ranks are not wrapped,
// so that they ascend along the arc that is centred on point.
func (o *oracleOrder) walkNearest(point uint256) iter.Seq2[int, uint32] {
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

// oracleRing is an immutable set of holders on all the rings of a network. Its methods take keys and key ranges, and name holders by identity.
type oracleRing struct {
	index       *oracleIndex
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

// newOracleRings returns holders on ringCount rings. It reorders holders, whose positions must be distinct.
func newOracleRings(ringCount int, holders []Holder) *oracleRing {
	return (&oracleRing{index: &oracleIndex{rings: make([]oracleOrder, ringCount)}}).Derive(holders)
}

func compareHolders(a, b Holder) int { return a.Position.Compare(b.Position) }

// Derive is newOracleRings with the ring count of r, but faster. If the position index of r has all of holders, as it has the holders
// of r, the result shares it, and the cost does not depend on the ring count. Otherwise the index is copied, but not sorted again.
func (r *oracleRing) Derive(holders []Holder) *oracleRing {
	slices.SortFunc(holders, compareHolders)
	derived, slots := &oracleRing{index: r.index, holderCount: len(holders)}, r.index.findSlots(holders)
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
func (r *oracleRing) addFormerHolders(holders []Holder) []Holder {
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

// WithoutLimitedHolders returns a copy of r with only the holders that are eligible for every key.
func (r *oracleRing) WithoutLimitedHolders() *oracleRing {
	return r.mapReaches(func(_ int, reachIndex int32) int32 { return min(reachIndex, notHolder) })
}

// mapReaches returns a ring with the index of r, and the elements of reachIndexes that change returns.
func (r *oracleRing) mapReaches(change func(slot int, reachIndex int32) int32) *oracleRing {
	changed := &oracleRing{index: r.index, reachIndexes: make([]int32, len(r.reachIndexes)), reaches: r.reaches}
	for slot, reachIndex := range r.reachIndexes {
		changed.reachIndexes[slot] = change(slot, reachIndex)
		if changed.reachIndexes[slot] != notHolder {
			changed.holderCount++
		}
	}
	return changed
}

// Len returns the number of holders.
func (r *oracleRing) Len() int { return r.holderCount }

// GetRingCount returns the number of rings.
func (r *oracleRing) GetRingCount() int { return len(r.index.rings) }

func (r *oracleRing) isHolder(slot uint32) bool { return r.reachIndexes[slot] != notHolder }

// getReach returns nil unless the member at slot is a holder with a limited reach.
func (r *oracleRing) getReach(slot uint32) record.RangeSet {
	if index := r.reachIndexes[slot]; index > 0 {
		return r.reaches[index-1]
	}
	return nil
}

// locateKey returns the ring of key and its point there.
func (r *oracleRing) locateKey(key record.Key) (*oracleOrder, uint256) {
	return &r.index.rings[FindRingIndex(key, r.GetRingCount())], toPoint(key, r.GetRingCount())
}

// WalkNearest yields every holder on the ring of key, nearest to key first, whatever its reach.
func (r *oracleRing) WalkNearest(key record.Key) iter.Seq[Position] {
	return r.walkHolders(r.locateKey(key))
}

// WalkNearestByIdentity yields every holder, whatever its rings and reach, in order of the distance of its identity from point.
func (r *oracleRing) WalkNearestByIdentity(point record.Key) iter.Seq[Position] {
	return r.walkHolders(&r.index.identities, toUint256(point))
}

func (r *oracleRing) walkHolders(order *oracleOrder, point uint256) iter.Seq[Position] {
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
func (r *oracleRing) ListNeighbors(member RingPositions, count int) []Position {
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
func (r *oracleRing) HasFullGroups(excluded ...Position) bool {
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

// examineMember reports whether the member at slot is eligible for w.key, and limits w.last to the keys with the same answer.
func (r *oracleRing) examineMember(slot uint32, w *window) bool {
	reach := r.getReach(slot)
	if reach == nil {
		return r.isHolder(slot)
	}
	index := reach.Search(w.key)
	if index == len(reach) {
		return false
	}
	if reach[index].Contains(w.key) {
		w.limitTo(reach[index].Last)
		return true
	}
	previous, _ := reach[index].First.Previous()
	w.limitTo(previous)
	return false
}

func (r *oracleRing) findWindow(key record.Key) window {
	w := window{key: key, last: record.FullRange.Last}
	order, point := r.locateKey(key)
	for rank, slot := range order.walkNearest(point) {
		if !r.examineMember(slot, &w) {
			continue
		}
		if w.size == 0 {
			w.lowRank, w.highRank = rank, rank
		}
		w.lowRank, w.highRank, w.slots[w.size] = min(w.lowRank, rank), max(w.highRank, rank), slot
		if w.size++; w.size == quorum.GroupSize {
			break
		}
	}
	slices.Sort(w.slots[:w.size])
	return w
}

func (r *oracleRing) toGroup(w window) Group {
	group := make(Group, w.size, quorum.GroupSize)
	for index := range group {
		group[index] = r.index.positions[w.slots[index]]
	}
	return group
}

// FindGroup returns the GroupSize holders nearest to key on its ring, among those eligible for it.
func (r *oracleRing) FindGroup(key record.Key) Group { return r.toGroup(r.findWindow(key)) }

// ListFollowers returns the other members of the group of key in the order of its ring, from position on and around.
// A member has the same first followers in most of its cells on a ring.
func (r *oracleRing) ListFollowers(key record.Key, position Position) []Position {
	w := r.findWindow(key)
	order, _ := r.locateKey(key)
	members := make([]Position, 0, w.size)
	for rank := w.lowRank; len(members) < w.size; rank++ {
		if slot := order.getSlot(rank); slices.Contains(w.slots[:w.size], slot) {
			members = append(members, r.index.positions[slot])
		}
	}
	if index := slices.Index(members, position); index >= 0 {
		return slices.Concat(members[index+1:], members[:index])
	}
	return members
}

// FindPhase returns the index on its ring, modulo GroupSize, of the cell of key. The cells of one holder's range on a ring
// have distinct phases, except where the ring wraps. Its cost is linear in the holder count if the index has other members.
func (r *oracleRing) FindPhase(key record.Key) int {
	order, _ := r.locateKey(key)
	rank := wrapRank(r.findWindow(key).lowRank, max(len(order.entries), 1))
	if r.holderCount < len(r.index.positions) {
		for _, entry := range order.entries[:rank] {
			if !r.isHolder(entry.slot) {
				rank--
			}
		}
	}
	return rank % quorum.GroupSize
}

// findRun returns the window of key, in which last is a key up to which the group stays the same unless the ring ends.
func (r *oracleRing) findRun(key record.Key) window {
	w := r.findWindow(key)
	order, _ := r.locateKey(key)
	for next := w.highRank + 1; w.size == quorum.GroupSize && next < w.lowRank+len(order.entries); next++ {
		if !r.examineMember(order.getSlot(next), &w) {
			continue
		}
		// The holder at next replaces the holder at lowRank when the key passes their midpoint.
		w.limitTo(toKey(findBoundary(order.getPoint(w.lowRank), order.getPoint(next)), FindRingIndex(key, r.GetRingCount()), r.GetRingCount()))
		break
	}
	return w
}

// FindCell returns the longest cell that starts at bounds.First and lies within bounds.
func (r *oracleRing) FindCell(bounds record.Range) Cell { return r.findCell(bounds, new(window)) }

// findCell is FindCell. It leaves the last result of findRun in next, and starts with that if it is for bounds.First.
func (r *oracleRing) findCell(bounds record.Range, next *window) Cell {
	bounds, _ = bounds.Intersect(GetRingRange(FindRingIndex(bounds.First, r.GetRingCount()), r.GetRingCount()))
	if next.size == 0 || next.key != bounds.First {
		*next = r.findRun(bounds.First)
	}
	run := *next
	for run.last.Compare(bounds.Last) < 0 {
		key, _ := run.last.Next()
		if *next = r.findRun(key); next.size != run.size || next.slots != run.slots {
			bounds.Last = run.last
			break
		}
		run = *next
	}
	return Cell{Range: bounds, Group: r.toGroup(run)}
}

// SplitCells yields the cells that make up keys, in ascending order.
func (r *oracleRing) SplitCells(keys record.RangeSet) iter.Seq[Cell] {
	return func(yield func(Cell) bool) {
		var next window
		for _, remainder := range keys {
			for ok := true; ok; {
				cell := r.findCell(remainder, &next)
				if !yield(cell) {
					return
				}
				remainder, ok = remainder.After(cell.Range.Last)
			}
		}
	}
}

// FindResponsibility returns the keys whose close group contains position.
func (r *oracleRing) FindResponsibility(position Position) record.RangeSet {
	return r.UpdateResponsibility(position, nil, record.RangeSet{record.FullRange})
}

// UpdateResponsibility is FindResponsibility, but takes the keys from previous on the rings outside changedRings.
func (r *oracleRing) UpdateResponsibility(position Position, previous, changedRings record.RangeSet) record.RangeSet {
	index, found := slices.BinarySearchFunc(r.index.positions, position, Position.Compare)
	slot := uint32(index)
	if !found || !r.isHolder(slot) {
		return nil
	}
	if len(changedRings) == 0 {
		return previous
	}
	var keys record.RangeSet
	for ringIndex := range r.index.rings {
		if !changedRings.Overlaps(GetRingRange(ringIndex, r.GetRingCount())) {
			continue
		}
		for _, part := range r.findRingResponsibility(slot, ringIndex) {
			keys = record.AppendRange(keys, part)
		}
	}
	if kept := previous.Subtract(changedRings); len(kept) > 0 {
		keys = kept.Add(keys...)
	}
	return slices.Clip(keys)
}

// FindKeysWithinRank returns the keys for which position is one of the rank nearest holders, whatever their reach.
func (r *oracleRing) FindKeysWithinRank(position Position, rank int) (keys record.RangeSet) {
	index, found := slices.BinarySearchFunc(r.index.positions, position, Position.Compare)
	if !found || !r.isHolder(uint32(index)) {
		return nil
	}
	for ringIndex := range r.index.rings {
		for _, part := range r.findArc(uint32(index), ringIndex, rank, r.isHolder) {
			keys = record.AppendRange(keys, part)
		}
	}
	return keys
}

// findRingResponsibility returns the responsibility of the holder at slot on ring ringIndex.
// It examines only the cells for which the limited reach of another holder decides.
func (r *oracleRing) findRingResponsibility(slot uint32, ringIndex int) record.RangeSet {
	ringRange, hasLimitedHolder := GetRingRange(ringIndex, r.GetRingCount()), false
	upperBound := r.findArc(slot, ringIndex, quorum.GroupSize, func(other uint32) bool {
		hasLimitedHolder = hasLimitedHolder || r.getReach(other).Overlaps(ringRange)
		return r.reachIndexes[other] == unlimitedReach
	})
	if reach := r.getReach(slot); reach != nil {
		upperBound = upperBound.Intersect(reach)
	}
	if !hasLimitedHolder {
		return upperBound
	}
	lowerBound := upperBound.Intersect(r.findArc(slot, ringIndex, quorum.GroupSize, func(other uint32) bool {
		return r.reachIndexes[other] == unlimitedReach || r.getReach(other).Overlaps(ringRange)
	}))
	var examined []record.Range
	for _, remainder := range upperBound.Subtract(lowerBound) {
		for ok := true; ok; {
			run := r.findRun(remainder.First)
			if run.limitTo(remainder.Last); slices.Contains(run.slots[:run.size], slot) {
				examined = append(examined, record.Range{First: run.key, Last: run.last})
			}
			remainder, ok = remainder.After(run.last)
		}
	}
	return lowerBound.Add(examined...)
}

// findArc returns the responsibility on ring ringIndex that the holder at slot would have, if it and those for which isCounted is true
// were the only holders, and had an unlimited reach. That ends halfway to the groupSize-th of them on either side.
func (r *oracleRing) findArc(slot uint32, ringIndex, groupSize int, isCounted func(slot uint32) bool) record.RangeSet {
	order, ringCount := &r.index.rings[ringIndex], r.GetRingCount()
	point := order.suffixes[slot]
	if prefixes := r.index.prefixes[slot]; ringCount > 1 {
		if prefixes.GetRingCount() != ringCount || !prefixes.HasRing(ringIndex) {
			return nil
		}
		point = point.withPrefix(prefixes.getPrefix(ringIndex))
	}
	rank, ringRange := order.findSuccessor(point), GetRingRange(ringIndex, ringCount)
	findEnd := func(step int) (end int, found bool) {
		end = rank
		for count := 0; count < groupSize; {
			if end += step; order.getSlot(end) == slot {
				return end, false
			} else if isCounted(order.getSlot(end)) {
				count++
			}
		}
		return end, true
	}
	lowRank, found := findEnd(-1)
	if !found {
		return record.RangeSet{ringRange}
	}
	highRank, _ := findEnd(1)
	// The arc has the points after low, up to high.
	low, high := findBoundary(order.getPoint(lowRank), point), findBoundary(point, order.getPoint(highRank))
	upToHigh := record.Range{First: ringRange.First, Last: toKey(high, ringIndex, ringCount)}
	var arc record.RangeSet
	if high.isLess(low) {
		arc, upToHigh = append(arc, upToHigh), ringRange
	}
	if afterLow, ok := upToHigh.After(toKey(low, ringIndex, ringCount)); ok {
		arc = record.AppendRange(arc, afterLow)
	}
	return arc
}
