package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
)

// starvedRuntime reports a scheduling delay of a second in every sample.
type starvedRuntime struct{ sched.Runtime }

func (r starvedRuntime) MeasureDelay(interval time.Duration) time.Duration {
	sched.Sleep(r, interval)
	return time.Second
}

func TestOnlyDialsOutsideThePanelYieldAScarceProcessor(t *testing.T) {
	for _, isScarce := range []bool{false, true} {
		n := startTestNetwork(t, 60)
		service, process := n.services[0], n.processes[0]
		view := service.GetLocalState().View
		panel := view.ListPanel(service.position)
		panelSize := int64(len(panel))
		targetCount := int64(len(memberview.AppendDistinct(panel, view.ListRingNeighbors(view.Self, quorum.GroupSize-1)...)))
		if targetCount < panelSize+4 {
			t.Fatalf("the node has %d targets and a panel of %d, expected at least 4 outside the panel", targetCount, panelSize)
		}
		if isScarce {
			service.client.Scheduler.SetDelayMeter(starvedRuntime{process})
			process.Go(func() { service.client.Scheduler.Yield(qos.WorkDial, 100) })
			n.scheduler.RunFor(time.Second)
		}
		initialCount := service.client.GetCallCounts()["ping"]
		process.Go(service.DialNeighbors)
		n.scheduler.RunFor(50 * time.Millisecond)
		if actual := service.client.GetCallCounts()["ping"] - initialCount; actual < panelSize || (actual < targetCount) != isScarce {
			t.Errorf("scarce %t: %d of %d targets were pinged at once, with a panel of %d", isScarce, actual, targetCount, panelSize)
		}
		n.scheduler.RunFor(time.Duration(targetCount-panelSize) * time.Second / 2) // The least window admits 4 dials a second.
		if actual := service.client.GetCallCounts()["ping"] - initialCount; actual < targetCount {
			t.Errorf("scarce %t: %d targets were pinged in the end, expected %d", isScarce, actual, targetCount)
		}
	}
}
