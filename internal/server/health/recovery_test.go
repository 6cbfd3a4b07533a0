package health

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// A third of 1,000 members is down for 5 minutes, and then catches up for a while. A round takes 5 s.
func TestFewCopiesClearSoonAfterAnOutage(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	ring, positions := newRing(random, 1000)
	self, isRestarted := positions[0], map[placement.Position]bool{}
	for _, position := range positions[1:] {
		isRestarted[position] = random.IntN(3) == 0
	}
	var tracker Tracker
	held := NewSpans(ring.FindResponsibility(self))
	tracker.SetCells(self, slices.Collect(ring.SplitCells(ring.FindResponsibility(self))), random.IntN)
	runRounds := func(roundCount int, isRunning, isCaughtUp bool) (probeCount int) {
		for range roundCount {
			for _, position := range tracker.StartRound(held, maxProbeCount, getUnknownContact) {
				report := &wire.Report{Held: Spans{{0, pointCount}}.Pack()}
				if probeCount++; isRestarted[position] && !isRunning {
					report = nil
				} else if isRestarted[position] && !isCaughtUp {
					report.Held = nil
				}
				tracker.RecordProbe(position, report != nil, report)
			}
		}
		return probeCount
	}
	hasFewCopies := func() bool { return HasFewCopies(tracker.ComputeCoverage(held).LiveCopyShares) }
	runRounds(60, false, false)
	if runRounds(14, true, false); !hasFewCopies() {
		t.Fatal("the tracker finds enough copies during the catch-up")
	}
	roundCount := 0
	for ; hasFewCopies() && roundCount < 200; roundCount++ {
		runRounds(1, true, true)
	}
	if t.Logf("cleared after %d rounds", roundCount); roundCount > 20 {
		t.Errorf("few copies were reported for %d rounds after the catch-up, expected at most 20", roundCount)
	}
	// Full members lack their cells for good.
	runRounds(1000, true, false)
	if probeCount := runRounds(100, true, false); probeCount > 100*(RoutineProbeCount+2) {
		t.Errorf("100 rounds with unchanged reports had %d probes, expected about the routine ones", probeCount)
	}
}
