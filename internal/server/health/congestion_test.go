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
			probed := tracker.StartRound(NewSpans(keys), limit, getUnknownContact)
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

func getUnknownContact(placement.Position) Contact { return ContactUnknown }

// With 5% of the neighbors stalled, each for 3 rounds, the probes must stay few, and a widespread failure must still show within a minute.
func TestSteadyFailuresCostFewProbesAndHideNoOutage(t *testing.T) {
	const warmUpRoundCount, roundCount, maxMeanCount, maxDetectionRoundCount = 50, 150, 5, 11
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 1))
		ring, positions := newRing(random, 1000)
		keys, tracker, isDown := ring.FindResponsibility(positions[0]), Tracker{}, map[placement.Position]bool{}
		tracker.SetCells(positions[0], slices.Collect(ring.SplitCells(keys)), random.IntN)
		drawFailures := func(fraction float64) {
			for _, position := range positions {
				isDown[position] = random.Float64() < fraction
			}
		}
		runRound := func() int {
			probed := tracker.StartRound(NewSpans(keys), maxProbeCount, getUnknownContact)
			for _, position := range probed {
				tracker.RecordProbe(position, !isDown[position], nil)
			}
			return len(probed)
		}
		probeCount := 0
		for round := range warmUpRoundCount + roundCount {
			if round%3 == 0 {
				drawFailures(0.05)
			}
			if count := runRound(); round >= warmUpRoundCount {
				probeCount += count
			}
		}
		if probeCount > maxMeanCount*roundCount {
			t.Errorf("seed %d: %d rounds have %d probes, expected at most %d each", seed, roundCount, probeCount, maxMeanCount)
		}
		drawFailures(0.33)
		for round := 0; tracker.ComputeCoverage(NewSpans(keys)).UnwritableShare == 0; round++ {
			if runRound(); round == maxDetectionRoundCount {
				t.Fatalf("seed %d: the failure of a third of the nodes does not show within %d rounds", seed, round)
			}
		}
	}
}

func TestNeighborThatIsDownIsProbedOnceItSends(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	ring, positions := newRing(random, 1000)
	keys, tracker := ring.FindResponsibility(positions[0]), Tracker{}
	tracker.SetCells(positions[0], slices.Collect(ring.SplitCells(keys)), random.IntN)
	down, probeCount := tracker.order[0].position, 0
	for range 10 * maxDownInterval {
		for _, position := range tracker.StartRound(NewSpans(keys), maxProbeCount, getUnknownContact) {
			if tracker.RecordProbe(position, position != down, nil); position == down {
				probeCount++
			}
		}
	}
	if probeCount < 10 || probeCount > 20 {
		t.Errorf("%d rounds have %d probes of a neighbor that is down, expected 10 to 20", 10*maxDownInterval, probeCount)
	}
	for range 2 {
		if !slices.Contains(tracker.StartRound(NewSpans(keys), maxProbeCount, func(placement.Position) Contact { return ContactRecent }), down) {
			t.Error("a neighbor that is down and has sent a message is not probed")
		}
	}
}
