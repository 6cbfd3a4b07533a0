package health

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestBlockedSurplusHasNoRate(t *testing.T) {
	for blockedCount, hasRate := range map[int64]bool{9: true, 10: false} {
		status := api.Status{SurplusCount: 10, BlockedCells: []api.BlockedCell{{RecordCount: 1}, {RecordCount: blockedCount - 1}}}
		var meter Meter
		var progress api.Progress
		for second := range 43 { // A step every 20 s, and then a pause of 2 s.
			work := Work{Activity: api.ActivityReclaim, DoneBytes: int64(second / 20 * 100), RemainingBytes: 1e9, IsBlocked: IsAllSurplusBlocked(&status)}
			progress = meter.Update(sched.Instant(1).Add(time.Duration(second)*time.Second), work)[0]
		}
		if (progress.BytesPerSecond > 0) != hasRate || (progress.SecondsLeft > 0) != hasRate {
			t.Errorf("%d of 10 records are blocked: progress is %+v, expected a rate = %t", blockedCount, progress, hasRate)
		}
	}
}

func TestOrdinaryJoinDoesNotBlockPruning(t *testing.T) {
	catchingUp, silent := wire.StatusNotVoting.String(), wire.StatusNoReply.String()
	for _, testCase := range []struct {
		reasons   []string
		isBlocked bool
	}{
		{[]string{catchingUp, wire.StatusViewMismatch.String(), api.ReasonIncomplete}, false},
		{[]string{catchingUp, silent}, false},
		{[]string{catchingUp, silent, wire.StatusFull.String()}, true},
		{[]string{silent}, false},
		{[]string{silent, silent}, true},
		{nil, true},
	} {
		var cell api.BlockedCell
		for _, reason := range testCase.reasons {
			cell.Members = append(cell.Members, api.BlockingMember{Reason: reason})
		}
		cell.IsWaiting = HasTransientCause(cell)
		status := api.Status{State: identity.StateActive, Voting: true, BlockedCells: []api.BlockedCell{cell}}
		if _, problems := Evaluate(Observation{HasLease: true, Status: status}); (len(problems) > 0) != testCase.isBlocked {
			t.Errorf("reasons %q give the problems %+v, expected blocked = %t", testCase.reasons, problems, testCase.isBlocked)
		}
	}
}

func TestUnattributedCellsReportTheirMainReasonWithoutPaths(t *testing.T) {
	attributed := api.BlockedCell{Reason: "too few proofs", Members: make([]api.BlockingMember, 2)}
	cells := []api.BlockedCell{
		attributed, attributed, attributed, {Reason: "local copies are damaged"},
		{Reason: "cannot write the prune log: open /home/a/1.log"}, {Reason: "cannot write the prune log: open /home/a/2.log"},
	}
	if count, reason := SummarizeUnattributedCells(cells); count != 3 || reason != "cannot write the prune log" {
		t.Errorf("SummarizeUnattributedCells = %d, %q, expected 3 and the prune log without its path", count, reason)
	}
}
