package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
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
	// Share limits the gaps of later choices.
	Share GapShare

	rings       [][]ringEntry // each ascending by prefix; slots are in order of addition
	memberCount int
}

// NewPlanner returns a planner for a network with ringCount rings and members.
func NewPlanner(ringCount int, members []RingPrefixes) *Planner {
	planner := &Planner{rings: make([][]ringEntry, ringCount), memberCount: len(members)}
	for ringIndex := range planner.rings {
		planner.rings[ringIndex] = make([]ringEntry, 0, len(members))
	}
	for slot, prefixes := range members { // As the outer loop, so that each member's prefixes miss the cache once.
		for ringIndex := range min(len(prefixes)/prefixSize, ringCount) {
			if prefix := prefixes.getPrefix(ringIndex); prefix != 0 {
				planner.rings[ringIndex] = append(planner.rings[ringIndex], ringEntry{prefix, uint32(slot)})
			}
		}
	}
	scratch := make([]ringEntry, len(members))
	for _, entries := range planner.rings {
		sortByPrefix(entries, scratch[:len(entries)])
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
	return p.choosePrefixes(position, assignedCount, domainChoice{})
}

// choosePrefixes is ChoosePrefixes among members with domains.
func (p *Planner) choosePrefixes(position Position, assignedCount int, domains domainChoice) RingPrefixes {
	if len(p.rings) == 1 {
		return ""
	}
	random := rand.New(rand.NewChaCha8(position))
	ringIndexes := random.Perm(len(p.rings))
	slices.SortStableFunc(ringIndexes, func(a, b int) int { return len(p.rings[a]) - len(p.rings[b]) })
	prefixes := make([]uint32, len(p.rings))
	neighbors := NewNeighborTally[uint32](p.memberCount, assignedCount)
	buffer, scratch := make([]float64, p.memberCount), make([]float64, p.memberCount+2*scoreRadius)
	for _, ringIndex := range ringIndexes[:assignedCount] {
		entries := p.rings[ringIndex]
		if len(entries) < 2 {
			prefixes[ringIndex] = max(random.Uint32(), 1)
			continue
		}
		widths := buffer[:len(entries)]
		for rank, entry := range entries {
			widths[rank] = float64(entries[wrapRank(rank+1, len(entries))].prefix - entry.prefix)
		}
		scores := domains.raiseRepairs(p.Share.discountOthers(scoreGaps(widths, scratch), entries), entries)
		rank := chooseGap(neighbors, entries, scores, domains, random.IntN(len(entries)))
		width := entries[wrapRank(rank+1, len(entries))].prefix - entries[rank].prefix
		neighbors.AddGap(listGapNeighbors(entries, rank))
		prefixes[ringIndex] = max(entries[rank].prefix+width/2, 1)
	}
	return NewRingPrefixes(prefixes)
}

// GapNeighbors has the members on both sides of a gap, nearest first.
type GapNeighbors[Member comparable] [quorum.GroupSize][2]Member

// NeighborTally has what a newcomer shares with each member on the rings that it has been placed on so far.
type NeighborTally[Member comparable] struct {
	shares                    map[Member]neighborShare
	memberCount, totalOverlap int
	isAdjacencyLimited        bool
}

type neighborShare struct{ overlap, adjacentRingCount int }

// NewNeighborTally returns the tally of a newcomer that is to join memberCount members on ringCount rings.
func NewNeighborTally[Member comparable](memberCount, ringCount int) *NeighborTally[Member] {
	return &NeighborTally[Member]{shares: map[Member]neighborShare{}, memberCount: memberCount, isAdjacencyLimited: memberCount > 2*adjacentDistance*ringCount}
}

// AddGap counts the newcomer's position between neighbors.
func (t *NeighborTally[Member]) AddGap(neighbors GapNeighbors[Member]) {
	t.totalOverlap += ringOverlap
	for index, pair := range neighbors {
		for _, member := range pair {
			share := t.shares[member]
			if share.overlap += computeOverlap(index + 1); index < adjacentDistance {
				share.adjacentRingCount++
			}
			t.shares[member] = share
		}
	}
}

// DiscountScore reduces the score of the gap between neighbors for the overlap with them on other rings.
func (t *NeighborTally[Member]) DiscountScore(score float64, neighbors GapNeighbors[Member]) float64 {
	const adjacencyDiscount = 1000
	cost, typicalCost := 0, ringOverlap*(float64(t.totalOverlap)/float64(t.memberCount)+1)
	for index, pair := range neighbors {
		for _, member := range pair {
			share := t.shares[member]
			cost += computeOverlap(index+1) * share.overlap
			if t.isAdjacencyLimited && index < adjacentDistance && share.adjacentRingCount >= maxAdjacentRingCount {
				score /= adjacencyDiscount
			}
		}
	}
	discount := 1 + float64(cost)/typicalCost
	return score / (discount * discount)
}

// listGapNeighbors returns the slots around the gap that follows rank.
func listGapNeighbors(entries []ringEntry, rank int) (neighbors GapNeighbors[uint32]) {
	for index := range neighbors {
		neighbors[index] = [2]uint32{entries[wrapRank(rank-index, len(entries))].slot, entries[wrapRank(rank+1+index, len(entries))].slot}
	}
	return neighbors
}

// chooseGap returns the rank before the gap with the highest discounted score. Of equal gaps it returns the first from firstRank on.
func chooseGap(tally *NeighborTally[uint32], entries []ringEntry, scores []float64, domains domainChoice, firstRank int) (bestRank int) {
	bestScore := -1.0
	for offset := range entries {
		rank := firstRank + offset
		if rank >= len(entries) {
			rank -= len(entries)
		}
		if scores[rank] <= bestScore {
			continue
		}
		if score := scores[rank] * domains.computeFactor(entries, rank); score > bestScore {
			if score = tally.DiscountScore(score, listGapNeighbors(entries, rank)); score > bestScore {
				bestRank, bestScore = rank, score
			}
		}
	}
	return bestRank
}
