package qos

import (
	"math"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

const testJobBytes = 1 << 20

type testGovernor struct {
	*Governor
	work      *Scheduler
	scheduler *simsched.Scheduler
	process   *simsched.Process
	// doneCounts and refusedCounts are per flow.
	doneCounts, refusedCounts map[Flow]int
}

func newTestGovernor(t *testing.T, diskFill float64) *testGovernor {
	scheduler := simsched.New(1)
	t.Cleanup(scheduler.Close)
	process := scheduler.NewProcess("node")
	work := NewScheduler(process, func() time.Duration { return 0 })
	return &testGovernor{NewGovernor(work, Options{SlotCount: 2}, func() float64 { return diskFill }), work, scheduler, process, map[Flow]int{}, map[Flow]int{}}
}

// saturate submits jobs of 10 ms from taskCount tasks without end.
func (g *testGovernor) saturate(flow Flow, taskCount int) {
	for range taskCount {
		g.process.Go(func() {
			for {
				if g.Run(flow, testJobBytes, sched.Forever, func() { sched.Sleep(g.process, 10*time.Millisecond) }) {
					g.doneCounts[flow]++
				} else {
					g.refusedCounts[flow]++
					sched.Sleep(g.process, 10*time.Millisecond)
				}
			}
		})
	}
}

func TestPeersShareEqually(t *testing.T) {
	g := newTestGovernor(t, 0)
	greedy, modest := NewPeerFlow(ClassAudit, placement.Position{1}), NewPeerFlow(ClassAudit, placement.Position{2})
	g.saturate(greedy, 100)
	g.saturate(modest, 4)
	g.scheduler.RunFor(10 * time.Second)
	if g.doneCounts[modest] < g.doneCounts[greedy]*9/10 || g.refusedCounts[greedy] == 0 || g.refusedCounts[modest] > 0 {
		t.Errorf("done %v, refused %v; expected equal shares, and refusals of the first peer only", g.doneCounts, g.refusedCounts)
	}
}

func TestPeerAtPositionZeroHasTheQueueLimit(t *testing.T) {
	g, peer, local := newTestGovernor(t, 0), NewPeerFlow(ClassRepair, placement.Position{}), Flow{Class: ClassRepair}
	g.saturate(peer, 100)
	g.saturate(local, 100)
	g.scheduler.RunFor(time.Second)
	if g.refusedCounts[peer] == 0 || g.refusedCounts[local] > 0 {
		t.Errorf("refused %v, expected refusals of the peer only", g.refusedCounts)
	}
}

func TestAuditShareGrowsWithDiskFill(t *testing.T) {
	for diskFill, expected := range map[float64]float64{0: 2.0 / 18, 1: 0.5} {
		g := newTestGovernor(t, diskFill)
		g.saturate(Flow{Class: ClassRepair}, 8)
		g.saturate(Flow{Class: ClassAudit}, 8)
		g.scheduler.RunFor(10 * time.Second)
		auditCount := float64(g.doneCounts[Flow{Class: ClassAudit}])
		if share := auditCount / (auditCount + float64(g.doneCounts[Flow{Class: ClassRepair}])); share < 0.9*expected || share > 1.1*expected {
			t.Errorf("at disk fill %v audits got a share of %.3f, expected %.3f", diskFill, share, expected)
		}
	}
}

func TestBudgetFollowsReadLatency(t *testing.T) {
	g, flow, latency := newTestGovernor(t, 0), Flow{Class: ClassHandoff}, time.Millisecond
	g.process.Go(func() {
		for {
			sched.Sleep(g.process, 10*time.Millisecond)
			g.ObserveRead(SourceDisk, g.process.Now(), latency)
		}
	})
	g.scheduler.RunFor(time.Second)
	g.saturate(flow, 4)
	countJobs := func(readLatency, settlingTime time.Duration) int {
		latency = readLatency
		g.scheduler.RunFor(settlingTime)
		before := g.doneCounts[flow]
		g.scheduler.RunFor(time.Second)
		return g.doneCounts[flow] - before
	}
	const minJobCount = minBytesPerSecond / testJobBytes
	if idle, slow, recovered := countJobs(time.Millisecond, time.Second), countJobs(time.Second, 4*time.Second), countJobs(time.Millisecond, 10*time.Second); idle < 190 || slow > minJobCount+1 || slow < minJobCount-1 || recovered < 190 {
		t.Errorf("jobs per second: %d with fast reads, %d with slow reads, %d afterwards; expected 200, %d and 200", idle, slow, recovered, minJobCount)
	}
}

func TestSlotsDoubleWithoutReads(t *testing.T) {
	g, flow := newTestGovernor(t, 0), Flow{Class: ClassAudit}
	g.saturate(flow, 8)
	g.scheduler.RunFor(foregroundTimeout)
	withReads := g.doneCounts[flow]
	g.scheduler.RunFor(foregroundTimeout)
	if withoutReads := g.doneCounts[flow] - withReads; withReads > 1000 || withoutReads < 1980 || withoutReads > 2000 {
		t.Errorf("%d jobs ran in the %v after a read and %d in the next, expected 1000 and 2000", withReads, foregroundTimeout, withoutReads)
	}
}

// startLongJob starts an audit without end that reads a megabyte in 8 ms, and returns its count of megabytes.
func (g *testGovernor) startLongJob() *int {
	var megabytes int
	g.process.Go(func() {
		g.RunInTurns(ClassAudit, math.MaxInt, func(chargeBytes func(int)) {
			for ; ; megabytes++ {
				sched.Sleep(g.process, 8*time.Millisecond)
				g.ObserveBackgroundRead(g.process.Now(), testJobBytes, 8*time.Millisecond)
				chargeBytes(testJobBytes)
			}
		})
	})
	return &megabytes
}

func TestLongJobSharesItsSlotByWeight(t *testing.T) {
	g, flow := newTestGovernor(t, 0), Flow{Class: ClassHandoff}
	g.options.SlotCount = 1
	megabytes := g.startLongJob()
	g.saturate(flow, 8)
	if g.scheduler.RunFor(4 * time.Second); math.Abs(float64(g.doneCounts[flow])/float64(*megabytes)-2) > 0.2 {
		t.Errorf("the audit moved %d MiB and the hand-off %d MiB, expected twice as much", *megabytes, g.doneCounts[flow])
	}
}

func TestWaitForOneTurnIsNoSlowRead(t *testing.T) {
	for latency, isThrottleExpected := range map[time.Duration]bool{50 * time.Millisecond: false, 500 * time.Millisecond: true} {
		g := newTestGovernor(t, 0)
		g.ObserveRead(SourceDisk, g.process.Now(), time.Millisecond)
		megabytes := g.startLongJob()
		for range 40 {
			g.scheduler.RunFor(500 * time.Millisecond)
			g.ObserveRead(SourceDisk, g.process.Now(), latency)
		}
		if rate := *megabytes / 20; rate < 120 != isThrottleExpected {
			t.Errorf("with reads of %v the audit moved %d of 125 MiB/s, expected throttling: %t", latency, rate, isThrottleExpected)
		}
	}
}
