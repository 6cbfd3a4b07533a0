package placement

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// ChoosePosition returns the midpoint of a gap in the widest neighborhood of positions.
func ChoosePosition(positions []Position) Position { return GapShare{}.ChoosePosition(positions) }

// ChoosePosition is the function of that name for the gaps of s.
func (s GapShare) ChoosePosition(positions []Position) Position {
	var chosen Position
	switch len(positions) {
	case 0:
		chosen[0] = 0x80
	case 1:
		chosen = positions[0]
		chosen[0] ^= 0x80
	default:
		order, widths := NewRingOf(positions).index.identities, make([]float64, len(positions))
		for rank := range widths {
			widths[rank] = float64(order.getPoint(rank + 1).subtract(order.getPoint(rank)).w3)
		}
		scores := s.discountOthers(scoreGaps(widths), order.entries)
		best := slices.Index(scores, slices.Max(scores))
		chosen = computeMidpoint(order.getPoint(best), order.getPoint(best+1)).toBytes()
	}
	return chosen
}

// scoreGaps returns the score of each gap of a ring: its width times the total width of the windows that extend 1 to GroupSize
// members to each side. The highest score is that of the widest gap in a wide neighborhood.
func scoreGaps(widths []float64) []float64 {
	const radius = quorum.GroupSize - 1
	wrapped := make([]float64, len(widths)+2*radius)
	for index := range wrapped {
		wrapped[index] = widths[wrapRank(index-radius, len(widths))]
	}
	scores := make([]float64, len(widths))
	for offset := -radius; offset <= radius; offset++ { // As the outer loop, so that no addition waits for the previous one.
		weight := float64(quorum.GroupSize - max(offset, -offset))
		for rank, neighborWidth := range wrapped[radius+offset:][:len(widths)] {
			scores[rank] += widths[rank] * neighborWidth * weight
		}
	}
	return scores
}
