package repair

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// A cell is stalled once its comparisons have been undecided for two lease durations. Each attempt asks every nearby
// member, so the attempts then back off, until the group or one of the members that the cell waits for changes.

// A cell that awaits only evicted members waits absentBackoffFactor times as long as it has been stalled, up to maxAbsentDelay.
// Neither scales with the hour, because the member table shows each return and revocation.
const (
	absentBackoffFactor = 8
	maxAbsentDelay      = 20 * time.Minute
)

// Before that, and after a failed comparison, a cell that is not complete waits 1/earlyBackoffDivisor of the time since its awaited members
// last changed, up to 1/earlyLeaseDivisor of a lease. Unlike the delay of a retryQueue, that outlasts the changes of other cells.
const (
	earlyBackoffDivisor = 2
	earlyLeaseDivisor   = 8
	// If it awaits only members that do not respond, it waits twice that share from its second attempt on: their first reply ends the wait.
	unresponsiveLeaseDivisor = earlyLeaseDivisor / 2
)

// awaitedMember is the state of a member that kept a comparison undecided.
type awaitedMember struct {
	position placement.Position
	// record is nil if the table lacks the member.
	record       *identity.Member
	isResponsive bool
}

// undecidedCell describes the undecided comparisons of a cell with one group, one lease and the same awaited members.
type undecidedCell struct {
	group                    placement.GroupID
	awaited                  []awaitedMember
	leasedAt, since, retryAt sched.Instant
	isLossAccepted, isFailed bool
}

func (c *undecidedCell) mayAwaitPresentMember() bool {
	return slices.ContainsFunc(c.awaited, func(awaited awaitedMember) bool { return awaited.record == nil || awaited.record.IsPresent() })
}

func (c *undecidedCell) awaitsOnlyUnresponsiveMembers() bool {
	return c.mayAwaitPresentMember() && !slices.ContainsFunc(c.awaited, func(awaited awaitedMember) bool { return awaited.isResponsive })
}

// stallTracker has the cells whose latest comparison was not complete.
type stallTracker struct {
	*Config
	mutex sync.Mutex // protects cells
	cells map[record.Range]undecidedCell
}

func (s *stallTracker) describeAwaited(position placement.Position) awaitedMember {
	awaited := awaitedMember{position: position, record: s.Membership.FindMember(position)}
	if member := awaited.record; member != nil && member.IsPresent() {
		awaited.isResponsive = !s.Client.GetHealth(member).IsStalled
	}
	return awaited
}

// listAwaited returns the members without which verdict is not complete.
func listAwaited(verdict voting.Verdict) []placement.Position {
	positions := slices.Concat(verdict.Silent, verdict.Unreadable)
	for _, tenure := range verdict.Evicted {
		positions = append(positions, tenure.Position)
	}
	return positions
}

// noteVerdict records the result of a comparison of cell, in which the members of missing were asked and are no sources.
func (s *stallTracker) noteVerdict(cell placement.Cell, verdict voting.Verdict, missing []*identity.Member) {
	if verdict.Outcome == voting.OutcomeComplete {
		s.resumeCells(record.RangeSet{cell.Range})
		return
	}
	localState, positions := s.Membership.GetLocalState(), listAwaited(verdict)
	// Without an awaited member, no change would end a long backoff.
	mayStall := verdict.Outcome == voting.OutcomeIncomplete && len(positions) > 0
	isComplete := localState.Ledger.GetState(cell.Range) == voting.StateComplete
	if isComplete && !mayStall {
		return
	} else if len(positions) == 0 {
		for _, member := range missing {
			positions = append(positions, member.Position())
		}
	}
	now, timeout := s.Runtime.Now(), s.Network.DepartureTimeout()
	next := undecidedCell{group: cell.Group.ComputeID(), leasedAt: localState.LeasedAt, since: now, retryAt: now}
	next.isLossAccepted, next.isFailed = localState.GetLostKeys().Covers(cell.Range), verdict.Outcome == voting.OutcomeFailed
	slices.SortFunc(positions, placement.Position.Compare)
	for _, position := range slices.Compact(positions) {
		next.awaited = append(next.awaited, s.describeAwaited(position))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.cells[cell.Range]
	if previous.group == next.group && previous.leasedAt == next.leasedAt && slices.Equal(previous.awaited, next.awaited) {
		next.since = previous.since
	}
	stalledFor := max(now.Sub(next.since)-2*s.Network.LeaseDuration(), 0)
	if mayStall && next.mayAwaitPresentMember() {
		next.retryAt = now.Add(min(stalledFor, checkTimeoutCount*timeout))
	} else if mayStall {
		next.retryAt = now.Add(min(absentBackoffFactor*stalledFor, maxAbsentDelay))
	}
	if isRepeated := next.since < now; !isComplete && isRepeated && next.awaitsOnlyUnresponsiveMembers() {
		next.retryAt = max(next.retryAt, now.Add(s.Network.LeaseDuration()/unresponsiveLeaseDivisor))
	} else if !isComplete {
		next.retryAt = max(next.retryAt, now.Add(min(now.Sub(next.since)/earlyBackoffDivisor, s.Network.LeaseDuration()/earlyLeaseDivisor)))
	}
	expiredAt := now.Add(-checkTimeoutCount*timeout - maxCheckDelay)
	maps.DeleteFunc(s.cells, func(_ record.Range, other undecidedCell) bool { return other.retryAt < expiredAt })
	s.cells[cell.Range] = next
}

// listStalled returns the keys whose comparison can wait, because nothing that kept the last one undecided has changed.
// Unless the local state changes, they stay so until checkAt, which is zero if there are none.
func (s *stallTracker) listStalled(localState *membership.LocalState, now sched.Instant) (stalled record.RangeSet, checkAt sched.Instant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasChanged := func(awaited awaitedMember) bool { return awaited != s.describeAwaited(awaited.position) }
	var cells []record.Range
	// A check of health can send pings, whose order must not depend on that of the map.
	for _, keys := range record.ListSortedRanges(s.cells) {
		last := s.cells[keys]
		if now >= last.retryAt || last.leasedAt != localState.LeasedAt || !last.isFailed && !localState.Ledger.GetState(keys).IsCompared() {
			continue
		}
		_, isSameGroup := localState.MatchGroup(keys, last.group)
		if !isSameGroup || last.isLossAccepted != localState.GetLostKeys().Covers(keys) || slices.ContainsFunc(last.awaited, hasChanged) {
			continue
		}
		cells, checkAt = append(cells, keys), min(cmp.Or(checkAt, last.retryAt), last.retryAt)
		if last.mayAwaitPresentMember() { // No signal tells that it responds again.
			checkAt = min(checkAt, now.Add(max(s.Network.MaxRetryDelay(), 2*minComparisonInterval)))
		}
	}
	return stalled.Add(cells...), checkAt
}

// resumeCells ends the backoff of the cells that overlap keys.
func (s *stallTracker) resumeCells(keys record.RangeSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.cells, func(cell record.Range, _ undecidedCell) bool { return keys.Overlaps(cell) })
}
