package prune

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/membership"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	maxAuditCount = 12
	// maxAuditsPerCell overlaps one batch's proofs with another's log writes. A cell that is failing gets one,
	// so that members that never finish a proof cannot take the capacity of the other cells.
	maxAuditsPerCell = 4
	firstBackoff     = 20 * time.Millisecond
	// idleScanInterval finds surplus that arrived without a change of view. That is a write that raced with the last change,
	// so the interval doubles with each empty scan, up to maxIdleScanInterval or half the departure timeout.
	idleScanInterval    = time.Second
	maxIdleScanInterval = 30 * time.Second
	// stalledScanInterval applies while a cell waits for stalled members, which costs pings but no reads.
	stalledScanInterval = 100 * time.Millisecond
	// settleDelay postpones the audits of a cell that a joining member is about to take over, which would void their proofs.
	settleDelay    = 10 * time.Second
	minSettleDelay = 2 * time.Second
	// fetchingPassCount is the number of failed passes for which a prover that is fetching gets no push.
	fetchingPassCount = 8
)

// cellState is the scheduler's progress in one cell with surplus. A pass takes each record of the cell once.
type cellState struct {
	cell placement.Cell
	// remainder is the keys that the current pass has not taken yet; it is empty at the end of a pass.
	remainder    record.RangeSet
	runningCount int
	// halvingCount is the number of times that the batch limits are halved.
	halvingCount int
	// failureCount is the number of backoffs since the last progress.
	failureCount                     int
	hasPassFailed, hasPassProgressed bool
	retryAt                          sched.Instant
	reason                           string
	blockers                         []api.BlockingMember
}

// scheduler starts audits round-robin across the cells with surplus. One task owns it.
type scheduler struct {
	service *Service
	signal  sched.Signal
	results *sched.Queue[auditResult]

	cells        []*cellState // ascending by range
	nextIndex    int
	runningCount int
	// hasDeleted reports a deletion since the node last had no surplus.
	hasDeleted bool
}

func (s *scheduler) run() {
	s.nextIndex = sched.DrawInt(s.service.Runtime, math.MaxInt32)
	for emptyScanInterval := idleScanInterval; ; {
		for result, ok := s.results.Pop(0); ok; result, ok = s.results.Pop(0) {
			s.finishAudit(result)
		}
		timeout := stalledScanInterval
		if !s.isHeld() {
			view := s.service.Membership.GetStanding().View
			s.findCells(view)
			timeout = s.startAudits(view)
			s.reportBlockedCells()
			if len(s.cells) == 0 {
				timeout = emptyScanInterval
			}
			if s.hasDeleted && len(s.cells)+s.runningCount == 0 {
				s.hasDeleted = false
				s.service.Store.EndRemovals()
			}
		}
		emptyScanInterval = min(2*emptyScanInterval, maxIdleScanInterval, s.service.Network.DepartureTimeout()/2)
		if s.signal.Wait(timeout) {
			emptyScanInterval = idleScanInterval
		}
	}
}

func (s *scheduler) isHeld() bool {
	if s.service.Options.HoldFile == "" {
		return false
	}
	names, _ := s.service.FS.List(".") // An unreadable directory does not hold pruning.
	return slices.Contains(names, s.service.Options.HoldFile)
}

// findCells lists the cells that have stored records outside the retained range, and keeps the state of known ones.
func (s *scheduler) findCells(view *membership.View) {
	known := s.cells
	s.cells = nil
	for _, remainder := range view.Retained.Complement() {
		for ok := true; ok; {
			first := s.service.Store.AppendEntries(nil, remainder, 1)
			if len(first) == 0 {
				break
			}
			cell := view.Ring.FindCell(record.Range{First: first[0].Key, Last: remainder.Last})
			future := view.GetFutureRing().FindCell(cell.Range)
			cell.Range = future.Range
			for len(known) > 0 && known[0].cell.Range.Last.Compare(cell.Range.First) < 0 {
				known = known[1:]
			}
			if len(known) > 0 && known[0].cell.Range.Last == cell.Range.Last && slices.Equal(known[0].cell.Group, cell.Group) {
				known[0].cell, known[0].remainder = cell, known[0].remainder.Intersect(record.RangeSet{cell.Range})
				s.cells = append(s.cells, known[0])
			} else {
				s.cells = append(s.cells, s.newCellState(cell, !slices.Equal(future.Group, cell.Group)))
			}
			remainder, ok = remainder.After(cell.Range.Last)
		}
	}
}

