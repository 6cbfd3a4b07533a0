package capacity

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quorum"
)

func toPoint(position placement.Position) uint64 { return binary.BigEndian.Uint64(position[:]) }

// ring is one ring's key ranges, and the nodes that are members or have left within gapRetention. It keeps the gap scores of
// placement.ChoosePosition up to date, because calling that for each admission would take hours. A test compares the two.
type ring struct {
	ranges []keyRange
	// The other slices are parallel and ascend by point. gapScores is for the gap after each node.
	members   []*node
	points    []uint64
	gapScores []float64
}

// placeFounders spaces founders evenly on each ring. In a large network a random order keeps neighbors apart as well as the authority's search does.
func (m *model) placeFounders(founders []*node) {
	const maxSearchedCount = 500
	positions := placement.SpreadPositions(len(founders))
	if len(founders) <= maxSearchedCount {
		for index, prefixes := range placement.SpreadPrefixes(len(founders), len(m.rings)) {
			for ringIndex := range m.rings {
				position, _ := placement.NewRingPositions(positions[index], prefixes).GetPosition(ringIndex)
				founders[index].points = append(founders[index].points, toPoint(position))
			}
		}
		return
	}
	for range m.rings {
		for index, rank := range m.random.Perm(len(founders)) {
			founders[index].points = append(founders[index].points, toPoint(positions[rank]))
		}
	}
}

// newRing returns the ring with ringIndex, whose ranges have no replicas yet.
func newRing(founders []*node, ringIndex, rangeCount int) ring {
	r := ring{ranges: make([]keyRange, rangeCount), gapScores: make([]float64, len(founders))}
	r.members = slices.SortedFunc(slices.Values(founders), func(a, b *node) int { return cmp.Compare(a.points[ringIndex], b.points[ringIndex]) })
	for _, founder := range r.members {
		r.points = append(r.points, founder.points[ringIndex])
	}
	for index := range r.ranges {
		r.ranges[index].point = r.getRangeWidth()*uint64(index) + r.getRangeWidth()/2
	}
	r.scoreGaps(0, len(founders)-1)
	return r
}

func (r *ring) getRangeWidth() uint64 { return math.MaxUint64 / uint64(len(r.ranges)) }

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

// choosePoint returns the middle of the gap with the highest score. Of equal gaps it takes the first from firstIndex on.
func (r *ring) choosePoint(firstIndex int) uint64 {
	bestScore := slices.Max(r.gapScores)
	best := firstIndex + slices.Index(r.gapScores[firstIndex:], bestScore)
	if best < firstIndex {
		best = slices.Index(r.gapScores, bestScore)
	}
	return r.points[best] + r.getGapWidth(best)/2
}

func (r *ring) insert(member *node, point uint64) {
	index, _ := slices.BinarySearch(r.points, point)
	r.members, r.points, r.gapScores = slices.Insert(r.members, index, member), slices.Insert(r.points, index, point), slices.Insert(r.gapScores, index, 0)
	r.scoreGaps(index-quorum.GroupSize, index+quorum.GroupSize)
}

func (r *ring) remove(member *node, point uint64) {
	index, _ := slices.BinarySearch(r.points, point)
	index += slices.Index(r.members[index:], member)
	r.members, r.points, r.gapScores = slices.Delete(r.members, index, index+1), slices.Delete(r.points, index, index+1), slices.Delete(r.gapScores, index, index+1)
	r.scoreGaps(index-quorum.GroupSize, index+quorum.GroupSize)
}

// appendRanking appends the members nearest to point, nearest first, up to the seventh active one.
func (r *ring) appendRanking(ranking []*node, point uint64) []*node {
	after, _ := slices.BinarySearch(r.points, point)
	for before, activeCount := after-1, 0; after-before <= len(r.points) && activeCount < quorum.GroupSize; {
		index, indexBefore := wrapIndex(after, len(r.points)), wrapIndex(before, len(r.points))
		if point-r.points[indexBefore] <= r.points[index]-point {
			index, before = indexBefore, before-1
		} else {
			after++
		}
		if member := r.members[index]; member.isMember {
			ranking, activeCount = append(ranking, member), activeCount+countIf(member.isActive)
		}
	}
	return ranking
}
