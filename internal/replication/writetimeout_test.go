package replication

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

func TestReportedCopyCountsAfterItsRequestTimesOut(t *testing.T) {
	positions := placement.SpreadPositions(quorum.GroupSize + 1)
	self, group := positions[0], placement.Group(positions[1:])
	for status, isExpected := range map[wire.Status]bool{0: true, wire.StatusNoReply: true, wire.StatusDiskFailed: false} {
		current := attempt{group: group, statuses: [quorum.GroupSize]wire.Status{status, wire.StatusOK, wire.StatusOK, wire.StatusOK, wire.StatusOK}}
		if current.hasQuorumWithCopy(self) {
			t.Errorf("hasQuorumWithCopy is true for status %v without an interim reply", status)
		}
		if current.slowMembers = group[:1]; current.hasQuorumWithCopy(self) != isExpected {
			t.Errorf("hasQuorumWithCopy is %t for status %v after an interim reply", !isExpected, status)
		}
	}
}
