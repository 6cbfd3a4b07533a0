package sim

import (
	"fmt"
	"testing"
)

// With 4 restarts the 2 other members of the group stay complete, and keep the destroyed one as a former holder.
func TestStalledCellsCostAnIdleNetworkLittle(t *testing.T) {
	t.Parallel()
	for _, restartCount := range []int{writeQuorum - 1, guardMemberCount - 1} {
		runGuardTest(t, fmt.Sprintf("%d restarts", restartCount), guardMemberCount, func(f *guardFixture) {
			timeout := f.networkFile.DepartureTimeout()
			countSteps := func() uint64 {
				before := f.scheduler.GetStepCount()
				f.sleep(30 * timeout)
				return f.scheduler.GetStepCount() - before
			}
			idleCount := countSteps()
			f.destroyMember(f.nearest[0])
			f.restartAndSettle(f.nearest[1:][:restartCount]...)
			f.sleep(30 * timeout)
			stalledCount := countSteps()
			t.Logf("%d scheduler steps while idle, and %d while stalled", idleCount, stalledCount)
			f.require(f.hasLossAlarm() && stalledCount <= idleCount*5/4, "expected an alarm and at most 5/4 of %d steps, but counted %d", idleCount, stalledCount)
		})
	}
}
