package repair

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
	"github.com/fenwick-commons/fenwick/internal/rules/repairpolicy"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// pollTimeDivisor gives the part of a lease that a poll may take.
const pollTimeDivisor = 16

// hintTimeout is the time within which a hint follows a write that got no reply.
const hintTimeout = coordinator.RequestTimeout + 5*MaintenanceInterval

// deferredCell is the polling state of one deferred cell. Its task owns missingBytes and deficit while isPolling.
type deferredCell struct {
	cell      placement.Cell
	pollAt    sched.Instant
	isPolling atomic.Bool
	// missingBytes has what each incomplete member lacked at the previous poll.
	missingBytes map[placement.Position]int64
	deficit      voting.Deficit
}

// Deferrals decides which cells wait for a returning member, and polls their holders meanwhile.
type Deferrals struct{ *Config }

// RunDeferralPolls polls the group of each deferred cell when that group changes, and once per lease.
func (s *Deferrals) RunDeferralPolls() {
	changed, cells := s.Membership.Subscribe(), map[record.Range]*deferredCell{}
	silences := newSilenceTracker(s.Network.DepartureTimeout())
	for {
		localState, now := s.Membership.GetLocalState(), s.Runtime.Now()
		silences.removeEnded(now, func(position placement.Position) bool { return localState.GetMember(position) != nil })
		current, timeout := map[record.Range]*deferredCell{}, sched.Forever
		waiting := localState.Ledger.ListDeferredKeys().Subtract(localState.Ledger.ListDueKeys(now))
		if !localState.HasLease(now) {
			waiting = nil
		}
		for cell := range localState.Ring.SplitCells(waiting) {
			deferred := cells[cell.Range]
			if deferred == nil || !slices.Equal(deferred.cell.Group, cell.Group) {
				previous := deferred
				if deferred = (&deferredCell{cell: cell}); previous != nil && !previous.isPolling.Load() {
					deferred.deficit = previous.deficit
				}
			}
			if now >= deferred.pollAt {
				if deferred.pollAt = now.Add(s.Network.LeaseDuration()); !deferred.isPolling.Swap(true) {
					s.Runtime.Go(func() { s.reviewDeferral(deferred, silences) })
				}
			}
			current[cell.Range], timeout = deferred, min(timeout, deferred.pollAt.Sub(now))
		}
		cells = current
		changed.Wait(timeout)
	}
}

// reviewDeferral polls the group of a deferred cell, and acts on the result.
func (s *Deferrals) reviewDeferral(deferred *deferredCell, silences *silenceTracker) {
	defer deferred.isPolling.Store(false)
	cell := deferred.cell
	earlierCount, _ := s.Store.CountRange(cell.Range)
	localState, answers := s.pollHolders(cell)
	silences.addAnswers(s.Runtime.Now(), answers)
	poll := s.buildPoll(localState, cell, answers, silences)
	poll.HasMissedWrite = s.hasMissedWrite(deferred, answers, earlierCount)
	holderCount := deferred.countHolders(localState, answers, poll.CellBytes)
	if _, isSameGroup := s.Membership.GetLocalState().MatchGroup(cell.Range, cell.Group.ComputeID()); !isSameGroup {
		return
	}
	s.EndDeferral(cell.Range, poll.FindRepairReason())
	s.adoptDeadline(cell.Range, answers)
	silent := slices.DeleteFunc(slices.Clone(cell.Group), func(position placement.Position) bool {
		return answers[position] != nil || position == localState.Self.Position()
	})
	switch silences.chooseAction(holderCount, silent) {
	case repairpolicy.ActionWait:
	case repairpolicy.ActionCopyPart:
		s.copyProvisionally(cell, holderCount, silent, silences)
	case repairpolicy.ActionRepair:
		s.EndDeferral(cell.Range, "fewer than 6 members have the cell or are copying it")
	}
}

