package prune

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestWaitsAreNoFailedAudits(t *testing.T) {
	const recordCount = 10
	n := startTestNetwork(t, 1, 8, 1)
	n.addCellSurplus(recordCount)
	pruner := n.nodes[quorum.GroupSize]
	for _, node := range n.nodes[:quorum.GroupSize] {
		node.Membership.ReportLostRecords(record.RangeSet{record.FullRange})
	}
	pruner.Start()
	n.scheduler.RunFor(10 * time.Second)
	challengeCount, failedCount := n.countCalls("challenge"), pruner.failedAuditCount.Load()
	n.scheduler.RunFor(time.Minute)
	challengeCount, failedCount = n.countCalls("challenge")-challengeCount, pruner.failedAuditCount.Load()-failedCount
	if n.countSurplus() != recordCount || n.countCalls("await_prover") == 0 {
		t.Fatalf("%d records remain after %d waits, expected %d records that wait for their provers", n.countSurplus(), n.countCalls("await_prover"), recordCount)
	}
	if waitCount := pruner.auditWaitCount.Load(); failedCount > challengeCount || waitCount == 0 {
		t.Errorf("%d failed audits and %d waits in a minute with %d challenges, expected only waits", failedCount, waitCount, challengeCount)
	}
}
