package prune

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestStatusListsEveryBlockedCell(t *testing.T) {
	const recordCount = 1000
	n := startTestNetwork(t, 1, 12, 64)
	pruner := n.nodes[0]
	n.addSurplus(recordCount, func(nearest []*testNode) []*testNode {
		if nearest[quorum.GroupSize] != pruner {
			return nil
		}
		return nearest[quorum.GroupSize:]
	})
	for _, node := range n.nodes[1:] {
		node.Membership.ReportLostRecords(record.RangeSet{record.FullRange})
	}
	pruner.Start()
	n.scheduler.RunFor(10 * time.Second)
	var status api.Status
	pruner.AddStatus(&status)
	var blockedCount int64
	for _, cell := range status.BlockedCells {
		blockedCount += cell.RecordCount
	}
	if len(status.BlockedCells) <= 64 || blockedCount != recordCount {
		t.Errorf("%d cells with %d records are blocked, expected more than 64 with %d", len(status.BlockedCells), blockedCount, recordCount)
	}
}