// copyProvisionally fetches the parts of a deferred cell for as long as the silence of the members at silent justifies that.
// The parts of an earlier call cost one summary each.
func (s *Deferrals) copyProvisionally(cell placement.Cell, holderCount int, silent []placement.Position, silences *silenceTracker) {
	isCopied, part := true, cell
	for index := range repairpolicy.PartCount {
		localState := s.Membership.GetLocalState()
		_, isSameGroup := localState.MatchGroup(cell.Range, cell.Group.ComputeID())
		if !isSameGroup || s.getRemainingDelay(localState, cell.Range) <= 0 || silences.chooseAction(holderCount, silent) != repairpolicy.ActionCopyPart {
			return
		}
		part.Range = record.Range{First: cell.Range.Interpolate(index, repairpolicy.PartCount), Last: cell.Range.Interpolate(index+1, repairpolicy.PartCount)}
		isCopied = s.Comparisons.FetchDeferredPart(part) && isCopied
		answers := s.pollMembers(localState, cell, localState.GetMembers(silent))
		silences.addAnswers(s.Runtime.Now(), answers)
		remaining := slices.DeleteFunc(slices.Clone(silent), func(position placement.Position) bool { return answers[position] != nil })
		holderCount, silent = holderCount+len(silent)-len(remaining), remaining
	}
	if isCopied {
		s.EndDeferral(cell.Range, "the cell was copied while a member was silent")
	}
}

// adoptDeadline shortens the deferral of keys to the least delay that answers pass on.
func (s *Deferrals) adoptDeadline(keys record.Range, answers map[placement.Position]*wire.SummaryAnswer) {
	delay := sched.Forever
	for _, answer := range answers {
		if answer != nil && answer.InheritedDelay > 0 && answer.InheritedDelay <= s.Network.Scale(voting.MaxRepairDelay) {
			delay = min(delay, answer.InheritedDelay)
		}
	}
	if delay == sched.Forever {
		return
	}
	// The parts of a cell can have different deadlines. A difference below the time of a poll is noise, and not worth a write of the ledger.
	ledger, latestAt := s.Membership.GetLocalState().Ledger, s.Runtime.Now().Add(delay+s.Network.LeaseDuration()/pollTimeDivisor)
	if ledger.ListDeferredKeys().Subtract(ledger.ListDueKeys(latestAt)).Overlaps(keys) {
		s.Membership.ShortenDeferral(keys, delay)
	}
}

// getRemainingDelay returns the time until the first deadline at either end of keys. It is not positive unless they are deferred.
func (s *Deferrals) getRemainingDelay(localState *membership.LocalState, keys record.Range) time.Duration {
	if !localState.Ledger.GetState(keys).IsDeferred() {
		return 0
	}
	return min(localState.Ledger.GetDeadline(keys.First), localState.Ledger.GetDeadline(keys.Last)).Sub(s.Runtime.Now())
}

// hasMissedWrite updates deferred.deficit. The node had earlierCount records of the cell before it asked for answers.
func (s *Deferrals) hasMissedWrite(deferred *deferredCell, answers map[placement.Position]*wire.SummaryAnswer, earlierCount int64) bool {
	var counts []int64
	for _, position := range deferred.cell.Group {
		if answer := answers[position]; answer != nil && answer.IsWholeCopy() {
			counts = append(counts, answer.Parts[0].Count)
		}
	}
	ownCount, _ := s.Store.CountRange(deferred.cell.Range)
	return len(counts) >= quorum.Intersecting && deferred.deficit.AddPoll(s.Runtime.Now(), slices.Min(counts)-ownCount, slices.Max(counts)-earlierCount, hintTimeout)
}

// listTouchedCells returns the cells of the node's range that overlap keys.
func listTouchedCells(localState *membership.LocalState, keys record.RangeSet) (cells []record.Range) {
	for cell := range localState.Ring.SplitCells(localState.Responsibility.Intersect(replica.ExpandToRings(keys, localState.Ring.GetRingCount()))) {
		if keys.Overlaps(cell.Range) {
			cells = append(cells, cell.Range)
		}
	}
	return cells
}

