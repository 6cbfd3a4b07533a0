package placement

import (
	"iter"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Cell is a range of keys on one ring that all have the same close group.
type Cell struct {
	Range record.Range
	Group Group
}

// window is the close group of key.
type window struct {
	key record.Key
	// The first size elements of slots are the members, in ascending order. The others are zero.
	slots [quorum.GroupSize]uint32
	size  int
	// lowRank and highRank are the unwrapped ranks of the two ends of the group's arc.
	lowRank, highRank int
	// last is a key up to which no member that was examined changes its eligibility.
	last record.Key
}

func (w *window) limitTo(last record.Key) {
	if !record.IsLess(&last, &w.key) && record.IsLess(&last, &w.last) {
		w.last = last
	}
}

// examineMember reports whether the member at slot is eligible for w.key, and limits w.last to the keys with the same answer.
func (r *Ring) examineMember(slot uint32, w *window) bool {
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

func (r *Ring) findWindow(key record.Key) window {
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

func (r *Ring) toGroup(w window) Group { return r.listPositions(w.slots[:w.size], quorum.GroupSize) }

// FindGroup returns the GroupSize holders nearest to key on its ring, among those eligible for it.
func (r *Ring) FindGroup(key record.Key) Group { return r.toGroup(r.findWindow(key)) }

// ListFollowers returns the other members of the group of key in the order of its ring, from position on and around.
// A member has the same first followers in most of its cells on a ring.
func (r *Ring) ListFollowers(key record.Key, position Position) []Position {
	w := r.findWindow(key)
	order, _ := r.locateKey(key)
	members := make([]Position, 0, w.size)
	for rank := w.lowRank; len(members) < w.size; rank++ {
		if slot := order.getSlot(rank); slices.Contains(w.slots[:w.size], slot) {
			members = append(members, r.index.getPosition(slot))
		}
	}
	if index := slices.Index(members, position); index >= 0 {
		return slices.Concat(members[index+1:], members[:index])
	}
	return members
}

// FindPhase returns the index on its ring, modulo GroupSize, of the cell of key. The cells of one holder's range on a ring
// have distinct phases, except where the ring wraps. Its cost is linear in the holder count if the index has other members.
func (r *Ring) FindPhase(key record.Key) int {
	order, _ := r.locateKey(key)
	rank := wrapRank(r.findWindow(key).lowRank, max(order.countMembers(), 1))
	if r.Len() < r.index.countMembers() {
		for slot := range order.walkSlotsBefore(rank) {
			if !r.isHolder(slot) {
				rank--
			}
		}
	}
	return rank % quorum.GroupSize
}

// findBoundary returns the last point on the ascending arc from low to high for which low ranks before high.
func findBoundary(low, high uint256) uint256 {
	midpoint := computeMidpoint(low, high)
	if isNearer(midpoint, high, low) {
		return midpoint.subtract(uint256{w0: 1})
	}
	return midpoint
}

// findRun returns the window of key, in which last is a key up to which the group stays the same unless the ring ends.
func (r *Ring) findRun(key record.Key) window {
	w := r.findWindow(key)
	order, _ := r.locateKey(key)
	for next := w.highRank + 1; w.size == quorum.GroupSize && next < w.lowRank+order.countMembers(); next++ {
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
func (r *Ring) FindCell(bounds record.Range) Cell { return r.findCell(bounds, new(window)) }

// findCell is FindCell. It leaves the last result of findRun in next, and starts with that if it is for bounds.First.
func (r *Ring) findCell(bounds record.Range, next *window) Cell {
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
func (r *Ring) SplitCells(keys record.RangeSet) iter.Seq[Cell] {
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
func (r *Ring) FindResponsibility(position Position) record.RangeSet {
	return r.UpdateResponsibility(position, nil, record.RangeSet{record.FullRange})
}

// UpdateResponsibility is FindResponsibility, but takes the keys from previous on the rings outside changedRings.
func (r *Ring) UpdateResponsibility(position Position, previous, changedRings record.RangeSet) record.RangeSet {
	slot, found := r.findHolder(position)
	if !found {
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
func (r *Ring) FindKeysWithinRank(position Position, rank int) (keys record.RangeSet) {
	slot, found := r.findHolder(position)
	if !found {
		return nil
	}
	for ringIndex := range r.index.rings {
		for _, part := range r.findArc(slot, ringIndex, rank, r.isHolder) {
			keys = record.AppendRange(keys, part)
		}
	}
	return keys
}

// findRingResponsibility returns the responsibility of the holder at slot on ring ringIndex.
// It examines only the cells for which the limited reach of another holder decides.
func (r *Ring) findRingResponsibility(slot uint32, ringIndex int) record.RangeSet {
	ringRange, hasLimitedHolder := GetRingRange(ringIndex, r.GetRingCount()), false
	upperBound := r.findArc(slot, ringIndex, quorum.GroupSize, func(other uint32) bool {
		hasLimitedHolder = hasLimitedHolder || r.getReach(other).Overlaps(ringRange)
		return r.isUnlimited(other)
	})
	if reach := r.getReach(slot); reach != nil {
		upperBound = upperBound.Intersect(reach)
	}
	if !hasLimitedHolder {
		return upperBound
	}
	lowerBound := upperBound.Intersect(r.findArc(slot, ringIndex, quorum.GroupSize, func(other uint32) bool {
		return r.isUnlimited(other) || r.getReach(other).Overlaps(ringRange)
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
func (r *Ring) findArc(slot uint32, ringIndex, groupSize int, isCounted func(slot uint32) bool) record.RangeSet {
	order, ringCount := &r.index.rings[ringIndex], r.GetRingCount()
	if !order.hasSlot(slot) {
		return nil
	}
	point := order.getSlotPoint(slot)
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
