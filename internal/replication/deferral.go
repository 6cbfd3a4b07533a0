package replication

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/membership"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/voting"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// pollConfirmationDivisor gives the part of a lease after which a poll with a silent member is repeated, so that a short stall starts no copy.
const pollConfirmationDivisor = 16

// deferredCell is the polling state of one deferred cell. Its task owns missingBytes while isPolling.
type deferredCell struct {
	cell      placement.Cell
	pollAt    sched.Instant
	isPolling atomic.Bool
	// missingBytes has what each incomplete member lacked at the previous poll.
	missingBytes map[placement.Position]int64
}

// runDeferralPolls polls the group of each deferred cell when that group changes, and once per lease.
func (s *Service) runDeferralPolls() {
	changed, cells := s.Membership.Subscribe(), map[record.Range]*deferredCell{}
	for {
		standing, now := s.Membership.GetStanding(), s.Runtime.Now()
		current, timeout := map[record.Range]*deferredCell{}, sched.Forever
		waiting := standing.Ledger.ListDeferredKeys().Subtract(standing.Ledger.ListDueKeys(now))
		if !standing.HasLease(now) {
			waiting = nil
		}
		for cell := range standing.Ring.SplitCells(waiting) {
			deferred := cells[cell.Range]
			if deferred == nil || !slices.Equal(deferred.cell.Group, cell.Group) {
				deferred = &deferredCell{cell: cell}
			}
			if now >= deferred.pollAt {
				if deferred.pollAt = now.Add(s.Network.LeaseDuration()); !deferred.isPolling.Swap(true) {
					s.Runtime.Go(func() { s.reviewDeferral(deferred) })
				}
			}
			current[cell.Range], timeout = deferred, min(timeout, deferred.pollAt.Sub(now))
		}
		cells = current
		changed.Wait(timeout)
	}
}

// reviewDeferral ends the deferral of a cell if a poll gives a reason.
func (s *Service) reviewDeferral(deferred *deferredCell) {
	defer deferred.isPolling.Store(false)
	standing, answers := s.pollHolders(deferred.cell)
	if slices.ContainsFunc(deferred.cell.Group, func(position placement.Position) bool {
		return answers[position] == nil && position != standing.Self.Position()
	}) {
		sched.Sleep(s.Runtime, s.Network.LeaseDuration()/pollConfirmationDivisor)
		standing, answers = s.pollHolders(deferred.cell)
	}
	poll := s.buildPoll(standing, deferred, answers)
	if _, isSameGroup := s.Membership.GetStanding().MatchGroup(deferred.cell.Range, deferred.cell.Group.ComputeID()); isSameGroup {
		s.endDeferral(deferred.cell.Range, poll.FindRepairReason())
	}
}

// endDeferral starts the copy of the deferred cells that keys touches, unless reason is empty.
func (s *Service) endDeferral(keys record.Range, reason string) {
	standing := s.Membership.GetStanding()
	if reason == "" || !standing.Ledger.GetState(keys).IsDeferred() {
		return
	}
	for _, cell := range listTouchedCells(standing, record.RangeSet{keys}.Subtract(standing.Ledger.ListDueKeys(s.Runtime.Now()))) {
		s.Logger.Info("repairing a deferred cell", "first_key", cell.First, "reason", reason)
		s.Membership.EndDeferral(cell)
	}
}

// listTouchedCells returns the cells of the node's range that overlap keys.
func listTouchedCells(standing *membership.Standing, keys record.RangeSet) (cells []record.Range) {
	for cell := range standing.Ring.SplitCells(standing.Responsibility.Intersect(expandToRings(keys, standing.Ring.GetRingCount()))) {
		if keys.Overlaps(cell.Range) {
			cells = append(cells, cell.Range)
		}
	}
	return cells
}

// NoteRefusedChallenge starts the copy of a suspended cell in keys, because a pruner may need this node's proof.
func (s *Service) NoteRefusedChallenge(keys record.Range) {
	s.endSuspension(keys, "a member needs a proof")
}

// endSuspension starts the copy of the cell of keys if it is suspended, after the node has refused a vote there.
func (s *Service) endSuspension(keys record.Range, reason string) {
	if s.Membership.GetStanding().Ledger.GetState(keys) == voting.StateSuspended {
		s.endDeferral(keys, reason)
	}
}

// pollHolders returns the totals and reports of the group of cell, and of its former holders that are joining.
func (s *Service) pollHolders(cell placement.Cell) (*membership.Standing, map[placement.Position]*wire.SummaryAnswer) {
	standing := s.Membership.GetStanding()
	members := slices.DeleteFunc(standing.GetMembers(cell.Group), func(member *identity.Member) bool { return member == standing.Self })
	for _, named := range standing.Ledger.ListFormerHolders(cell.Range) {
		if member := standing.GetMember(named.Tenure.Position); member != nil && member.State == identity.StateJoining && !slices.Contains(members, member) {
			members = append(members, member)
		}
	}
	results, answers := sched.NewQueue[summaryResult](s.Runtime), map[placement.Position]*wire.SummaryAnswer{}
	for _, member := range members {
		s.summaries.request(member, wire.SummaryQuery{Range: cell.Range, Group: cell.Group.ComputeID()}, results.Push)
	}
	for range members {
		result, _ := results.Pop(sched.Forever)
		answers[result.reply.Peer.Position()] = result.answer
	}
	return standing, answers
}

