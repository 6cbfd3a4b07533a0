package placement

import (
	"iter"
	"slices"
	"sort"

	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/record"
)

// Holder is a member that is eligible for close groups.
type Holder struct {
	Position Position
	// Reach is the keys for which the holder is eligible. nil means every key.
	Reach record.RangeSet
}

// Ring is an immutable set of holders.
type Ring struct {
	holders []Holder // ascending by position
	points  []uint256
	// reachEnds has, in ascending order, each key after which some holder's eligibility changes.
	reachEnds []record.Key
}

// Cell is a range of keys that all have the same close group.
type Cell struct {
	Range record.Range
	Group Group
}

// NewRing takes ownership of holders, whose positions must be distinct.
func NewRing(holders []Holder) *Ring {
	slices.SortFunc(holders, func(a, b Holder) int { return a.Position.Compare(b.Position) })
	ring := &Ring{holders: holders, points: make([]uint256, len(holders))}
	for index, holder := range holders {
		ring.points[index] = toUint256(holder.Position)
		for _, reach := range holder.Reach {
			ring.reachEnds = append(ring.reachEnds, reach.Last)
			if previous, ok := reach.First.Previous(); ok {
				ring.reachEnds = append(ring.reachEnds, previous)
			}
		}
	}
	slices.SortFunc(ring.reachEnds, record.Key.Compare)
	return ring
}

// NewRingOf returns the ring in which every one of positions is eligible for every key.
func NewRingOf(positions []Position) *Ring {
	holders := make([]Holder, len(positions))
	for index, position := range positions {
		holders[index].Position = position
	}
	return NewRing(holders)
}

// Len returns the number of holders.
func (r *Ring) Len() int { return len(r.holders) }

// WithHolder returns a copy of r in which position is eligible for every key.
func (r *Ring) WithHolder(position Position) *Ring {
	holders := slices.DeleteFunc(slices.Clone(r.holders), func(holder Holder) bool { return holder.Position == position })
	return NewRing(append(holders, Holder{Position: position}))
}

func (r *Ring) isEligible(index int, key record.Key) bool {
	return r.holders[index].Reach == nil || r.holders[index].Reach.Contains(key)
}

// findSuccessor returns the index of the first holder at or after point, or Len if there is none.
func (r *Ring) findSuccessor(point uint256) int {
	return sort.Search(len(r.points), func(index int) bool { return !r.points[index].isLess(point) })
}

func (r *Ring) wrapIndex(index int) int { return (index%len(r.points) + len(r.points)) % len(r.points) }

// walkNearest yields the index of every holder, nearest to key first. Indexes are not wrapped,
// so that they ascend along the arc that is centred on key.
func (r *Ring) walkNearest(key record.Key) iter.Seq[int] {
	return func(yield func(int) bool) {
		point := toUint256(key)
		after := r.findSuccessor(point)
		before := after - 1
		for range r.points {
			index := after
			indexBefore, indexAfter := r.wrapIndex(before), r.wrapIndex(after)
			if indexBefore != indexAfter && isNearer(point, r.points[indexBefore], r.points[indexAfter]) {
				index = before
				before--
			} else {
				after++
			}
			if !yield(index) {
				return
			}
		}
	}
}

// WalkNearest yields every holder's position, nearest to key first, whatever its reach.
func (r *Ring) WalkNearest(key record.Key) iter.Seq[Position] {
	return func(yield func(Position) bool) {
		for index := range r.walkNearest(key) {
			if !yield(r.holders[r.wrapIndex(index)].Position) {
				return
			}
		}
	}
}

// findWindow returns key's close group, and the unwrapped indexes of the two ends of its arc.
func (r *Ring) findWindow(key record.Key) (group Group, low, high int) {
	group = make(Group, 0, quorum.GroupSize)
	for index := range r.walkNearest(key) {
		if !r.isEligible(r.wrapIndex(index), key) {
			continue
		}
		if len(group) == 0 {
			low, high = index, index
		}
		low, high = min(low, index), max(high, index)
		if group = append(group, r.holders[r.wrapIndex(index)].Position); len(group) == quorum.GroupSize {
			break
		}
	}
	slices.SortFunc(group, Position.Compare)
	return group, low, high
}

