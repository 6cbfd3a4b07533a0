package capacity

import (
	"cmp"
	"container/heap"
	"encoding/binary"
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

func toPoint(position placement.Position) uint64 { return binary.BigEndian.Uint64(position[:]) }

// ringMember is a node with the first 8 bytes of its position on one ring.
type ringMember struct {
	node  *node
	point uint64
}

// position is an element of a ring's circular list, which ascends by point.
type position struct {
	ringMember
	previous, next *position
	// gapScore is for the gap after point, and heapIndex is the index in ring.gaps.
	gapScore  float64
	heapIndex int
}

// ring is one ring's key ranges, and the nodes that are members or have left within placement.ReturnPeriod. It keeps the gap scores of
// placement.ChoosePosition up to date, because calling that for each admission would take hours. A test compares the two.
type ring struct {
	ranges     []keyRange
	rangeWidth uint64
	gaps       gapHeap
}

// gapHeap implements heap.Interface. Its first gap has the highest score and, of those, is the first from origin on.
type gapHeap struct {
	positions []*position
	origin    uint64
}

func (h *gapHeap) Len() int { return len(h.positions) }
func (h *gapHeap) Less(i, j int) bool {
	a, b := h.positions[i], h.positions[j]
	return a.gapScore > b.gapScore || a.gapScore == b.gapScore && a.point-h.origin < b.point-h.origin
}

func (h *gapHeap) Swap(i, j int) {
	h.positions[i], h.positions[j] = h.positions[j], h.positions[i]
	h.positions[i].heapIndex, h.positions[j].heapIndex = i, j
}

func (h *gapHeap) Push(item any) {
	added := item.(*position)
	added.heapIndex, h.positions = len(h.positions), append(h.positions, added)
}

func (h *gapHeap) Pop() any {
	h.positions = h.positions[:len(h.positions)-1]
	return nil
}

// placeFounders returns the evenly spaced founders of each ring. In a large network a random order keeps neighbors apart as well as the authority's search does.
func (m *model) placeFounders(founders []*node) [][]ringMember {
	const maxSearchedCount = 500
	positions, members := placement.SpreadPositions(len(founders)), make([][]ringMember, len(m.rings))
	if len(founders) <= maxSearchedCount {
		for index, prefixes := range placement.SpreadPrefixes(len(founders), len(m.rings)) {
			for ringIndex := range m.rings {
				position, _ := placement.NewRingPositions(positions[index], prefixes).GetPosition(ringIndex)
				members[ringIndex] = append(members[ringIndex], ringMember{founders[index], toPoint(position)})
			}
		}
		return members
	}
	for ringIndex := range m.rings {
		for index, rank := range m.random.Perm(len(founders)) {
			members[ringIndex] = append(members[ringIndex], ringMember{founders[index], toPoint(positions[rank])})
		}
	}
	return members
}

// newRing appends a position to each of founders. Its ranges have no replicas yet. Of equal gaps it fills the first from origin on.
func newRing(founders []ringMember, rangeCount int, origin uint64) ring {
	r := ring{ranges: make([]keyRange, rangeCount), rangeWidth: math.MaxUint64 / uint64(rangeCount), gaps: gapHeap{origin: origin}}
	for index := range r.ranges {
		keys := &r.ranges[index]
		keys.point, keys.replicas = r.rangeWidth*uint64(index)+r.rangeWidth/2, keys.inlineReplicas[:0]
	}
	slices.SortFunc(founders, func(a, b ringMember) int { return cmp.Compare(a.point, b.point) })
	positions := make([]position, len(founders))
	for index, founder := range founders {
		positions[index] = position{ringMember: founder, previous: &positions[wrapIndex(index-1, len(founders))], next: &positions[wrapIndex(index+1, len(founders))]}
		founder.node.positions = append(founder.node.positions, &positions[index])
	}
	for index := range positions {
		positions[index].gapScore = positions[index].computeGapScore()
		heap.Push(&r.gaps, &positions[index])
	}
	return r
}

// wrapIndex accepts an index from -length to 2*length-1.
func wrapIndex(index, length int) int {
	return index + length*(countIf(index < 0)-countIf(index >= length))
}

func (p *position) getGapWidth() uint64 { return p.next.point - p.point }

// findEarlier returns the position that is stepCount before p.
func (p *position) findEarlier(stepCount int) *position {
	for range stepCount {
		p = p.previous
	}
	return p
}

func (p *position) computeGapScore() (score float64) {
	other := p.findEarlier(quorum.GroupSize - 1)
	for offset := 1 - quorum.GroupSize; offset < quorum.GroupSize; offset, other = offset+1, other.next {
		score += float64(p.getGapWidth()) * float64(other.getGapWidth()) * float64(quorum.GroupSize-max(offset, -offset))
	}
	return score
}

func (r *ring) scoreGapsAround(center *position) {
	current := center.findEarlier(quorum.GroupSize)
	for range 2*quorum.GroupSize + 1 {
		current.gapScore = current.computeGapScore()
		heap.Fix(&r.gaps, current.heapIndex)
		current = current.next
	}
}

func (p *position) listGapNeighbors() (neighbors placement.GapNeighbors[*node]) {
	for index, before, after := 0, p, p.next; index < len(neighbors); index, before, after = index+1, before.previous, after.next {
		neighbors[index] = [2]*node{before.node, after.node}
	}
	return neighbors
}

// choosePoint returns the middle of the gap with the highest discounted score, and adds that gap to tally.
func (r *ring) choosePoint(tally *placement.NeighborTally[*node]) uint64 {
	var best *position
	// A discount only lowers a score, so no gap below one that scores too low can be the best.
	for bestScore, indexes := -1.0, []int{0}; len(indexes) > 0; indexes = indexes[1:] {
		if index := indexes[0]; index < r.gaps.Len() && r.gaps.positions[index].gapScore > bestScore {
			gap := r.gaps.positions[index]
			if score := tally.DiscountScore(gap.gapScore, gap.listGapNeighbors()); score > bestScore {
				best, bestScore = gap, score
			}
			indexes = append(indexes, 2*index+1, 2*index+2)
		}
	}
	tally.AddGap(best.listGapNeighbors())
	return best.point + best.getGapWidth()/2
}

// insert searches from nearby, which is on the ring.
func (r *ring) insert(added, nearby *position) {
	isAhead := added.point-nearby.point < 1<<63
	for added.point-nearby.point >= nearby.getGapWidth() {
		if isAhead {
			nearby = nearby.next
		} else {
			nearby = nearby.previous
		}
	}
	added.previous, added.next, added.gapScore = nearby, nearby.next, 0
	added.previous.next, added.next.previous = added, added
	heap.Push(&r.gaps, added)
	r.scoreGapsAround(added)
}

func (r *ring) remove(removed *position) {
	removed.previous.next, removed.next.previous = removed.next, removed.previous
	heap.Remove(&r.gaps, removed.heapIndex)
	r.scoreGapsAround(removed.next)
	removed.previous, removed.next = nil, nil
}

// arc has consecutive members of a ring.
type arc []ringMember

// appendArc appends the members from the seventh active one before p to the seventh after it, or all if those overlap.
func (p *position) appendArc(members arc, rankCount int) arc {
	first := p
	for activeCount := 0; activeCount < rankCount && first.previous != p; activeCount += countIf(first.node.isActive) {
		first = first.previous
	}
	isAfter, activeCount := false, 0
	for current := first; activeCount < rankCount; {
		if current.node.isMember {
			members, activeCount = append(members, current.ringMember), activeCount+countIf(isAfter && current.node.isActive)
		}
		if isAfter, current = isAfter || current == p, current.next; current == first {
			break
		}
	}
	return members
}

// appendRanking appends the members of a that are nearest to point, nearest first, until rankCount are active.
func (a arc) appendRanking(ranking []*node, point uint64, rankCount int) []*node {
	after := 0
	for after < len(a) && a[after].point-a[0].point < point-a[0].point {
		after++
	}
	for before, activeCount := after-1, 0; after-before <= len(a) && activeCount < rankCount; {
		nearest, earlier := a[wrapIndex(after, len(a))], a[wrapIndex(before, len(a))]
		if point-earlier.point <= nearest.point-point {
			nearest, before = earlier, before-1
		} else {
			after++
		}
		ranking, activeCount = append(ranking, nearest.node), activeCount+countIf(nearest.node.isActive)
	}
	return ranking
}
