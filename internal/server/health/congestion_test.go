package health

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestCongestionLimitsFollowUpProbes(t *testing.T) {
	const roundCount, maxCongestedCount = 100, 2 * downFailureCount * routineProbeCount
	for congestion, isLimited := range map[time.Duration]bool{0: false, 200 * time.Millisecond: true} {
		random := rand.New(rand.NewPCG(1, 1))
		ring, positions := newRing(random, 160)
		keys, tracker, largestCount := ring.FindResponsibility(positions[0]), Tracker{Congestion: congestion}, 0
		tracker.SetCells(positions[0], slices.Collect(ring.SplitCells(keys)), random.IntN)
		for range roundCount {
			probed := tracker.StartRound(NewSpans(keys), func(placement.Position) bool { return false })
			for _, position := range probed {
				tracker.RecordProbe(position, false, nil)
			}
			largestCount = max(largestCount, len(probed))
		}
		if largestCount <= maxCongestedCount != isLimited {
			t.Errorf("with a congestion of %v the largest round has %d probes, expected at most %d: %v", congestion, largestCount, maxCongestedCount, isLimited)
		}
		if coverage := tracker.ComputeCoverage(NewSpans(keys)); len(coverage.Down) != coverage.NeighborCount {
			t.Errorf("with a congestion of %v, %d neighbors count as down, expected %d", congestion, len(coverage.Down), coverage.NeighborCount)
		}
	}
}