// FindGroup returns the quorum.GroupSize holders nearest to key among those eligible for it.
func (r *Ring) FindGroup(key record.Key) Group {
	group, _, _ := r.findWindow(key)
	return group
}

// FindPhase returns the index, modulo quorum.GroupSize, of the cell of key. The cells of one holder's range have distinct phases, except where the ring wraps.
func (r *Ring) FindPhase(key record.Key) int {
	_, low, _ := r.findWindow(key)
	return r.wrapIndex(low) % quorum.GroupSize
}

// findRun returns key's group and a key up to which the group certainly stays the same.
func (r *Ring) findRun(key record.Key) (Group, record.Key) {
	group, low, high := r.findWindow(key)
	last := record.FullRange.Last
	if index, _ := slices.BinarySearchFunc(r.reachEnds, key, record.Key.Compare); index < len(r.reachEnds) {
		last = r.reachEnds[index]
	}
	for next := high + 1; len(group) == quorum.GroupSize && next < low+len(r.points); next++ {
		if !r.isEligible(r.wrapIndex(next), key) {
			continue
		}
		// The holder at next replaces the holder at low when the key passes their midpoint.
		outgoing, incoming := r.points[r.wrapIndex(low)], r.points[r.wrapIndex(next)]
		midpoint := computeMidpoint(outgoing, incoming)
		if isNearer(midpoint, incoming, outgoing) {
			midpoint = midpoint.subtract(uint256{w0: 1})
		}
		if end := record.Key(midpoint.toBytes()); end.Compare(key) >= 0 && end.Compare(last) < 0 {
			last = end
		}
		break
	}
	return group, last
}

// FindCell returns the longest cell that starts at bounds.First and lies within bounds.
func (r *Ring) FindCell(bounds record.Range) Cell {
	group, last := r.findRun(bounds.First)
	for last.Compare(bounds.Last) < 0 {
		next, _ := last.Next()
		nextGroup, nextLast := r.findRun(next)
		if !slices.Equal(group, nextGroup) {
			return Cell{Range: record.Range{First: bounds.First, Last: last}, Group: group}
		}
		last = nextLast
	}
	return Cell{Range: bounds, Group: group}
}

// SplitCells yields the cells that make up keys, in ascending order.
func (r *Ring) SplitCells(keys record.RangeSet) iter.Seq[Cell] {
	return func(yield func(Cell) bool) {
		for _, remainder := range keys {
			for ok := true; ok; {
				cell := r.FindCell(remainder)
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
	index := r.findSuccessor(toUint256(position))
	if index == len(r.holders) || r.holders[index].Position != position {
		return nil
	}
	var keys record.RangeSet
	for cell := range r.SplitCells(r.findNeighborhood(index)) {
		if cell.Group.Contains(position) {
			keys = keys.Add(cell.Range)
		}
	}
	return keys
}

// findNeighborhood returns a superset of the responsibility of the holder at index: the arc between
// the quorum.GroupSize-th holders without a reach limit on either side.
func (r *Ring) findNeighborhood(index int) record.RangeSet {
	findEnd := func(step int) int {
		end := index
		for count := 0; count < quorum.GroupSize && (end-index)*step < len(r.holders); {
			if end += step; r.holders[r.wrapIndex(end)].Reach == nil {
				count++
			}
		}
		return end
	}
	low, high := findEnd(-1), findEnd(1)
	if high-low >= len(r.holders) {
		return record.RangeSet{record.FullRange}
	}
	arc := record.Range{First: record.Key(r.holders[r.wrapIndex(low)].Position), Last: record.Key(r.holders[r.wrapIndex(high)].Position)}
	if arc.IsValid() {
		return record.RangeSet{arc}
	}
	return record.RangeSet{}.Add(record.Range{Last: arc.Last}, record.Range{First: arc.First, Last: record.FullRange.Last})
}