// newCellState starts the first pass of a large cell at a random key, so that frequent restarts still reach every record.
func (s *scheduler) newCellState(cell placement.Cell, isAboutToChange bool) *cellState {
	state := &cellState{cell: cell, remainder: record.RangeSet{cell.Range}}
	if isAboutToChange {
		state.retryAt = s.service.Runtime.Now().Add(max(s.service.Network.Scale(settleDelay), minSettleDelay))
	}
	options := s.service.Options
	if count, bytes := s.service.Store.CountRange(cell.Range); !options.FixedOrder &&
		(count > int64(maxAuditsPerCell*options.BatchCount) || bytes > int64(maxAuditsPerCell*options.BatchBytes)) {
		state.remainder[0].First = cell.Range.Interpolate(sched.DrawInt(s.service.Runtime, math.MaxInt32), math.MaxInt32)
		state.hasPassProgressed = true
	}
	return state
}

// startAudits returns the time after which a cell may be ready again.
func (s *scheduler) startAudits(view *membership.View) time.Duration {
	options, limit, timeout := s.service.Options, maxAuditCount, idleScanInterval
	if options.SerialAudits {
		limit = 1
	}
	candidates := s.cells
	if options.FixedOrder {
		candidates = candidates[:min(len(candidates), 1)]
	}
	for skippedCount := 0; skippedCount < len(candidates) && s.runningCount < limit; s.nextIndex++ {
		if delay := s.startAudit(view, candidates[s.nextIndex%len(candidates)]); delay > 0 {
			skippedCount, timeout = skippedCount+1, min(timeout, delay)
		} else {
			skippedCount = 0
		}
	}
	return timeout
}

// startAudit starts the next batch of state and returns zero, or returns how long to wait.
func (s *scheduler) startAudit(view *membership.View, state *cellState) time.Duration {
	service := s.service
	if state.runningCount >= maxAuditsPerCell || state.runningCount > 0 && (state.failureCount > 0 || len(state.remainder) == 0) {
		return idleScanInterval
	}
	if len(state.remainder) == 0 {
		s.startPass(state)
	}
	if delay := state.retryAt.Sub(service.Runtime.Now()); delay > 0 {
		return delay
	}
	if !s.checkGroup(view, state) {
		return stalledScanInterval
	}
	entries := service.Store.AppendEntries(nil, state.remainder[0], max(service.Options.BatchCount>>state.halvingCount, 1))
	if len(entries) == 0 {
		state.remainder = nil
		return time.Millisecond
	}
	last := entries[len(entries)-1].Key
	entries = slices.DeleteFunc(entries, func(entry record.Entry) bool { return entry.Damaged })
	keys, byteCount := record.TakeBatch(entries, service.Options.BatchBytes>>state.halvingCount)
	if len(keys) < len(entries) {
		last = keys[len(keys)-1]
	}
	current := audit{view: view, group: state.cell.Group, entries: entries[:len(keys)], byteCount: byteCount, mayPushToFetching: state.failureCount >= fetchingPassCount}
	if len(keys) == 0 {
		state.hasPassFailed, state.reason, state.blockers = true, "local copies are damaged, and no good copy has been found", nil
	} else if current.guarded = service.Guard.register(keys); current.guarded == nil {
		return idleScanInterval // An audit from before a change of view covers these keys. Its result wakes the scheduler.
	}
	state.remainder = state.remainder.Subtract(record.RangeSet{{Last: last}})
	if len(keys) == 0 {
		return time.Millisecond
	}
	state.runningCount, s.runningCount = state.runningCount+1, s.runningCount+1
	service.Runtime.Go(func() {
		result := service.runAudit(current)
		service.Guard.unregister(current.guarded)
		result.cell = state
		s.results.Push(result)
		s.signal.Notify()
	})
	return 0
}

