package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/quorum"
)

const (
	// Two members are adjacent on a ring if their ranks differ by at most adjacentDistance. The planner makes them adjacent
	// on at most maxAdjacentRingCount rings if the network has enough members.
	adjacentDistance     = 3
	maxAdjacentRingCount = 2
	// ringOverlap is the sum of computeOverlap over all neighbors on one ring.
	ringOverlap = quorum.GroupSize * (quorum.GroupSize + 1)
)

// computeOverlap returns the number of cells that a member reads, as a prover or as the pruner, when the member at distance ranks returns.
func computeOverlap(distance int) int { return quorum.GroupSize + 1 - distance }

// Planner chooses the ring prefixes of newcomers. It balances each ring separately, and gives a newcomer different neighbors
// on each, so that the work that its departure or return causes is spread evenly over many disks.
type Planner struct {
	rings       [][]ringEntry // each ascending by prefix; slots are in order of addition
	memberCount int
}

// NewPlanner returns a planner for a network with ringCount rings and members.
func NewPlanner(ringCount int, members []RingPrefixes) *Planner {
	planner := &Planner{rings: make([][]ringEntry, ringCount), memberCount: len(members)}
	for ringIndex := range planner.rings {
		for slot, prefixes := range members {
			if prefixes != "" && prefixes.HasRing(ringIndex) {
				planner.rings[ringIndex] = append(planner.rings[ringIndex], ringEntry{prefixes.getPrefix(ringIndex), uint32(slot)})
			}
		}
		slices.SortFunc(planner.rings[ringIndex], comparePrefixes)
	}
	return planner
}

func comparePrefixes(a, b ringEntry) int { return cmp.Compare(a.prefix, b.prefix) }

// AddMember makes later choices count the member with prefixes.
func (p *Planner) AddMember(prefixes RingPrefixes) {
	for ringIndex, entries := range p.rings {
		if prefixes != "" && prefixes.HasRing(ringIndex) {
			entry := ringEntry{prefixes.getPrefix(ringIndex), uint32(p.memberCount)}
			rank, _ := slices.BinarySearchFunc(entries, entry, comparePrefixes)
			p.rings[ringIndex] = slices.Insert(entries, rank, entry)
		}
	}
	p.memberCount++
}

// ChoosePrefixes returns prefixes on the assignedCount rings with the fewest members, or none in a network with one ring.
// The newcomer's position breaks ties.
func (p *Planner) ChoosePrefixes(position Position, assignedCount int) RingPrefixes {
	if len(p.rings) == 1 {
		return ""
	}
	random := rand.New(rand.NewChaCha8(position))
	ringIndexes := random.Perm(len(p.rings))
	slices.SortStableFunc(ringIndexes, func(a, b int) int { return len(p.rings[a]) - len(p.rings[b]) })
	prefixes := make([]uint32, len(p.rings))
	neighbors := neighborTally{
		overlaps: make([]int, p.memberCount), adjacentRingCounts: make([]int, p.memberCount),
		isAdjacencyLimited: p.memberCount > 2*adjacentDistance*assignedCount,
	}
	for _, ringIndex := range ringIndexes[:assignedCount] {
		entries := p.rings[ringIndex]
		if len(entries) < 2 {
			prefixes[ringIndex] = max(random.Uint32(), 1)
			continue
		}
		widths := make([]float64, len(entries))
		for rank, entry := range entries {
			widths[rank] = float64(entries[wrapRank(rank+1, len(entries))].prefix - entry.prefix)
		}
		rank := neighbors.chooseGap(entries, scoreGaps(widths), random.IntN(len(entries)))
		neighbors.addGap(entries, rank)
		prefixes[ringIndex] = max(entries[rank].prefix+uint32(widths[rank]/2), 1)
	}
	return NewRingPrefixes(prefixes)
}

// neighborTally has, by slot, what a newcomer shares with each member on the rings that it has been placed on so far.
type neighborTally struct {
	overlaps, adjacentRingCounts []int
	totalOverlap                 int
	isAdjacencyLimited           bool
}

// visitGapNeighbors calls visit for the GroupSize members on each side of the gap that follows rank.
func visitGapNeighbors(entries []ringEntry, rank int, visit func(slot uint32, distance int)) {
	for distance := 1; distance <= quorum.GroupSize; distance++ {
		visit(entries[wrapRank(rank+1-distance, len(entries))].slot, distance)
		visit(entries[wrapRank(rank+distance, len(entries))].slot, distance)
	}
}

func (t *neighborTally) addGap(entries []ringEntry, rank int) {
	t.totalOverlap += ringOverlap
	visitGapNeighbors(entries, rank, func(slot uint32, distance int) {
		if t.overlaps[slot] += computeOverlap(distance); distance <= adjacentDistance {
			t.adjacentRingCounts[slot]++
		}
	})
}

// chooseGap returns the rank before the gap with the highest score, after a discount for the overlap with its neighbors
// on other rings. Of equal gaps it returns the first from firstRank on.
func (t *neighborTally) chooseGap(entries []ringEntry, scores []float64, firstRank int) (bestRank int) {
	const adjacencyDiscount = 1000
	typicalCost := ringOverlap * (float64(t.totalOverlap)/float64(len(t.overlaps)) + 1)
	bestScore := -1.0
	for offset := range entries {
		rank := wrapRank(firstRank+offset, len(entries))
		score, cost := scores[rank], 0
		if score <= bestScore {
			continue
		}
		visitGapNeighbors(entries, rank, func(slot uint32, distance int) {
			cost += computeOverlap(distance) * t.overlaps[slot]
			if t.isAdjacencyLimited && distance <= adjacentDistance && t.adjacentRingCounts[slot] >= maxAdjacentRingCount {
				score /= adjacencyDiscount
			}
		})
		discount := 1 + float64(cost)/typicalCost
		if score /= discount * discount; score > bestScore {
			bestRank, bestScore = rank, score
		}
	}
	return bestRank
}
