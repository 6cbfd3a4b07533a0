package health

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestBudgetLimitsFollowUpProbes(t *testing.T) {
	const roundCount, maxCongestedCount = 100, 2 * downFailureCount * RoutineProbeCount
	for limit, isLimited := range map[int]bool{maxProbeCount: false, 0: true} {
		random := rand.New(rand.NewPCG(1, 1))
		ring, positions := newRing(random, 160)
		keys, tracker, largestCount := ring.FindResponsibility(positions[0]), Tracker{}, 0
		tracker.SetCells(positions[0], slices.Collect(ring.SplitCells(keys)), random.IntN)
		for range roundCount {
			probed := tracker.StartRound(NewSpans(keys), limit, func(placement.Position) bool { return false })
			for _, position := range probed {
				tracker.RecordProbe(position, false, nil)
			}
			largestCount = max(largestCount, len(probed))
		}
		if largestCount <= maxCongestedCount != isLimited {
			t.Errorf("with a followUpLimit of %d the largest round has %d probes, expected at most %d: %v", limit, largestCount, maxCongestedCount, isLimited)
		}
		if coverage := tracker.ComputeCoverage(NewSpans(keys)); len(coverage.Down) != coverage.NeighborCount {
			t.Errorf("with a followUpLimit of %d, %d neighbors count as down, expected %d", limit, len(coverage.Down), coverage.NeighborCount)
		}
	}
}
