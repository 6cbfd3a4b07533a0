package prune

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
)

const (
	// maxAuditCount bounds the running surveys and the audits that follow them. From maxOverlappedAuditCount on, only cells that have none start one,
	// so that members that never finish a proof cannot take the capacity of the other cells.
	maxAuditCount           = 32
	maxOverlappedAuditCount = 12
	// maxAuditsPerCell keeps the members' queues filled while a batch waits for messages and log writes. A cell that is failing gets one.
	maxAuditsPerCell = 4
	// Up to maxSmallAuditBytes, a survey costs more than it saves, so a cell starts without one until an audit fails. See journal/decisions/small-audits.md.
	maxSmallAuditBytes = qos.TurnBytes
	// From minDistantRoundTrip on, the members have disks of their own, and their estimates keep challenges away from the slow ones.
	// Up to maxUnsteeredBytes, those estimates cost more than the reads. See journal/bugs/k133-failed-audits.md.
	minDistantRoundTrip = 10 * time.Millisecond
	maxUnsteeredBytes   = 2 * seekBytes
	// minQueueTime is the work, beyond one batch and two round trips, that a cell's audits keep queued.
	minQueueTime = 50 * time.Millisecond
	// minSurveyInterval is the least time between two surveys of a cell that start no audit.
	minSurveyInterval = 5 * time.Millisecond
	// idleScanInterval finds surplus that arrived without a change of view. That is a write that raced with the last change,
	// so the interval doubles with each empty scan, up to maxIdleScanInterval or half the departure timeout.
	idleScanInterval = time.Second
	// saturationPause follows each sign of a saturation. The blocked cells made half of the calls of an overload that did not end.
	// See journal/bugs/starved-disk-ends-leases.md.
	saturationPause     = 10 * time.Second
	maxIdleScanInterval = 30 * time.Second
	// holdScanInterval applies while Options.HoldFile exists.
	holdScanInterval = 100 * time.Millisecond
	// settleDelay postpones the audits of a cell that a joining member is about to take over, which would void their proofs.
	settleDelay    = 10 * time.Second
	minSettleDelay = 2 * time.Second
	// fetchingPassCount is the number of failed passes for which a prover that is fetching gets no push.
	fetchingPassCount = 8
	// A retry is charged its survey, and a failed audit its inventory and its challenges. A retry that succeeds pays for several more.
	surveyCallCount   = quorum.GroupSize
	auditCallCount    = quorum.GroupSize + quorum.Proof
	refundedCallCount = 4 * (surveyCallCount + auditCallCount)
)

// scheduler starts audits round-robin across the cells with surplus. One task owns it.
type scheduler struct {
	service *Service
	signal  sched.Signal
	// events has the results of surveys and audits, which the owner applies.
	events *sched.Queue[func()]

	cells     []*cellState // ascending by range
	nextIndex int
	// runningCount includes the unsteeredCount audits that the window bounds.
	runningCount, unsteeredCount int
	// While audits run, the cells are listed only for a new view and once per idleScanInterval. A listing per audit would be quadratic.
	scannedView *membership.View
	scannedAt   sched.Instant
	latestView  *membership.View
	viewChanges changeBurst
	// hasDeleted reports a deletion since the node last had no surplus that it could prune.
	hasDeleted  bool
	window      auditWindow
	lateMembers lateMembers
	// awaitRequests has the latest request to each member that a cell waits for.
	awaitRequests map[placement.Position]*awaitRequest
	// No audit, survey or wait starts before pausedUntil.
	pausedUntil sched.Instant
}

