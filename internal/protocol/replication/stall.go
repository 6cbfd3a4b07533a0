package replication

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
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
	isLossAccepted           bool
}

// stallTable has the cells whose latest comparison was undecided. The zero value has none.
type stallTable struct {
	mutex sync.Mutex // protects cells
	cells map[record.Range]undecidedCell
}

func (t *stallTable) getCell(keys record.Range) undecidedCell {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.cells[keys]
}

// setCell also forgets the cells that were due before expiredAt.
func (t *stallTable) setCell(keys record.Range, cell undecidedCell, expiredAt sched.Instant) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.cells == nil {
		t.cells = map[record.Range]undecidedCell{}
	}
	maps.DeleteFunc(t.cells, func(_ record.Range, other undecidedCell) bool { return other.retryAt < expiredAt })
	t.cells[keys] = cell
}

func (s *Service) describeAwaited(position placement.Position) awaitedMember {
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

// noteUndecided records that a comparison of cell waits for the members at positions.
func (s *Service) noteUndecided(cell placement.Cell, positions []placement.Position) {
	if len(positions) == 0 { // No change would end the backoff.
		return
	}
	now, timeout := s.Runtime.Now(), s.Network.DepartureTimeout()
	next := undecidedCell{group: cell.Group.ComputeID(), leasedAt: s.Membership.GetStanding().LeasedAt, since: now}
	next.isLossAccepted = s.Membership.GetStanding().GetLostKeys().Covers(cell.Range)
	slices.SortFunc(positions, placement.Position.Compare)
	for _, position := range slices.Compact(positions) {
		next.awaited = append(next.awaited, s.describeAwaited(position))
	}
	previous := s.stalls.getCell(cell.Range)
	if previous.group == next.group && previous.leasedAt == next.leasedAt && slices.Equal(previous.awaited, next.awaited) {
		next.since = previous.since
	}
	stalledFor := max(now.Sub(next.since)-2*s.Network.LeaseDuration(), 0)
	next.retryAt = now.Add(min(stalledFor, checkTimeoutCount*timeout))
	if !slices.ContainsFunc(next.awaited, func(awaited awaitedMember) bool { return awaited.record == nil || awaited.record.IsPresent() }) {
		next.retryAt = now.Add(min(absentBackoffFactor*stalledFor, maxAbsentDelay))
	}
	s.stalls.setCell(cell.Range, next, now.Add(-checkTimeoutCount*timeout-maxCheckDelay))
}

// isStalled reports whether a comparison of cell can wait, because nothing that kept the last one undecided has changed.
func (s *Service) isStalled(cell placement.Cell) bool {
	last, standing := s.stalls.getCell(cell.Range), s.Membership.GetStanding()
	hasChanged := func(awaited awaitedMember) bool { return awaited != s.describeAwaited(awaited.position) }
	return s.Runtime.Now() < last.retryAt && standing.Ledger.GetState(cell.Range) == voting.StateIncomplete &&
		last.isLossAccepted == standing.GetLostKeys().Covers(cell.Range) &&
		last.leasedAt == standing.LeasedAt && last.group == cell.Group.ComputeID() && !slices.ContainsFunc(last.awaited, hasChanged)
}

// resumeCells ends the backoff of the cells that overlap keys.
func (t *stallTable) resumeCells(keys record.RangeSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.cells, func(cell record.Range, _ undecidedCell) bool { return keys.Overlaps(cell) })
}