// startPass backs off first if the last pass failed without any progress.
func (s *scheduler) startPass(state *cellState) {
	if state.hasPassFailed && !state.hasPassProgressed {
		s.backOff(state)
	}
	state.remainder, state.hasPassFailed, state.hasPassProgressed = record.RangeSet{state.cell.Range}, false, false
}

func (s *scheduler) backOff(state *cellState) {
	runtime := s.service.Runtime
	maxBackoff := max(s.service.Network.Scale(15*time.Second), 250*time.Millisecond)
	state.retryAt = runtime.Now().Add(sched.AddJitter(runtime, min(firstBackoff<<min(state.failureCount, 16), maxBackoff)))
	state.failureCount++
}

// checkGroup reports whether enough members respond for an audit to be worth its reads.
func (s *scheduler) checkGroup(view *membership.View, state *cellState) bool {
	if len(state.cell.Group) < quorum.GroupSize {
		state.reason, state.blockers = fmt.Sprintf("the close group has %d members, expected %d", len(state.cell.Group), quorum.GroupSize), nil
		return false
	}
	stalled := slices.DeleteFunc(view.GetMembers(state.cell.Group), func(member *identity.Member) bool { return !s.service.Client.GetHealth(member).IsStalled })
	if len(stalled) <= quorum.GroupSize-quorum.Proof || s.service.Options.SerialAudits {
		return true
	}
	state.reason, state.blockers = fmt.Sprintf("fewer than %d members respond", quorum.Proof), nil
	for _, member := range stalled {
		state.blockers = append(state.blockers, api.BlockingMember{Position: member.Position(), Reason: wire.StatusNoReply.String()})
	}
	state.failureCount = 0 // The wait for these members replaces the backoff.
	return false
}

func (s *scheduler) finishAudit(result auditResult) {
	state := result.cell
	state.runningCount, s.runningCount = state.runningCount-1, s.runningCount-1
	s.service.auditCount.Add(1)
	if result.deletedCount > 0 {
		state.failureCount, state.hasPassProgressed, s.hasDeleted = 0, true, true
	}
	if result.reason == "" {
		state.halvingCount = max(state.halvingCount-1, 0)
		if !state.hasPassFailed {
			state.reason, state.blockers = "", nil
		}
		return
	}
	s.service.failedAuditCount.Add(1)
	s.service.Logger.Debug("audit left records", "first_key", state.cell.Range.First, "reason", result.reason, "members", result.blockers)
	state.reason, state.blockers, state.hasPassFailed = result.reason, result.blockers, true
	// A peer that accepts every push and proves nothing must not cause a loop without backoff.
	if result.hasProgressed && state.failureCount%4 == 0 {
		state.failureCount, state.hasPassProgressed = state.failureCount+1, true
	}
	if result.isExpired {
		state.halvingCount = min(state.halvingCount+1, 12)
	}
	if result.isGroupFailed && s.service.Runtime.Now() >= state.retryAt {
		s.backOff(state)
	}
	if s.service.Options.FixedOrder {
		state.remainder = nil
	}
}

func (s *scheduler) reportBlockedCells() {
	const maxReportedCount = 64
	var blocked []api.BlockedCell
	for _, state := range s.cells {
		if state.reason != "" && len(blocked) < maxReportedCount {
			count, _ := s.service.Store.CountRange(state.cell.Range)
			blocked = append(blocked, api.BlockedCell{Range: state.cell.Range, RecordCount: count, Reason: state.reason, Members: append([]api.BlockingMember{}, state.blockers...)})
		}
	}
	s.service.mutex.Lock()
	defer s.service.mutex.Unlock()
	s.service.blockedCells = blocked
}
