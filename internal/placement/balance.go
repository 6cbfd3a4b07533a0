package placement

import (
	"math/big"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/record"
)

// SpreadPositions returns count evenly spaced positions, for the founders of a network.
func SpreadPositions(count int) []Position {
	positions := make([]Position, count)
	for index := range positions {
		value := new(big.Int).Lsh(big.NewInt(int64(2*index+1)), 8*record.KeySize)
		value.Div(value, big.NewInt(int64(2*count))).FillBytes(positions[index][:])
	}
	return positions
}

// ChoosePosition returns an unused position that splits a gap in the widest neighborhood of positions.
// isReserved, which may be nil, excludes further positions, such as those of departed members.
//
// A gap's score is its width times the total width of the windows that extend 1 to quorum.GroupSize members
// to each side, so a wide neighborhood is split at its widest gap.
func ChoosePosition(positions []Position, isReserved func(Position) bool) Position {
	ring := NewRingOf(positions)
	var chosen Position
	switch ring.Len() {
	case 0:
		chosen[0] = 0x80
	case 1:
		chosen = positions[0]
		chosen[0] ^= 0x80
	default:
		widths := make([]float64, ring.Len())
		for index, point := range ring.points {
			widths[index] = float64(ring.points[ring.wrapIndex(index+1)].subtract(point).w3)
		}
		scores := make([]float64, ring.Len())
		for index, width := range widths {
			for offset := 1 - quorum.GroupSize; offset < quorum.GroupSize; offset++ {
				scores[index] += width * widths[ring.wrapIndex(index+offset)] * float64(quorum.GroupSize-max(offset, -offset))
			}
		}
		best := slices.Index(scores, slices.Max(scores))
		chosen = computeMidpoint(ring.points[best], ring.points[ring.wrapIndex(best+1)]).toBytes()
	}
	for isReserved != nil && isReserved(chosen) {
		next, _ := record.Key(chosen).Next()
		chosen = Position(next)
	}
	return chosen
}
