package repair

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/repairpolicy"
)

func TestSilenceTrackerLearnsHowSilencesEnd(t *testing.T) {
	tracker, now := newSilenceTracker(10*time.Minute), sched.Instant(1)
	first, second, evicted := placement.Position{1}, placement.Position{2}, placement.Position{3}
	pollMember := func(delay time.Duration, position placement.Position, answer *wire.SummaryAnswer) {
		now = now.Add(delay)
		tracker.removeEnded(now, func(other placement.Position) bool { return other != evicted })
		tracker.addAnswers(now, map[placement.Position]*wire.SummaryAnswer{position: answer})
	}
	requireAction := func(occasion string, expected repairpolicy.Action) {
		t.Helper()
		if actual := tracker.chooseAction(5, []placement.Position{first}); actual != expected {
			t.Fatalf("the action %s is %d, expected %d", occasion, actual, expected)
		}
	}
	pollMember(0, first, nil)
	requireAction("at the first silence", repairpolicy.ActionWait)
	pollMember(0, evicted, nil)
	pollMember(time.Minute, second, nil)
	requireAction("after an eviction", repairpolicy.ActionCopyPart)
	pollMember(time.Minute, second, &wire.SummaryAnswer{})
	requireAction("after a recovery", repairpolicy.ActionWait)
	pollMember(8*time.Minute, first, nil)
	requireAction("after a departure timeout", repairpolicy.ActionCopyPart)
	pollMember(11*time.Minute, first, nil)
	requireAction("after a gap in the polls", repairpolicy.ActionWait)
}