// pollHolders returns the totals and reports of the group of cell, of its former holders that are joining, and of the members that will enter it.
func (s *Deferrals) pollHolders(cell placement.Cell) (*membership.LocalState, map[placement.Position]*wire.SummaryAnswer) {
	localState := s.Membership.GetLocalState()
	members := slices.DeleteFunc(localState.GetMembers(cell.Group), func(member *identity.Member) bool { return member == localState.Self })
	for _, named := range localState.Ledger.ListFormerHolders(cell.Range) {
		if member := localState.GetMember(named.Tenure.Position); member != nil && member.State == identity.StateJoining && !slices.Contains(members, member) {
			members = append(members, member)
		}
	}
	for _, member := range localState.GetMembers(listDisplacers(localState, cell)) {
		if !slices.Contains(members, member) {
			members = append(members, member)
		}
	}
	return localState, s.pollMembers(localState, cell, members)
}

// pollMembers returns the totals and reports of members for cell. Those of silent members are nil.
func (s *Deferrals) pollMembers(localState *membership.LocalState, cell placement.Cell, members []*identity.Member) map[placement.Position]*wire.SummaryAnswer {
	results, answers := sched.NewQueue[summary.Result](s.Runtime), map[placement.Position]*wire.SummaryAnswer{}
	query := wire.SummaryQuery{Range: cell.Range, Group: cell.Group.ComputeID(), RemainingDelay: s.getRemainingDelay(localState, cell.Range)}
	for _, member := range members {
		s.Summaries.Request(member, query, results.Push)
	}
	for range members {
		result, _ := results.Pop(sched.Forever)
		answers[result.Reply.Peer.Position()] = result.Answer
	}
	return answers
}

// listDisplacers returns the joining members that will enter the group of cell, if the node will be outside of it then.
func listDisplacers(localState *membership.LocalState, cell placement.Cell) []placement.Position {
	future := localState.GetFutureRing().FindGroup(cell.Range.First)
	if future.Contains(localState.Self.Position()) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(future), cell.Group.Contains)
}

// listAdvancingDisplacers is listDisplacers, but returns none if any of them may never take the cell over:
// it is blocked, or it is silent and isLost holds for it.
func listAdvancingDisplacers(localState *membership.LocalState, cell placement.Cell, answers map[placement.Position]*wire.SummaryAnswer,
	isLost func(placement.Position) bool,
) []placement.Position {
	displacers := listDisplacers(localState, cell)
	if slices.ContainsFunc(displacers, func(position placement.Position) bool {
		answer := answers[position]
		return answer == nil && isLost(position) || answer != nil && answer.IsJoinBlocked
	}) {
		return nil
	}
	return displacers
}

// countHolders returns the other members that have the cell, which has cellBytes, or are copying it. It replaces d.missingBytes.
// A complete member counts in any view, because it may not have heard of the eviction yet.
func (d *deferredCell) countHolders(localState *membership.LocalState, answers map[placement.Position]*wire.SummaryAnswer, cellBytes int64) (count int) {
	ownPositions, missingBytes := localState.Self.Certificate.GetRingPositions(), map[placement.Position]int64{}
	// Two members can have deferred different parts of the cell. Both must compare their distances to the same key.
	lastKey := localState.Ring.FindCell(record.Range{First: d.cell.Range.First, Last: record.FullRange.Last}).Range.Last
	for _, member := range localState.GetMembers(d.cell.Group) {
		position := member.Position()
		answer := answers[position]
		if answer == nil {
			continue
		}
		if !answer.IsWholeCopy() {
			missingBytes[position] = cellBytes - answer.Parts[0].Bytes
			previousBytes, wasIncomplete := d.missingBytes[position]
			isStalled := answer.LacksSpace || wasIncomplete && missingBytes[position] >= previousBytes
			// Of two members that defer, the nearer one copies, unless the other has a spare copy and so is about to end its deferral.
			isWaiting := answer.IsDeferred && !voting.IsCopyCheap(answer.Parts[0].Bytes, cellBytes)
			if isStalled || isWaiting && ownPositions.IsNearer(lastKey, member.Certificate.GetRingPositions()) {
				continue
			}
		}
		count++
	}
	d.missingBytes = missingBytes
	return count
}

