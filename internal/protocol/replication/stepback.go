package replication

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// tryStepBack polls the node's groups and successors, and steps back to joining if voting.MayStepBack allows it.
func (s *maintainer) tryStepBack(view *membership.View) {
	startedAt, self := s.Runtime.Now(), view.Self.Position()
	if !voting.MayStepBack(self, s.pollStepBackCells(view)) || !s.Membership.ReserveStepBack() {
		return
	}
	localState, now := s.Membership.GetLocalState(), s.Runtime.Now()
	if now.Sub(startedAt) >= s.Network.DepartureTimeout() || !localState.HasLease(now) || localState.LeasedAt > startedAt ||
		!localState.Ledger.IsCatchingUp() || !localState.Ring.HasFullGroups(self) {
		return
	}
	if err := s.Membership.ApplyEvent(view.Self, lifecycle.EventStepBack); err != nil {
		s.Logger.Warn("cannot step back to joining", "error", err)
	}
}

// pollStepBackCells asks the members that would hold the node's range without it. It takes at most half a departure timeout.
func (s *maintainer) pollStepBackCells(view *membership.View) (cells []voting.StepBackCell) {
	type cellResult struct {
		summary.Result
		cellIndex   int
		isSuccessor bool
	}
	var ranges []record.Range
	results, requestCount := sched.NewQueue[cellResult](s.Runtime), 0
	deadline, remainingRing := s.Runtime.Now().Add(s.Network.DepartureTimeout()/2), view.Ring.WithoutHolder(view.Self.Position())
	for current := range view.Ring.SplitCells(view.Responsibility) {
		for remaining := range remainingRing.SplitCells(record.RangeSet{current.Range}) {
			cellIndex, query := len(cells), wire.SummaryQuery{Range: remaining.Range, Group: current.Group.ComputeID()}
			cell := voting.StepBackCell{RingIndex: placement.FindRingIndex(query.Range.First, view.Ring.GetRingCount())}
			cells, ranges = append(cells, cell), append(ranges, query.Range)
			for _, member := range view.GetMembers(remaining.Group) {
				requestCount++
				s.summaries.Request(member, query, func(result summary.Result) {
					results.Push(cellResult{result, cellIndex, !current.Group.Contains(member.Position())})
				})
			}
		}
	}
	for range requestCount {
		result, ok := results.Pop(max(deadline.Sub(s.Runtime.Now()), 0))
		if !ok {
			break
		}
		if answer, peer, cell := result.Answer, result.Reply.Peer, &cells[result.cellIndex]; answer != nil && answer.Agrees {
			cell.Bytes = max(cell.Bytes, answer.Parts[0].Bytes)
			cell.Members = append(cell.Members, voting.StepBackMember{
				Position: peer.Position(), IsSuccessor: result.isSuccessor, IsCaughtUp: answer.IsCaughtUp, MayVote: answer.MayVote,
				HasHistory: answer.Report.HasHistory,
			})
		}
	}
	localState := s.Membership.GetLocalState()
	for cellIndex := range cells {
		cell := &cells[cellIndex]
		cell.MayVote = localState.Ledger.GetState(ranges[cellIndex]).MayVote()
		for index := range cell.Members {
			member := localState.GetMember(cell.Members[index].Position)
			cell.Members[index].IsActive = member != nil && member.State == identity.StateActive
		}
	}
	return cells
}