func (s *scheduler) run() {
	s.nextIndex = sched.DrawInt(s.service.Runtime, math.MaxInt32)
	for emptyScanInterval := idleScanInterval; ; {
		for apply, ok := s.events.Pop(0); ok; apply, ok = s.events.Pop(0) {
			apply()
		}
		timeout, view, now := holdScanInterval, s.service.Membership.GetLocalState().View, s.service.Runtime.Now()
		if view != s.latestView {
			s.viewChanges.addChange(now, quietTime-2*s.service.Client.GetBaseRoundTrip(), s.service.Network.ProofLifetime()/64)
		}
		s.latestView = view
		if s.service.Client.IsSaturated() {
			s.pausedUntil = now.Add(saturationPause)
		}
		if now < s.pausedUntil {
			timeout = idleScanInterval
		} else if !s.isHeld() {
			isBetweenAudits := len(s.cells) > 0 && s.runningCount == 0 && s.service.Client.Scheduler.GetRetryDelay() == 0
			if view != s.scannedView || isBetweenAudits || now.Sub(s.scannedAt) >= idleScanInterval {
				s.findCells(view)
				s.scannedView, s.scannedAt = view, now
				s.lateMembers.removeExpired(now)
			}
			timeout = min(s.startAudits(view), s.awaitProvers(view))
			s.reportBlockedCells()
			if len(s.cells) == 0 {
				timeout = emptyScanInterval
			}
			if s.hasDeleted && s.runningCount == 0 && !slices.ContainsFunc(s.cells, func(state *cellState) bool { return state.reason == "" }) {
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

// findCells lists the cells that have surplus, and keeps the state of known ones.
func (s *scheduler) findCells(view *membership.View) {
	known := s.cells
	s.cells = nil
	for _, remainder := range view.Retained.Complement().Subtract(s.service.SelectSpareKeys(view)) {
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
	state := &cellState{cell: cell, groupID: cell.Group.ComputeID(), remainder: record.RangeSet{cell.Range}, halvingCount: firstHalvingCount}
	state.backoff = sched.Backoff{First: firstBackoff, Max: max(s.service.Network.Scale(15*time.Second), 250*time.Millisecond)}
	state.foundAt = s.service.Runtime.Now()
	if s.scannedView != nil {
		state.entrants = slices.DeleteFunc(slices.Clone(cell.Group), s.scannedView.Ring.FindGroup(cell.Range.First).Contains)
	}
	if isAboutToChange {
		state.retryAt = s.service.Runtime.Now().Add(max(s.service.Network.Scale(settleDelay), minSettleDelay))
	}
	options := s.service.Options
	if count, bytes := s.service.Store.CountRange(cell.Range); count > int64(maxAuditsPerCell*options.BatchCount) || bytes > maxAuditsPerCell*int64(options.BatchBytes) {
		state.remainder[0].First = cell.Range.Interpolate(sched.DrawInt(s.service.Runtime, math.MaxInt32), math.MaxInt32)
		state.pass.hasProgressed = true
	}
	return state
}

// startAudits returns the time after which a cell may be ready again.
func (s *scheduler) startAudits(view *membership.View) time.Duration {
	candidates, timeout := s.cells, idleScanInterval
	now := s.service.Runtime.Now()
	if len(candidates) > 0 {
		s.window.resetIfIdle(now, s.service.computeFirstWindowBytes())
	}
	for _, state := range candidates {
		surveyed := state.survey
		if surveyed == nil || surveyed.isUnsteered && len(surveyed.listAvailable()) >= quorum.Proof && !s.hasWindowRoom(now) {
			continue
		}
		state.survey = nil
		s.applySurvey(state, surveyed)
	}
	for skippedCount := 0; skippedCount < len(candidates) && s.countSurveyed() < maxAuditCount; s.nextIndex++ {
		if delay := s.startBatch(view, candidates[s.nextIndex%len(candidates)], now); delay > 0 {
			skippedCount, timeout = skippedCount+1, min(timeout, delay)
		} else {
			skippedCount = 0
		}
	}
	return timeout
}

func (s *scheduler) countSurveyed() int { return s.runningCount - s.unsteeredCount }

// hasWindowRoom also counts the audits beyond the window's lifetime during an overload, because replacing them would make all audits later.
func (s *scheduler) hasWindowRoom(now sched.Instant) bool {
	if s.service.Client.Scheduler.IsOverloaded() {
		return s.window.hasRoom(now, 0) && s.unsteeredCount < minWindowCount
	}
	return s.window.hasRoom(now, s.service.computeWindowBytes())
}

// startTask runs task concurrently, and then the function that it returns in the scheduler's task.
func (s *scheduler) startTask(task func() (apply func())) {
	s.runningCount++
	s.service.Runtime.Go(func() {
		apply := task()
		s.events.Push(func() {
			s.runningCount--
			apply()
		})
		s.signal.Notify()
	})
}

// startBatch starts the survey for the next batch of state, or its audit if it is small, and returns zero. Otherwise it returns how long to wait.
func (s *scheduler) startBatch(view *membership.View, state *cellState, now sched.Instant) time.Duration {
	service := s.service
	mayOverlap := state.runningCount < maxAuditsPerCell && s.countSurveyed() < maxOverlappedAuditCount && state.failureCount == 0 && len(state.remainder) > 0
	if state.isSurveying || state.survey != nil || state.runningCount > 0 && !mayOverlap {
		return idleScanInterval
	}
	if len(state.remainder) == 0 {
		state.startPass(service.Runtime)
	}
	if delay := max(state.retryAt, state.surveyAt).Sub(now); delay > 0 {
		return delay
	}
	if state.wait.listPending(now) != nil {
		return state.wait.deadline.Sub(now)
	}
	if delay := service.Client.Scheduler.GetRetryDelay(); delay > 0 && state.isFailing() && !state.wait.isFulfilled() {
		return delay
	}
	roundTimeout := service.getRoundTimeout()
	if roundTimeout <= 0 {
		state.reason, state.blockers = reasonSlowLog, nil
		return service.Network.ProofLifetime()
	}
	// An overload lengthens the round trip too, but then a survey does not help.
	isDistant := service.Client.GetBaseRoundTrip() >= minDistantRoundTrip && !service.Client.Scheduler.IsOverloaded()
	smallAuditDelay := s.viewChanges.getDelay(state.foundAt, now)
	if !s.hasWindowRoom(now) {
		smallAuditDelay = min(idleScanInterval, s.window.lifetime)
	}
	if state.isSmall && smallAuditDelay > 0 {
		return smallAuditDelay
	}
	if !s.checkGroup(view, state) {
		return idleScanInterval
	}
	keys, byteCount, isFound := s.findNextRange(state)
	if !isFound {
		if len(state.remainder) == 0 {
			return time.Millisecond
		}
		return idleScanInterval // An audit from before a change of view covers the rest. Its result wakes the scheduler.
	}
	surveyed := newSurvey(view, state.cell.Group)
	surveyed.isUnsteered = byteCount <= maxUnsteeredBytes && !state.needsInventory
	switch state.isSmall = byteCount <= maxSmallAuditBytes && !state.isBlocked() && !state.needsSurvey; {
	case !state.isSmall:
		s.startSurvey(state, surveyed, keys, byteCount)
		if state.isFailing() {
			service.Client.Scheduler.ChargeRetries(surveyCallCount)
		}
	case smallAuditDelay > 0:
		return smallAuditDelay
	case isDistant && byteCount > maxUnsteeredBytes || roundTimeout < service.getMaxQueueDelay(): // With slow syncs, the audit may be unable to finish.
		s.startSurvey(state, surveyed, keys, byteCount)
	default:
		var entrants []placement.Position
		if service.Client.GetBaseRoundTrip() >= minDistantRoundTrip {
			entrants = state.entrants
		}
		s.lateMembers.rankProvers(now, surveyed, state.groupID, entrants)
		surveyed.isSkipped, surveyed.isUnsteered, surveyed.roundTrip = true, true, service.Client.GetBaseRoundTrip()
		state.reason, state.blockers = "", nil
		s.startAudit(state, surveyed)
	}
	return 0
}

// startSurvey asks the group whether it can take the next batch of state, which is from keys.
func (s *scheduler) startSurvey(state *cellState, surveyed *survey, keys record.Range, byteCount int64) {
	service := s.service
	state.isSurveying = true
	query := wire.QueryProver{Range: keys, Bytes: uint32(min(byteCount, int64(service.Options.BatchBytes>>state.halvingCount)))}
	query.IsBlocked = state.isBlocked()
	s.startTask(func() func() {
		service.runSurvey(surveyed, query)
		return func() { state.isSurveying, state.survey = false, surveyed }
	})
}

// findNextRange returns the first part of the remainder that has records and no running audit. It drops the empty parts before that.
func (s *scheduler) findNextRange(state *cellState) (keys record.Range, byteCount int64, isFound bool) {
	for _, keys := range state.remainder.Subtract(s.service.AuditRegistry.listRanges(state.cell.Range)) {
		if count, byteCount := s.service.Store.CountRange(keys); count > 0 {
			return keys, byteCount, true
		}
		state.remainder = state.remainder.Subtract(record.RangeSet{keys})
	}
	return record.Range{}, 0, false
}

// applySurvey starts the next audit of state, unless surveyed shows that it would fail or only wait in the members' queues.
func (s *scheduler) applySurvey(state *cellState, surveyed *survey) {
	service, now := s.service, s.service.Runtime.Now()
	if len(surveyed.listAvailable()) < quorum.Proof {
		state.reason, state.blockers = fmt.Sprintf("fewer than %d members can give proofs", quorum.Proof), listBlockers(surveyed.provers)
		state.waitForQuorum(now)
		state.unavailableSince = cmp.Or(state.unavailableSince, now)
		state.surveyAt = now.Add(min(minSurveyInterval+now.Sub(state.unavailableSince)/4, state.backoff.Max))
		if now.Sub(state.unavailableSince) >= state.backoff.Max { // Shorter waits follow every change of view.
			service.auditWaitCount.Add(1)
		}
		return
	}
	if state.unavailableSince != 0 && !state.needsInventory {
		service.Client.Scheduler.RefundRetries(2 * surveyCallCount)
	}
	state.unavailableSince, state.wait = 0, cellWait{}
	if now < state.retryAt {
		return
	}
	state.setCapacity(surveyed.computeCapacityDigest())
	if !state.needsInventory {
		state.reason, state.blockers = "", nil
	}
	if surveyed.getQuorumTime((*prover).getSyncTime) >= service.getRoundTimeout() {
		state.reason, state.blockers = reasonSlowSyncs, nil
		state.surveyAt = now.Add(sched.AddJitter(service.Runtime, service.Network.ProofLifetime()))
		return
	}
	// A cell's further audits only have to keep the queues from running empty. Its last one must not start after that.
	maxDelay := service.getMaxQueueDelay() / 2
	_, remainingBytes, _ := s.findNextRange(state)
	if state.runningCount > 0 && remainingBytes > int64(s.computeBatchBytes(surveyed)>>state.halvingCount) {
		maxDelay = min(maxDelay, surveyed.getQuorumTime((*prover).getReadTime)+2*surveyed.roundTrip+minQueueTime)
	}
	if excess := surveyed.getQuorumTime((*prover).getDelay) - maxDelay; excess > 0 {
		s.postponeSurvey(state, surveyed, maxDelay, min(minSurveyInterval+excess+maxDelay/8, service.getProgressTimeout()))
		return
	}
	s.startAudit(state, surveyed)
}

// postponeSurvey schedules the next survey of state for when the queues of surveyed are expected to be within maxDelay, after about timeout.
// Shared reads and withdrawn challenges can empty a queue in a tenth of its estimate. So a cell that no running audit will wake asks for that news.
func (s *scheduler) postponeSurvey(state *cellState, surveyed *survey, maxDelay, timeout time.Duration) {
	service, now := s.service, s.service.Runtime.Now()
	surveyAt := now.Add(sched.AddJitter(service.Runtime, timeout))
	if state.surveyAt = surveyAt; state.runningCount > 0 {
		return
	}
	service.Runtime.Go(func() {
		if !service.awaitShortQueue(surveyed, maxDelay, surveyAt.Sub(now)) {
			return
		}
		s.events.Push(func() {
			if state.surveyAt == surveyAt {
				state.surveyAt = min(surveyAt, now.Add(minMargin)) // A member that reports false news gets no faster polls than this.
			}
		})
		s.signal.Notify()
	})
}

// takeBatch removes the next batch from the remainder of state, and returns its records. Only an audit with an inventory gets damaged ones.
func (s *scheduler) takeBatch(state *cellState, maxBytes int) ([]record.Entry, []record.Key) {
	bounds, _, isFound := s.findNextRange(state)
	if !isFound {
		return nil, nil
	}
	entries := s.service.Store.AppendEntries(nil, bounds, max(s.service.Options.BatchCount>>state.halvingCount, 1))
	if len(entries) == 0 {
		return nil, nil
	}
	if prepared := s.service.prepared.findAudit(entries[0].Key); prepared != nil {
		entries = slices.DeleteFunc(entries, func(entry record.Entry) bool { return !prepared.keys.Contains(entry.Key) })
	}
	if state.needsInventory {
		entries = limitDamaged(entries)
	}
	if bounds.Last = entries[len(entries)-1].Key; !state.needsInventory {
		entries = slices.DeleteFunc(entries, isDamaged)
	}
	keys, _ := record.TakeBatch(entries, maxBytes>>state.halvingCount)
	if len(keys) == 0 {
		state.applyResult(s.service.Runtime, auditResult{reason: reasonDamaged})
	} else if len(keys) < len(entries) {
		bounds.Last = keys[len(keys)-1]
	}
	state.remainder = state.remainder.Subtract(record.RangeSet{bounds})
	return entries[:len(keys)], keys
}

// computeBatchBytes returns the limit of a batch before any halving.
func (s *scheduler) computeBatchBytes(surveyed *survey) int {
	maxBytes := s.service.getAssumedBatchBytes()
	if !surveyed.isSkipped {
		maxBytes = surveyed.computeBatchBytes(s.service.getBatchTime())
	}
	return min(maxBytes, s.service.Options.BatchBytes)
}

func (s *scheduler) startAudit(state *cellState, surveyed *survey) {
	service := s.service
	entries, keys := s.takeBatch(state, s.computeBatchBytes(surveyed))
	if len(keys) == 0 {
		return
	}
	current := &audit{
		survey: surveyed, entries: entries, registration: service.AuditRegistry.register(keys),
		needsInventory: state.needsInventory, mayPushToFetching: state.failureCount >= fetchingPassCount,
	}
	if state.runningCount++; surveyed.isUnsteered {
		if s.unsteeredCount++; s.unsteeredCount > minWindowCount {
			service.Store.DeferHoles(service.getBatchTime())
		}
		s.window.addAudit(current, service.Runtime.Now())
	}
	s.startTask(func() func() {
		result := service.runAudit(current)
		service.AuditRegistry.unregister(current.registration)
		return func() { s.finishAudit(state, current, result) }
	})
}

// checkGroup reports whether the local disk works, the group is full and enough of its members respond.
func (s *scheduler) checkGroup(view *membership.View, state *cellState) bool {
	if s.service.Store.GetFailure() != nil {
		state.reason, state.blockers = "this node's disk has failed", nil
		return false
	}
	if len(state.cell.Group) < quorum.GroupSize {
		state.reason, state.blockers = fmt.Sprintf("the close group has %d members, expected %d", len(state.cell.Group), quorum.GroupSize), nil
		return false
	}
	stalled := slices.DeleteFunc(view.GetMembers(state.cell.Group), func(member *identity.Member) bool { return !s.service.isStalled(member) })
	if len(stalled) <= quorum.GroupSize-quorum.Proof {
		return true
	}
	state.reason, state.blockers = fmt.Sprintf("fewer than %d members respond", quorum.Proof), nil
	for _, member := range stalled {
		state.blockers = append(state.blockers, api.BlockingMember{Position: member.Position(), Reason: wire.StatusNoReply.String()})
	}
	state.waitForQuorum(s.service.Runtime.Now())
	state.failureCount = 0 // The wait for these members replaces the backoff.
	state.backoff.Reset()
	return false
}

func (s *scheduler) finishAudit(state *cellState, finished *audit, result auditResult) {
	if state.runningCount--; finished.survey.isUnsteered {
		if s.unsteeredCount--; s.unsteeredCount <= minWindowCount { // The last ones may be waiting for stalled members.
			s.service.Store.ResumeHoles()
		}
		s.window.removeAudit(finished, s.service.Runtime.Now(), result.deletedCount > 0)
		s.lateMembers.addResults(s.service.Runtime.Now(), result.provers)
	}
	switch {
	case result.deletedCount > 0 && state.isBlocked():
		s.service.Client.Scheduler.RefundRetries(refundedCallCount)
	case result.deletedCount == 0 && (result.isGroupFailed || result.hasWastedReads):
		s.service.Client.Scheduler.ChargeRetries(auditCallCount)
	}
	if finished.survey.isSkipped && result.lacksProvers() {
		state.applyRefusals(s.service.Runtime.Now(), record.Span(finished.registration.keys...), result)
	} else {
		state.applyResult(s.service.Runtime, result)
	}
	if count, _ := s.service.Store.CountRange(state.cell.Range); count == 0 {
		s.cells = slices.DeleteFunc(s.cells, func(other *cellState) bool { return other == state })
	}
	s.hasDeleted = s.hasDeleted || result.deletedCount > 0
	if s.service.auditCount.Add(1); result.reason != "" {
		s.service.failedAuditCount.Add(1)
		s.service.Logger.Debug("audit left records", "first_key", state.cell.Range.First, "reason", result.reason, "members", result.blockers)
	}
}

func (s *scheduler) reportBlockedCells() {
	var blocked []api.BlockedCell
	now := s.service.Runtime.Now()
	for _, state := range s.cells {
		if state.reason != "" {
			blocked = append(blocked, api.BlockedCell{Range: state.cell.Range, Reason: state.reason, Members: state.wait.updateBlockers(state.blockers, now)})
		}
	}
	s.service.mutex.Lock()
	defer s.service.mutex.Unlock()
	s.service.blockedCells = blocked
}
