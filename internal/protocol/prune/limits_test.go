package prune

import (
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

func TestKnownBugWaitsCountAsFailedAudits(t *testing.T) {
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
	var symptom error
	if failedCount > challengeCount {
		symptom = fmt.Errorf("%d audits count as failed in a minute with %d challenges", failedCount, challengeCount)
	}
	knownbug.Expect(t, "K133", symptom)
}
