package health

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestIsolationNeedsMoreThanASmallSample(t *testing.T) {
	const neighborCount = 19
	for downCount, expected := range map[int]bool{9: false, neighborCount: true} {
		var tracker Tracker
		positions := placement.SpreadPositions(neighborCount + 1)
		var cells []placement.Cell
		for index := range len(positions) - quorum.GroupSize {
			cells = append(cells, placement.Cell{Range: record.FullRange, Group: positions[index+1:][:quorum.GroupSize]})
		}
		tracker.SetCells(positions[0], cells, func(int) int { return 0 })
		isDown, wasIsolated := map[placement.Position]bool{}, false
		for range 3 {
			for _, position := range tracker.StartRound(nil, maxProbeCount, getUnknownContact) {
				if len(isDown) < downCount { // The first that are probed are those that are down.
					isDown[position] = true
				}
				tracker.RecordProbe(position, !isDown[position], nil)
			}
			wasIsolated = wasIsolated || tracker.ComputeCoverage(nil).IsIsolated
		}
		if wasIsolated != expected {
			t.Errorf("with %d of %d neighbors down, IsIsolated = %v, expected %v", downCount, neighborCount, wasIsolated, expected)
		}
	}
}
