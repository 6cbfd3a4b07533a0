package prune

import (
	"cmp"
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

func TestLateMemberIsLeftOutForAWhile(t *testing.T) {
	n := startNetworkWithRoundTrip(t, 1, quorum.GroupSize+1, 1, time.Millisecond)
	var challenged []*testNode
	var late *testNode
	for _, node := range n.nodes {
		node.intercept = func(request transport.Message) (transport.Message, bool) {
			if wire.Method(request.Kind) == wire.MethodChallenge {
				if challenged, late = append(challenged, node), cmp.Or(late, node); node == late {
					sched.Sleep(node.Runtime, time.Hour)
				}
			}
			return transport.Message{}, false
		}
	}
	n.startPruning()
	for index, expectedCount := range []int{quorum.GroupSize, quorum.Proof, quorum.GroupSize} {
		if challenged = nil; index == 2 {
			n.scheduler.RunFor(lateMemberLifetime)
		}
		n.addCellSurplus(1)
		if n.waitForSurplus(0, 10*time.Second); len(challenged) != expectedCount {
			t.Errorf("audit %d challenged %d members, expected %d", index, len(challenged), expectedCount)
		}
	}
}

func TestAuditWindow(t *testing.T) {
	for _, testCase := range []struct {
		name          string
		entries       []record.Entry
		maxBytes      int
		expectedCount int
	}{
		{"large records", []record.Entry{{Size: 3 * seekBytes}}, 16 * seekBytes, 4},
		{"tiny records count for their memory", make([]record.Entry, seekBytes/minChargedRecordBytes), 16 * seekBytes, 8},
		{"overload", []record.Entry{{Size: 1}}, 0, minWindowCount},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			window, now := auditWindow{lifetime: time.Second, limitBytes: maxChallengeBytes}, sched.Instant(1)
			for window.hasRoom(now, testCase.maxBytes) {
				window.addAudit(&audit{entries: testCase.entries}, now)
			}
			if len(window.running) != testCase.expectedCount {
				t.Errorf("%d audits run, expected %d", len(window.running), testCase.expectedCount)
			}
			if !window.hasRoom(now.Add(window.lifetime), testCase.maxBytes) {
				t.Errorf("audits that have run for %v still fill the window", window.lifetime)
			}
		})
	}
}

func (n *testNetwork) countCalls(method string) (count int64) {
	for _, node := range n.nodes {
		count += node.Client.GetCallCounts()[method]
	}
	return count
}

func TestAuditsOfManyCellsShareRequests(t *testing.T) {
	const recordCount = 20
	for _, linkRoundTrip := range []time.Duration{time.Millisecond, roundTrip} {
		n := startNetworkWithRoundTrip(t, 1, quorum.GroupSize+1, 64, linkRoundTrip)
		n.addCellSurplus(recordCount)
		n.startPruning()
		n.waitForSurplus(0, 10*time.Second)
		// A request has up to 2 of the modeled records.
		if count, limit := n.countCalls("challenge"), int64(quorum.Proof*recordCount*2/3); count > limit {
			t.Errorf("at %v, the audits sent %d requests with challenges, expected at most %d", linkRoundTrip, count, limit)
		}
		if count, limit := n.countCalls("query_prover"), int64(quorum.GroupSize*recordCount/2); count > limit {
			t.Errorf("at %v, the audits sent %d requests with queries, expected at most %d", linkRoundTrip, count, limit)
		}
	}
}

func TestPrunersOfACellShareReads(t *testing.T) {
	const recordCount, prunerCount = 40, 3
	n := startNetworkWithRoundTrip(t, 1, quorum.GroupSize+prunerCount, 64, time.Millisecond)
	n.addSurplus(recordCount, func([]*testNode) []*testNode { return n.nodes })
	n.startPruning()
	n.scheduler.RunFor(10 * time.Second)
	var prunedBytes, provedBytes int64
	for _, node := range n.nodes {
		prunedBytes, provedBytes = prunedBytes+node.prunedBytes.Load(), provedBytes+node.provedBytes.Load()
	}
	const distinctBytes = recordCount * modeledRecordSize
	if limit := int64((quorum.Proof + 1) * distinctBytes); prunedBytes != prunerCount*distinctBytes || provedBytes > limit {
		t.Errorf("%d bytes were pruned and %d proved, expected %d and at most %d", prunedBytes, provedBytes, prunerCount*distinctBytes, limit)
	}
}

func TestContinuousChangesDelayAuditsForHalfOfTheTime(t *testing.T) {
	const maxDuration, interval = 10 * quietTime, quietTime / 2
	var burst changeBurst
	var oldCellDelay, newCellDelay time.Duration
	for start, now := sched.Instant(1), sched.Instant(1); now < start.Add(6*maxDuration); now = now.Add(interval) {
		if burst.addChange(now, quietTime, maxDuration); burst.getDelay(start, now) > 0 {
			oldCellDelay += interval
		}
		if burst.getDelay(now, now) > 0 {
			newCellDelay += interval
		}
	}
	if oldCellDelay != maxDuration || newCellDelay != 3*maxDuration {
		t.Errorf("the first cell waited for %v and new ones for %v, expected %v and %v", oldCellDelay, newCellDelay, maxDuration, 3*maxDuration)
	}
}