// buildPoll returns all but HasMissedWrite. A silent newcomer stays due until its eviction is overdue.
func (s *Deferrals) buildPoll(localState *membership.LocalState, cell placement.Cell, answers map[placement.Position]*wire.SummaryAnswer, silences *silenceTracker) (poll voting.Poll) {
	_, poll.OwnBytes = s.Store.CountRange(cell.Range)
	for _, position := range cell.Group {
		if answer := answers[position]; answer != nil {
			poll.CellBytes = max(poll.CellBytes, answer.Parts[0].Bytes)
		}
	}
	formerHolders := localState.Ledger.ListFormerHolders(cell.Range)
	displacers := listAdvancingDisplacers(localState, cell, answers, silences.isEvictionOverdue)
	poll.IsNewcomerDue = slices.ContainsFunc(displacers, func(position placement.Position) bool { return formerHolders.FindHolder(position) == nil })
	for _, named := range formerHolders {
		switch answer, isAsked := answers[named.Tenure.Position]; {
		case cell.Group.Contains(named.Tenure.Position):
		case answer != nil:
			poll.ReturnerBytes = max(poll.ReturnerBytes, answer.Parts[0].Bytes)
		case isAsked || s.Membership.FindPresence(named.Tenure, cell.Range) == voting.PresenceEvicted:
			poll.IsHolderAway = true
		}
	}
	return poll
}

// TryDeferCell reports whether this joining node may take cell over without copying it, and if so has it deferred from then on.
// The 6 members that stay must be whole copies, and either the displaced member has deferred the cell, or a newcomer will displace this node in turn.
// The member whose eviction caused the deferral does not inherit it.
func (s *Deferrals) TryDeferCell(cell placement.Cell, cellBytes int64) bool {
	localState, answers, answer := s.pollDisplaced(cell, cellBytes)
	if answer == nil {
		return false
	}
	self := localState.Self.Position()
	isReturner := answer.Report.FormerHolders.FindHolder(self) != nil
	isCopyNeeded := !answer.IsDeferred && len(listAdvancingDisplacers(localState, cell, answers, func(placement.Position) bool { return true })) == 0
	if isReturner || isCopyNeeded {
		return false
	}
	s.Membership.DeferOnEntry(cell.Range, s.Runtime.Now().Add(min(answer.RepairDelay, s.Network.Scale(voting.MaxRepairDelay))), answer.Report.FormerHolders)
	return true
}

// pollDisplaced returns all answers, and that of the member that this joining node would displace from cell.
// That is nil unless the 6 members that stay are whole copies, and the seventh copy may wait.
func (s *Deferrals) pollDisplaced(cell placement.Cell, cellBytes int64) (*membership.LocalState, map[placement.Position]*wire.SummaryAnswer, *wire.SummaryAnswer) {
	// A node has about 7 cells on each ring. The estimate spares a small archive the poll.
	if s.Network.Scale(voting.ComputeRepairDelay(cellBytes, s.Network.GetRepairDelayBytes()))*time.Duration(quorum.GroupSize*s.Network.GetRingCount()) <= s.Network.LeaseDuration() {
		return nil, nil, nil
	}
	localState, answers := s.pollHolders(cell)
	members := localState.GetMembers(cell.Group)
	if len(members) < quorum.GroupSize {
		return nil, nil, nil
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
		return nil, nil, nil
	}
	return localState, answers, answer
}

// EndDeferral starts the copy of the deferred cells that keys touches, unless reason is empty.
func (s *Deferrals) EndDeferral(keys record.Range, reason string) {
	localState := s.Membership.GetLocalState()
	if reason == "" || !localState.Ledger.GetState(keys).IsDeferred() {
		return
	}
	for _, cell := range listTouchedCells(localState, record.RangeSet{keys}.Subtract(localState.Ledger.ListDueKeys(s.Runtime.Now()))) {
		s.Logger.Info("repairing a deferred cell", "first_key", cell.First, "reason", reason)
		s.Membership.EndDeferral(cell)
	}
}

// EndSuspension starts the copy of the cell of keys if it is suspended, after the node has refused a vote there.
func (s *Deferrals) EndSuspension(keys record.Range, reason string) {
	if s.Membership.GetLocalState().Ledger.GetState(keys) == voting.StateSuspended {
		s.EndDeferral(keys, reason)
	}
}

// MayDisplaceHolder reports whether cell can do without the copies of the member that this joining node displaces.
func (s *Deferrals) MayDisplaceHolder(cell placement.Cell, cellBytes int64) bool {
	_, _, answer := s.pollDisplaced(cell, cellBytes)
	return answer != nil
}
