package placement

import (
	"math/big"
	"math/rand/v2"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// swapAttemptCount is the number of swaps that SpreadPrefixes tries for each founder on each ring.
const swapAttemptCount = 32

// SpreadPositions returns count evenly spaced positions, for the founders of a network.
func SpreadPositions(count int) []Position {
	positions := make([]Position, count)
	for index := range positions {
		value := new(big.Int).Lsh(big.NewInt(int64(2*index+1)), 8*record.KeySize)
		value.Div(value, big.NewInt(int64(2*count))).FillBytes(positions[index][:])
	}
	return positions
}

// SpreadPrefixes returns the ring prefixes of count founders, which are empty with one ring. The founders are evenly spaced
// on each ring, in an order that reduces the sum of the squared overlaps of all pairs. The result is deterministic.
func SpreadPrefixes(count, ringCount int) []RingPrefixes {
	founders := make([]RingPrefixes, count)
	if ringCount == 1 {
		return founders
	}
	random, prefixes := rand.New(rand.NewPCG(uint64(count), uint64(ringCount))), make([]uint32, count*ringCount)
	order := founderOrder{overlaps: make([]map[int]int, count)}
	for founder := range count {
		order.overlaps[founder] = map[int]int{}
	}
	for ringIndex := range ringCount {
		order.founders = random.Perm(count)
		for attempt := range swapAttemptCount * count {
			order.trySwap(attempt%count, random.IntN(count))
		}
		for rank, founder := range order.founders {
			prefixes[founder*ringCount+ringIndex] = uint32(uint64(2*rank+1) << 31 / uint64(count))
			order.visitNeighbors(rank, func(neighbor, overlap int) { order.overlaps[founder][neighbor] += overlap })
		}
	}
	for founder := range founders {
		founders[founder] = NewRingPrefixes(prefixes[founder*ringCount:][:ringCount])
	}
	return founders
}

// founderOrder is the order of the founders on one ring.
type founderOrder struct {
	founders []int // by rank
	// overlaps has the overlap of each pair of founders on the earlier rings.
	overlaps []map[int]int
}

func (o *founderOrder) visitNeighbors(rank int, visit func(neighbor, overlap int)) {
	for distance := 1; distance <= min(quorum.GroupSize, len(o.founders)/2); distance++ {
		visit(o.founders[wrapRank(rank-distance, len(o.founders))], computeOverlap(distance))
		visit(o.founders[wrapRank(rank+distance, len(o.founders))], computeOverlap(distance))
	}
}

func (o *founderOrder) computeCost(rank int) (cost int) {
	overlaps := o.overlaps[o.founders[rank]]
	o.visitNeighbors(rank, func(neighbor, overlap int) { cost += overlap * overlaps[neighbor] })
	return cost
}

// trySwap exchanges the founders at the ranks a and b if that lowers their cost.
func (o *founderOrder) trySwap(a, b int) {
	cost := o.computeCost(a)
	if cost == 0 {
		return
	}
	cost += o.computeCost(b)
	o.founders[a], o.founders[b] = o.founders[b], o.founders[a]
	if o.computeCost(a)+o.computeCost(b) >= cost {
		o.founders[a], o.founders[b] = o.founders[b], o.founders[a]
	}
}
