package placement

import (
	"math"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// A close group is GroupSize consecutive members of a ring. A span is the length of a run of consecutive members that
// has MaxDomainMemberCount+1 of one domain, so every span must exceed GroupSize. Each member by which it exceeds that
// further can be evicted. See journal/decisions/failure-domains.md.
const (
	// MaxDomainMemberCount is the most members of one failure domain that a group should have.
	MaxDomainMemberCount = quorum.MaxMissing
	// MinDomainCount and MaxDomainShare are necessary for that.
	MinDomainCount = (quorum.GroupSize + MaxDomainMemberCount - 1) / MaxDomainMemberCount
	MaxDomainShare = float64(MaxDomainMemberCount) / quorum.GroupSize

	// violationFactor outweighs every other discount of a gap.
	violationFactor = 1e-40
	// A gap is discounted by marginFactor for each member that its span lacks to preferredSpan.
	preferredSpan = 12
	marginFactor  = 0.7
	// With repairFactor, a gap of half the usual width is chosen if that lengthens a span that is too short.
	repairFactor = 4
)

var factorsBySpan = func() (factors [preferredSpan + 1]float64) {
	for span := range factors {
		if factors[span] = math.Pow(marginFactor, float64(preferredSpan-span)); span <= quorum.GroupSize {
			factors[span] = math.Pow(violationFactor, float64(quorum.GroupSize+1-span))
		}
	}
	return factors
}()

// repairFactors has the factor of a gap by the number of short spans around it.
var repairFactors = func() (factors [quorum.GroupSize]float64) {
	for spanCount := range factors {
		factors[spanCount] = math.Pow(repairFactor, float64(spanCount))
	}
	return factors
}()

// measureSpan returns the shortest span, up to preferredSpan, of a member whose neighbor at each offset isSameDomain or not.
// It looks at no more than neighborCount others on each side.
func measureSpan(neighborCount int, isSameDomain func(offset int) bool) int {
	var distances [2][MaxDomainMemberCount + 1]int // on each side, from the member itself to the nearest of its domain
	for side, step := range []int{-1, 1} {
		count := 0
		for distance := 1; distance < preferredSpan && distance <= neighborCount && count < MaxDomainMemberCount; distance++ {
			if isSameDomain(step * distance) {
				count++
				distances[side][count] = distance
			}
		}
		for count++; count <= MaxDomainMemberCount; count++ {
			distances[side][count] = preferredSpan
		}
	}
	span := preferredSpan
	for leftCount := range MaxDomainMemberCount + 1 {
		// A run that wraps around the whole ring has some member twice.
		if length := distances[0][leftCount] + distances[1][MaxDomainMemberCount-leftCount] + 1; length <= neighborCount+1 {
			span = min(span, length)
		}
	}
	return span
}

// domainID numbers the domains of a Layout from 1. Zero stands for a domain of its own.
type domainID uint32

// domainChoice has the domains that affect the choice of one newcomer's gaps. The zero value has none.
type domainChoice struct {
	newcomer    domainID
	bySlot      []domainID
	domainCount int
}

// measureGap returns the shortest span of the newcomer in the gap after rank.
func (c domainChoice) measureGap(entries []ringEntry, rank int) int {
	return measureSpan(len(entries), func(offset int) bool {
		if offset < 0 {
			offset++
		}
		return c.bySlot[entries[wrapRank(rank+offset, len(entries))].slot] == c.newcomer
	})
}

// computeFactor returns the discount of the gap after rank for the newcomer's own span.
func (c domainChoice) computeFactor(entries []ringEntry, rank int) float64 {
	if c.newcomer == 0 {
		return 1
	}
	return factorsBySpan[c.measureGap(entries, rank)]
}

// raiseRepairs raises the score of each gap in which the newcomer would lengthen a span of another domain that is too short.
func (c domainChoice) raiseRepairs(scores []float64, entries []ringEntry) []float64 {
	if c.domainCount == 0 || len(entries) < quorum.GroupSize {
		return scores
	}
	// latestRanks has 1 + the ranks of the last members of each domain, the earliest first.
	latestRanks := make([][MaxDomainMemberCount]int32, c.domainCount+1)
	// steps has, by rank, the change in the number of short spans around the next gap. Few domains make those too frequent to branch on.
	steps := make([]int8, len(entries)+quorum.GroupSize-1)
	for rank := range steps {
		domain := c.bySlot[entries[wrapRank(rank, len(entries))].slot]
		latest := &latestRanks[domain]
		firstRank := int(latest[0]) - 1
		latest[0], latest[1] = latest[1], int32(rank+1)
		if firstRank >= 0 && firstRank < len(entries) {
			step := countIf(rank-firstRank < quorum.GroupSize) & countIf(domain != 0) & countIf(domain != c.newcomer)
			steps[firstRank] += step
			steps[rank] -= step
		}
	}
	var spanCount int8
	for rank, step := range steps {
		spanCount += step
		scores[wrapRank(rank, len(entries))] *= repairFactors[spanCount]
	}
	return scores
}

func countIf(condition bool) int8 {
	if condition {
		return 1
	}
	return 0
}
