package capacity

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/record"
)

func toPoint(position placement.Position) uint64 { return binary.BigEndian.Uint64(position[:]) }

func toPosition(point uint64) (position placement.Position) {
	binary.BigEndian.PutUint64(position[:], point)
	return position
}

// ring is the member table. It keeps the gap scores of placement.ChoosePosition up to date, because calling that for
// each of several hundred thousand admissions would take hours. A test compares the two.
type ring struct {
	// The slices are parallel and ascend by point. gapScores is for the gap after each member.
	members   []*node
	points    []uint64
	gapScores []float64
	// isAssigned has the point of every node that exists, evicted ones included.
	isAssigned map[uint64]bool
}

// newRing returns the ring of founders, which ascend by point.
func newRing(founders []*node) ring {
	r := ring{members: slices.Clone(founders), gapScores: make([]float64, len(founders)), isAssigned: map[uint64]bool{}}
	for _, founder := range founders {
		r.points, r.isAssigned[founder.point] = append(r.points, founder.point), true
	}
	r.scoreGaps(0, len(founders)-1)
	return r
}

func wrapIndex(index, length int) int { return (index%length + length) % length }

func (r *ring) getGapWidth(index int) uint64 {
	return r.points[wrapIndex(index+1, len(r.points))] - r.points[wrapIndex(index, len(r.points))]
}

func (r *ring) scoreGaps(first, last int) {
	for index := first; index <= last; index++ {
		score, width := 0.0, float64(r.getGapWidth(index))
		for offset := 1 - quorum.GroupSize; offset < quorum.GroupSize; offset++ {
			score += width * float64(r.getGapWidth(index+offset)) * float64(quorum.GroupSize-max(offset, -offset))
		}
		r.gapScores[wrapIndex(index, len(r.points))] = score
	}
}

// assignPoint returns the point that the authority would give a new node.
func (r *ring) assignPoint() uint64 {
	best := 0
	for index, score := range r.gapScores {
		if score > r.gapScores[best] {
			best = index
		}
	}
	point := r.points[best] + r.getGapWidth(best)/2
	for r.isAssigned[point] {
		point++
	}
	r.isAssigned[point] = true
	return point
}

func (r *ring) insert(member *node) {
	index, _ := slices.BinarySearch(r.points, member.point)
	r.members, r.points, r.gapScores = slices.Insert(r.members, index, member), slices.Insert(r.points, index, member.point), slices.Insert(r.gapScores, index, 0)
	r.scoreGaps(index-quorum.GroupSize, index+quorum.GroupSize)
}

func (r *ring) remove(member *node) {
	index, _ := slices.BinarySearch(r.points, member.point)
	r.members, r.points, r.gapScores = slices.Delete(r.members, index, index+1), slices.Delete(r.points, index, index+1), slices.Delete(r.gapScores, index, index+1)
	r.scoreGaps(index-quorum.GroupSize, index+quorum.GroupSize)
}

// findNeighborhood returns the members that can rank for any key for which a member at point ranks.
func (r *ring) findNeighborhood(point uint64) neighborhood {
	start, _ := slices.BinarySearch(r.points, point)
	var members []*node
	for _, direction := range []struct{ index, step int }{{start, 1}, {start - 1, -1}} {
		for activeCount := 0; activeCount <= quorum.GroupSize && len(members) < len(r.members); direction.index += direction.step {
			member := r.members[wrapIndex(direction.index, len(r.members))]
			if members = append(members, member); member.isActive {
				activeCount++
			}
		}
	}
	slices.SortFunc(members, func(a, b *node) int { return cmp.Compare(a.point, b.point) })
	return newNeighborhood(members)
}

// neighborhood is a placement.Ring of some members, with the way back from positions to nodes.
type neighborhood struct {
	ring    *placement.Ring
	members []*node
	points  []uint64
}

// newNeighborhood takes members in ascending order of point.
func newNeighborhood(members []*node) neighborhood {
	holders, points := make([]placement.Holder, len(members)), make([]uint64, len(members))
	for index, member := range members {
		holders[index].Position, points[index] = toPosition(member.point), member.point
	}
	return neighborhood{ring: placement.NewRing(holders), members: members, points: points}
}

// appendRanking appends the members nearest to point, nearest first, up to the seventh active one.
func (n neighborhood) appendRanking(ranking []*node, point uint64) []*node {
	activeCount := 0
	for position := range n.ring.WalkNearest(record.Key(toPosition(point))) {
		index, _ := slices.BinarySearch(n.points, toPoint(position))
		if ranking = append(ranking, n.members[index]); n.members[index].isActive {
			activeCount++
		}
		if activeCount == quorum.GroupSize {
			break
		}
	}
	return ranking
}
