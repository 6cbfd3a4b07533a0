package placement

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// scoreRadius is the number of gaps on each side of a gap that count in its score.
const scoreRadius = quorum.GroupSize - 1

// ChoosePosition returns the midpoint of a gap in the widest neighborhood of positions.
func ChoosePosition(positions []Position) Position {
	return GapShare{}.choosePosition(slices.SortedFunc(slices.Values(positions), Position.Compare), domainChoice{})
}

// choosePosition is ChoosePosition for the gaps of s. positions ascend, and the slots of domains are their indexes.
func (s GapShare) choosePosition(positions []Position, domains domainChoice) Position {
	var chosen Position
	switch len(positions) {
	case 0:
		chosen[0] = 0x80
	case 1:
		chosen = positions[0]
		chosen[0] ^= 0x80
	default:
		entries, widths := listIdentityEntries(positions), make([]float64, len(positions))
		getPoint := func(rank int) uint256 { return toUint256(positions[wrapRank(rank, len(positions))]) }
		for rank := range widths {
			widths[rank] = float64(getPoint(rank + 1).subtract(getPoint(rank)).w3)
		}
		scores := domains.raiseRepairs(s.discountOthers(scoreGaps(widths, nil), entries), entries)
		for rank := range scores {
			scores[rank] *= domains.computeFactor(entries, rank)
		}
		best := slices.Index(scores, slices.Max(scores))
		chosen = computeMidpoint(getPoint(best), getPoint(best+1)).toBytes()
	}
	return chosen
}

// listIdentityEntries returns the ring of the ascending positions, whose indexes are the slots.
func listIdentityEntries(positions []Position) []ringEntry {
	entries := make([]ringEntry, len(positions))
	for slot, position := range positions {
		entries[slot] = ringEntry{toUint256(position).getPrefix(), uint32(slot)}
	}
	return entries
}

// scoreGaps replaces widths with the score of each gap of a ring: its width times the total width of the windows that extend 1 to GroupSize
// members to each side. The highest score is that of the widest gap in a wide neighborhood.
// It overwrites scratch, which may be nil.
func scoreGaps(widths, scratch []float64) []float64 {
	const radius = scoreRadius
	wrapped := slices.Grow(scratch[:0], len(widths)+2*radius)[:len(widths)+2*radius]
	copy(wrapped[radius:], widths)
	for index := range radius {
		wrapped[index], wrapped[radius+len(widths)+index] = widths[wrapRank(index-radius, len(widths))], widths[index%len(widths)]
	}
	for rank, width := range widths { // Unrolled, so that each sum stays in a register.
		w := (*[2*radius + 1]float64)(wrapped[rank:])
		widths[rank] = width*w[0] + width*w[1]*2 + width*w[2]*3 + width*w[3]*4 + width*w[4]*5 + width*w[5]*6 + width*w[6]*7 +
			width*w[7]*6 + width*w[8]*5 + width*w[9]*4 + width*w[10]*3 + width*w[11]*2 + width*w[12]
	}
	return widths
}
