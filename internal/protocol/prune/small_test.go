package prune

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// pruneSmallCells prunes auditCount records, one after another.
func (n *testNetwork) pruneSmallCells(auditCount int) {
	n.Helper()
	n.startPruning()
	for range auditCount {
		n.addCellSurplus(1)
		n.waitForSurplus(0, 2*maxIdleScanInterval)
	}
}

func TestSmallAuditSurveysOnlyDistantMembers(t *testing.T) {
	for linkRoundTrip, expectedQueryCount := range map[time.Duration]int{time.Millisecond: 0, roundTrip: 3 * quorum.GroupSize} {
		n, requestCounts := startNetworkWithRoundTrip(t, 1, quorum.GroupSize+1, 1, linkRoundTrip), map[wire.Method]int{}
		for _, node := range n.nodes {
			node.intercept = func(request transport.Message) (transport.Message, bool) {
				requestCounts[wire.Method(request.Kind)]++
				return transport.Message{}, false
			}
		}
		if n.pruneSmallCells(3); requestCounts[wire.MethodChallenge] != 3*quorum.Proof || requestCounts[wire.MethodQueryProver] != expectedQueryCount {
			t.Errorf("at %v, 3 audits sent %d challenges and %d queries, expected %d and %d",
				linkRoundTrip, requestCounts[wire.MethodChallenge], requestCounts[wire.MethodQueryProver], 3*quorum.Proof, expectedQueryCount)
		}
	}
}

func TestSmallAuditEndsADeferralOnlyIfItIsBlocked(t *testing.T) {
	n := startNetworkWithRoundTrip(t, 1, quorum.GroupSize+1, 1, time.Millisecond)
	n.nodes[0].Membership.ReportLostRecords(record.RangeSet{record.FullRange})
	if n.pruneSmallCells(3); n.nodes[0].refusalCount != 0 {
		t.Errorf("with 6 other provers, refusalCount = %d, expected 0", n.nodes[0].refusalCount)
	}
	n.nodes[1].Membership.ReportLostRecords(record.RangeSet{record.FullRange})
	n.addCellSurplus(1)
	maxReadCount := n.countReads() + quorum.GroupSize
	if n.scheduler.RunFor(2 * time.Minute); n.nodes[0].refusalCount == 0 || n.countReads() > maxReadCount {
		t.Errorf("with 5 provers, refusalCount = %d after %d reads, expected over 0 and at most %d", n.nodes[0].refusalCount, n.countReads(), maxReadCount)
	}
}

func TestPredictedSurveySparesTheSlowMember(t *testing.T) {
	n := startTestNetwork(t, 1, quorum.GroupSize, 1)
	node, table := n.nodes[0], latencyTable{}
	view, now := node.Membership.GetStanding().View, node.Runtime.Now()
	predicted := newSurvey(view, view.Ring.FindGroup(record.Key{}))
	slow := predicted.provers[0]
	table.addSamples(now, []*prover{{member: slow.member, latency: time.Second}})
	if table.predictSurvey(node.Runtime, predicted); slices.ContainsFunc(predicted.provers[1:], func(p *prover) bool { return p.getEstimate() > slow.getEstimate()/2 }) {
		t.Errorf("the estimate of the slow member is %v, expected twice that of every other", slow.getEstimate())
	}
	if table.removeExpired(now.Add(minLatencyLifetime + 2*time.Second)); len(table) != 0 {
		t.Errorf("%d samples outlive their lifetime, expected 0", len(table))
	}
}

func TestAuditWindow(t *testing.T) {
	for _, testCase := range []struct {
		name          string
		isOverloaded  bool
		roundTrip     time.Duration
		expectedCount int
	}{
		{"idle machine", false, 0, maxWindowSize},
		{"overloaded machine", true, 0, minWindowSize},
		{"overloaded machine with a longer round trip", true, 4 * windowInterval, minWindowSize + 4},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			window, now := auditWindow{size: firstWindowSize}, sched.Instant(1)
			for range 2 * maxWindowSize {
				if len(window.running) > 0 {
					window.removeAudit(window.running[0], testCase.isOverloaded)
				}
				for window.hasRoom(now, testCase.roundTrip) {
					window.addAudit(&survey{predictedAt: now})
				}
			}
			if len(window.running) != testCase.expectedCount {
				t.Errorf("%d audits run, expected %d", len(window.running), testCase.expectedCount)
			}
			if !window.hasRoom(now.Add(maxWindowTime), testCase.roundTrip) {
				t.Errorf("audits that have run for %v still fill the window", maxWindowTime)
			}
		})
	}
}

func TestChallengesShareSpacedProbes(t *testing.T) {
	var schedule probeSchedule
	start := sched.Instant(time.Hour)
	for _, step := range []struct{ arrival, expected time.Duration }{
		{0, 0}, {1, probeInterval}, {probeInterval, probeInterval}, {probeInterval + 1, 2 * probeInterval}, {time.Second, time.Second},
	} {
		if actual := schedule.reserveProbe(start.Add(step.arrival)).Sub(start); actual != step.expected {
			t.Errorf("a challenge at %v probes at %v, expected %v", step.arrival, actual, step.expected)
		}
	}
}