// buildPoll also replaces deferred.missingBytes. A complete member counts in any view, because it may not have heard of the eviction yet.
func (s *Service) buildPoll(standing *membership.Standing, deferred *deferredCell, answers map[placement.Position]*wire.SummaryAnswer) (poll voting.Poll) {
	cell, ownPositions, missingBytes := deferred.cell, standing.Self.Certificate.GetRingPositions(), map[placement.Position]int64{}
	members := slices.DeleteFunc(standing.GetMembers(cell.Group), func(member *identity.Member) bool { return answers[member.Position()] == nil })
	_, poll.OwnBytes = s.Store.CountRange(cell.Range)
	for _, member := range members {
		poll.CellBytes = max(poll.CellBytes, answers[member.Position()].Parts[0].Bytes)
	}
	for _, member := range members {
		position, holding := member.Position(), voting.HoldingComplete
		if answer := answers[position]; !answer.IsWholeCopy() {
			missingBytes[position], holding = poll.CellBytes-answer.Parts[0].Bytes, voting.HoldingCopying
			previousBytes, wasIncomplete := deferred.missingBytes[position]
			isStalled := answer.LacksSpace || wasIncomplete && missingBytes[position] >= previousBytes
			if isStalled || answer.IsDeferred && ownPositions.IsNearer(cell.Range.First, member.Certificate.GetRingPositions()) {
				holding = voting.HoldingNone
			}
		}
		poll.Holdings = append(poll.Holdings, holding)
	}
	deferred.missingBytes = missingBytes
	future := standing.GetFutureRing().FindGroup(cell.Range.First)
	poll.IsNewcomerDue = !future.Contains(standing.Self.Position()) && slices.ContainsFunc(future, func(position placement.Position) bool {
		_, isAsked := answers[position]
		return !isAsked
	})
	for _, named := range standing.Ledger.ListFormerHolders(cell.Range) {
		switch answer, isAsked := answers[named.Tenure.Position]; {
		case cell.Group.Contains(named.Tenure.Position):
		case answer != nil:
			poll.ReturnerBytes = max(poll.ReturnerBytes, answer.Parts[0].Bytes)
		case isAsked || s.Membership.FindPresence(named.Tenure, cell.Range, false) == voting.PresenceEvicted:
			poll.IsHolderAway = true
		}
	}
	return poll
}

// tryDeferCell reports whether this joining node may take cell over without copying it, and if so has it deferred from then on.
// The 6 members that stay must be whole copies, and either the displaced member has deferred the cell, or a newcomer will displace this node in turn.
// The member whose eviction caused the deferral does not inherit it.
func (s *Service) tryDeferCell(cell placement.Cell, cellBytes int64) bool {
	standing, answer := s.pollDisplaced(cell, cellBytes)
	if answer == nil {
		return false
	}
	self := standing.Self.Position()
	isReturner := answer.Report.FormerHolders.FindHolder(self) != nil
	isCopyNeeded := !answer.IsDeferred && standing.GetFutureRing().FindGroup(cell.Range.First).Contains(self)
	if isReturner || isCopyNeeded {
		return false
	}
	s.Membership.DeferOnEntry(cell.Range, s.Runtime.Now().Add(min(answer.RepairDelay, s.Network.Scale(voting.MaxRepairDelay))), answer.Report.FormerHolders)
	return true
}

// pollDisplaced returns the answer of the member that this joining node would displace from cell.
// That is nil unless the 6 members that stay are whole copies, and the seventh copy may wait.
func (s *Service) pollDisplaced(cell placement.Cell, cellBytes int64) (*membership.Standing, *wire.SummaryAnswer) {
	// A node has about 7 cells on each ring. The estimate spares a small archive the poll.
	if s.Network.Scale(voting.ComputeRepairDelay(cellBytes, s.Network.GetRepairDelayBytes()))*time.Duration(quorum.GroupSize*s.Network.GetRingCount()) <= s.Network.LeaseDuration() {
		return nil, nil
	}
	standing, answers := s.pollHolders(cell)
	members := standing.GetMembers(cell.Group)
	if len(members) < quorum.GroupSize {
		return nil, nil
	}
	displaced := members[0]
	for _, member := range members {
		if displaced.Certificate.GetRingPositions().IsNearer(cell.Range.First, member.Certificate.GetRingPositions()) {
			displaced = member
		}
	}
	answer := answers[displaced.Position()]
	if answer == nil || answer.RepairDelay <= 0 || slices.ContainsFunc(members, func(member *identity.Member) bool {
		other := answers[member.Position()]
		return member != displaced && (other == nil || !other.IsWholeCopy())
	}) {
		return nil, nil
	}
	return standing, answer
}

// fetchMissedWrites fetches the records of a hinted part of a deferred cell, which stays deferred. It returns true on success.
func (s *Service) fetchMissedWrites(part placement.Cell) bool {
	c := s.newCellSync(part, transport.ClassRepair)
	return c != nil && c.askMembers(c.standing.GetMembers(part.Group)).Outcome != voting.OutcomeFailed && !c.fetcher.isStopped()
}
