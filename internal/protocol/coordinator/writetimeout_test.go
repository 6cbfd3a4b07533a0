package coordinator

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

func TestReportedCopyCountsAfterItsRequestTimesOut(t *testing.T) {
	positions := placement.SpreadPositions(quorum.GroupSize + 1)
	self, group := positions[0], placement.Group(positions[1:])
	for status, isExpected := range map[wire.Status]bool{0: true, wire.StatusNoReply: true, wire.StatusDiskFailed: false} {
		current := attempt{group: group, statuses: [quorum.GroupSize]wire.Status{status, wire.StatusOK, wire.StatusOK, wire.StatusOK, wire.StatusOK}}
		if current.hasResponsiveQuorum(current.listStoringMembers(self)) {
			t.Errorf("hasResponsiveQuorum is true for status %v without an interim reply", status)
		}
		if current.slowMembers = group[:1]; current.hasResponsiveQuorum(current.listStoringMembers(self)) != isExpected {
			t.Errorf("hasResponsiveQuorum is %t for status %v after an interim reply", !isExpected, status)
		}
	}
}

func TestMemberWithAFullQueueIsResponsive(t *testing.T) {
	for status, isExpected := range map[wire.Status]bool{wire.StatusBusy: true, wire.StatusNoReply: false} {
		current := attempt{statuses: [quorum.GroupSize]wire.Status{status, wire.StatusOK, wire.StatusOK, wire.StatusOK, wire.StatusOK}}
		if current.hasResponsiveQuorum(nil) != isExpected {
			t.Errorf("hasResponsiveQuorum is %t for status %v and 4 receipts", !isExpected, status)
		}
	}
}
