package placement

import (
	"cmp"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// swapAttemptCount is the number of swaps that SpreadPrefixes tries for each founder on each ring.
const swapAttemptCount = 32

// maxSwapAttemptCount bounds the attempts on one ring. Among more founders few pairs meet on two rings, and 32 for each of 40,000 took 100 s.
const maxSwapAttemptCount = 4000 * swapAttemptCount

// maxRedrawnCount bounds the founders in all further attempts for one ring.
const maxRedrawnCount = 256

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
	return spreadPrefixes(make([]string, count), ringCount)
}

// SpreadFounders returns one founder for each of domains, with the members of a domain apart on each ring.
// Their positions ascend, unless they have domains in a network with one ring.
func SpreadFounders(domains []string, ringCount int) []Resident {
	founders, positions := make([]Resident, len(domains)), SpreadPositions(len(domains))
	for index, prefixes := range spreadPrefixes(domains, ringCount) {
		founders[index] = Resident{Position: positions[index], Prefixes: prefixes, Domain: domains[index]}
	}
	if order := newFounderOrder(domains); ringCount == 1 && order.hasDomains {
		order.drawOrder(rand.New(rand.NewPCG(uint64(len(domains)), 1)))
		for rank, founder := range order.founders {
			founders[founder].Position = positions[rank]
		}
	}
	return founders
}

func spreadPrefixes(domains []string, ringCount int) []RingPrefixes {
	count := len(domains)
	founders := make([]RingPrefixes, count)
	if ringCount == 1 {
		return founders
	}
	random, prefixes := rand.New(rand.NewPCG(uint64(count), uint64(ringCount))), make([]uint32, count*ringCount)
	order := newFounderOrder(domains)
	for ringIndex := range ringCount {
		order.drawOrder(random)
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
	// domains is by founder.
	domains    []string
	hasDomains bool
}

func newFounderOrder(domains []string) *founderOrder {
	order := &founderOrder{overlaps: make([]map[int]int, len(domains)), domains: domains}
	for founder, domain := range domains {
		order.overlaps[founder], order.hasDomains = map[int]int{}, order.hasDomains || domain != ""
	}
	return order
}

// drawOrder orders the founders of the next ring. A few founders with a domain near its limit have few valid orders, so
// they get several attempts.
func (o *founderOrder) drawOrder(random *rand.Rand) {
	for range 1 + maxRedrawnCount/max(len(o.domains), 1) {
		if o.drawCandidate(random); !o.breaksDomainRule() {
			break
		}
	}
}

func (o *founderOrder) breaksDomainRule() bool {
	for rank := range o.founders {
		if o.measureSpan(rank) <= quorum.GroupSize {
			return true
		}
	}
	return false
}

func (o *founderOrder) drawCandidate(random *rand.Rand) {
	count := len(o.domains)
	o.founders = random.Perm(count)
	if o.hasDomains {
		o.interleaveDomains()
	}
	for attempt := range min(swapAttemptCount*count, max(maxSwapAttemptCount, count)) {
		o.trySwap(attempt%count, random.IntN(count))
	}
}

// interleaveDomains spaces the founders of each domain evenly. Domains follow each other in the order of their first founders.
func (o *founderOrder) interleaveDomains() {
	var names []string
	membersByDomain := map[string][]int{}
	for _, founder := range o.founders {
		domain := o.domains[founder]
		if membersByDomain[domain] == nil {
			names = append(names, domain)
		}
		membersByDomain[domain] = append(membersByDomain[domain], founder)
	}
	points := make([]float64, len(o.founders))
	for domainIndex, name := range names {
		for index, founder := range membersByDomain[name] {
			points[founder] = (float64(index) + float64(domainIndex)/float64(len(names))) / float64(len(membersByDomain[name]))
		}
	}
	slices.SortStableFunc(o.founders, func(a, b int) int { return cmp.Compare(points[a], points[b]) })
}

func (o *founderOrder) measureSpan(rank int) int {
	domain := o.domains[o.founders[rank]]
	if domain == "" {
		return preferredSpan
	}
	return measureSpan(len(o.founders)-1, func(offset int) bool {
		return o.domains[o.founders[wrapRank(rank+offset, len(o.founders))]] == domain
	})
}

// computeDomainCost outweighs any overlap, and a shorter span outweighs two longer ones.
func (o *founderOrder) computeDomainCost(rank int) int {
	return (1<<(2*(preferredSpan-o.measureSpan(rank))) - 1) << 24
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
	return cost + o.computeDomainCost(rank)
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
