// Package repair decides when the node compares which cell of its range: gained keys at once, complete ones on hints, after departures
// and periodically, stalled ones with a backoff, and deferred ones when their holders no longer justify the wait.
//
// Invariants: it fetches no record and completes no range itself, so a mistake here costs time or traffic, and never a wrong vote.
// The scheduler runs at most one comparison of a key at a time, and repeats each failed one while the key is due.
package repair

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/comparison"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

const (
	// MaintenanceInterval is the time within which a node stores the writes that have arrived, and hints those that others have missed.
	MaintenanceInterval = time.Second
	firstSyncRetryDelay = 20 * time.Millisecond
	// maxConfirmationWait, less 5 round trips, bounds how long the confirmed keys of a take-over wait for the others before they are compared.
	// A distant node is limited by its round trips instead of its CPU, and does not wait.
	maxConfirmationWait = 400 * time.Millisecond
	// The unconfirmed keys wait for confirmationWaitPerMember for each member, up to maxUnconfirmedWait. An earlier comparison has to be
	// repeated, and in a large network it asks hundreds of members, most of which lack the new view.
	confirmationWaitPerMember = 10 * time.Millisecond
	maxUnconfirmedWait        = 10 * time.Second
	// minComparisonInterval spaces the comparisons of complete cells that hints and departures request.
	minComparisonInterval = time.Second
	// MaxPostponement bounds their delay by an overload.
	MaxPostponement = time.Minute
	// After a departure, a node waits for half to all of departureDelayPerMember for each member, or of maxDepartureDelay.
	// Its peers then have the new view, and hundreds of neighbors do not send their requests at one instant.
	departureDelayPerMember = 2 * time.Millisecond
	maxDepartureDelay       = 2 * time.Second
)

// Config holds the dependencies of a Service and of Deferrals.
type Config struct {
	Runtime     sched.Runtime
	Logger      *slog.Logger
	Network     *identity.Network
	Client      *rpc.Client
	Membership  *membership.Service
	Store       *replica.GatedStore
	Summaries   *summary.Batcher
	Comparisons *comparison.Service
	Triggers    *Triggers
}

// Service schedules the comparisons of the node's range.
type Service struct {
	*Config
	// Deferrals has the cells whose comparison waits for a returning member.
	Deferrals *Deferrals
	stalls    stallTracker
}

// New returns a service that compares nothing until its caller starts RunRepair, RunPeriodicChecks and Deferrals.RunDeferralPolls.
func New(config Config) *Service {
	return &Service{Config: &config, Deferrals: &Deferrals{Config: &config}, stalls: stallTracker{Config: &config, cells: map[record.Range]undecidedCell{}}}
}

// retryQueue has keys whose comparison has failed, and is repeated at retryAt.
type retryQueue struct {
	keys    record.RangeSet
	retryAt sched.Instant
	backoff sched.Backoff
}

func (q *retryQueue) add(runtime sched.Runtime, keys ...record.Range) {
	if len(q.keys) == 0 {
		q.retryAt = runtime.Now().Add(sched.AddJitter(runtime, q.backoff.NextDelay()))
	}
	q.keys = q.keys.Add(keys...)
}

func (q *retryQueue) reset() {
	q.keys = nil
	q.backoff.Reset()
}

func (q *retryQueue) takeDueKeys(now sched.Instant) (keys record.RangeSet) {
	if now >= q.retryAt {
		keys, q.keys = q.keys, nil
	}
	return keys
}

type comparisonResult struct {
	keys       record.Range
	isComplete bool
	// isMissedWrite marks a hinted part of a deferred cell.
	isMissedWrite bool
}

// repairScheduler starts one task for each cell that needs a comparison. It never waits for one, so only its ringWindow lets one cell delay another. One task owns it.
type repairScheduler struct {
	service *Service
	// previous is the local state of the last pass.
	previous *membership.LocalState
	results  *sched.Queue[comparisonResult]
	running  record.RangeSet
	// window limits a catch-up, and slowWindow the copies and the repeated comparisons of incomplete cells, until wasComplete.
	window, slowWindow ringWindow
	// wasComplete reports that this process has had every cell complete.
	wasComplete bool

	// requested has the complete keys to compare again, from requestedAt on.
	requested   record.RangeSet
	requestedAt sched.Instant
	// postponedSince is when an overload began to delay them, or zero.
	postponedSince sched.Instant
	// firstRetries has the keys whose first comparison has failed, and completeRetries those that were complete before a failed one.
	firstRetries, completeRetries retryQueue
	// undecidedRetries has the keys that vote, and wait for other members to vote absent. Each attempt asks every nearby member.
	undecidedRetries retryQueue
	// unconfirmedRetries has those that no comparison can complete before their confirmation.
	unconfirmedRetries retryQueue
	// stalled has the undecided keys that wait for a change, at most until stallCheckAt.
	stalled      record.RangeSet
	stallCheckAt sched.Instant
	// missed has the hinted keys of deferred cells.
	missed retryQueue
	// displaced has the keys with a new displaced member. Until they are compared, that member can count as a faulty holder.
	displaced retryQueue
	// departed has the keys of newly departed members, which are compared from departedDueAt on.
	// evicted is the part in which gained keys wait too, and so share their requests. A leaver must be asked before it exits.
	departed, evicted record.RangeSet
	departedDueAt     sched.Instant
	// unresolved has the keys to compare with a sample as soon as they are not running.
	unresolved record.RangeSet
	// resolveAt is the time of the next comparison of the cells that still have former holders, or zero.
	resolveAt         sched.Instant
	hasNoFormerHolder bool
	// confirmationDueAt ends the wait of all gained keys for a confirmation, and unconfirmedDueAt that of the unconfirmed ones.
	// Both are zero while every key is confirmed.
	confirmationDueAt, unconfirmedDueAt sched.Instant
	// unconfirmed has the keys whose comparison began before their confirmation, and so is repeated as soon as that arrives.
	unconfirmed record.RangeSet
}

// RunRepair completes the keys that the node has gained, and compares the others on hints and after departures.
func (s *Service) RunRepair() {
	r := repairScheduler{
		service: s, previous: s.Membership.GetLocalState(), results: sched.NewQueue[comparisonResult](s.Runtime),
		firstRetries:    retryQueue{backoff: sched.Backoff{First: firstSyncRetryDelay, Max: s.Network.MaxRetryDelay()}},
		completeRetries: retryQueue{backoff: sched.Backoff{First: minComparisonInterval, Max: s.Network.DepartureTimeout()}},
	}
	r.undecidedRetries.backoff = sched.Backoff{First: 4 * firstSyncRetryDelay, Max: max(s.Network.MaxRetryDelay(), 2*minComparisonInterval)}
	r.unconfirmedRetries.backoff = sched.Backoff{First: s.Network.LeaseDuration() / 2, Max: s.Network.LeaseDuration() / 2}
	r.missed.backoff = r.completeRetries.backoff
	r.displaced.backoff = sched.Backoff{First: minComparisonInterval, Max: minComparisonInterval}
	for {
		timeout := sched.Forever
		r.collectResults()
		if localState, now := s.Membership.GetLocalState(), s.Runtime.Now(); localState.HasLease(now) && !localState.IsAwaitingTestimony {
			r.runPass(localState, now)
			timeout = r.findNextPassTime(now).Sub(now)
		}
		s.Triggers.repairSignal.Wait(timeout)
	}
}

func (r *repairScheduler) collectResults() {
	s := r.service
	var finished []record.Range
	for result, ok := r.results.Pop(0); ok; result, ok = r.results.Pop(0) {
		if !result.isMissedWrite {
			finished = append(finished, result.keys)
		}
		switch {
		case result.isComplete:
		case result.isMissedWrite:
			r.missed.add(s.Runtime, result.keys)
		default:
			r.scheduleRetry(result.keys)
		}
	}
	r.running = r.running.Subtract(record.RangeSet(nil).Add(finished...))
}

// scheduleRetry queues the keys of a failed comparison. After a change of view, they may be in several states.
func (r *repairScheduler) scheduleRetry(keys record.Range) {
	s := r.service
	ledger := &s.Membership.GetLocalState().Ledger
	switch ledger.GetState(keys) {
	case voting.StateComplete:
		r.completeRetries.add(s.Runtime, keys)
		return
	case voting.StateIncomplete:
		if r.unconfirmed.Covers(keys) {
			r.unconfirmedRetries.add(s.Runtime, keys)
		} else {
			r.undecidedRetries.add(s.Runtime, keys)
		}
	default:
		r.firstRetries.add(s.Runtime, keys)
	}
	// Those two queues only delay keys that are due, which complete ones never are. The periodic check covers them, unless they have lacked space.
	if short := s.Comparisons.ListShortKeys().Intersect(record.RangeSet{keys}); len(short) > 0 {
		if complete := short.Intersect(ledger.ListKeys(voting.StateComplete)); len(complete) > 0 {
			r.completeRetries.add(s.Runtime, complete...)
		}
	}
}

// runPass starts the comparisons that are due at now.
func (r *repairScheduler) runPass(localState *membership.LocalState, now sched.Instant) {
	s, due := r.service, localState.Ledger.ListDueKeys(now)
	if localState.View != r.previous.View || localState.LeasedAt != r.previous.LeasedAt {
		r.firstRetries.reset()
		r.undecidedRetries.reset()
		s.Comparisons.ForgetKeysOutside(localState.Retained, now)
	}
	hinted := s.Triggers.takeHintedKeys()
	if len(hinted) > 0 {
		r.missed.backoff.Reset()
		s.stalls.resumeCells(hinted)
	}
	r.stalled, r.stallCheckAt = s.stalls.listStalled(localState, now)
	incomplete := localState.Ledger.ListKeys(voting.StateIncomplete)
	r.firstRetries.takeDueKeys(now)
	r.undecidedRetries.takeDueKeys(now)
	r.unconfirmedRetries.takeDueKeys(now)
	r.unconfirmedRetries.keys = r.unconfirmedRetries.keys.Intersect(localState.Unconfirmed).Intersect(incomplete)
	waiting := r.firstRetries.keys.Add(r.undecidedRetries.keys...).Add(r.unconfirmedRetries.keys...)
	due = due.Subtract(waiting).Subtract(r.stalled).Subtract(r.listAwaitingConfirmation(localState, now))
	due = r.limitRings(localState, due, waiting, now)
	r.collectRequests(localState, hinted, now)
	fetching := localState.Ledger.ListKeys(voting.StateFetching)
	due = due.Subtract(r.evicted.Intersect(fetching))
	var unresolved record.RangeSet
	isPostponed := r.postponeCompleteCells(now)
	if !isPostponed {
		unresolved = r.takeUnresolvedKeys(localState)
	}
	confirmed := r.unconfirmed.Subtract(localState.Unconfirmed).Subtract(r.running)
	due, sampled := due.Add(unresolved...), fetching.Add(unresolved...).Add(confirmed.Intersect(incomplete)...).Subtract(s.Comparisons.ListShortKeys())
	// A key that is not complete has a comparison ahead of it, but a running one may have begun before the request.
	if startable := r.requested.Subtract(r.running); len(startable) > 0 && now >= r.requestedAt && !isPostponed {
		due = due.Add(startable.Intersect(localState.Ledger.ListKeys(voting.StateComplete))...)
		sampled = sampled.Subtract(startable)
		r.requested, r.requestedAt = r.requested.Subtract(startable), now.Add(minComparisonInterval)
	}
	due, r.unconfirmed = due.Add(confirmed.Intersect(incomplete)...).Subtract(r.running), r.unconfirmed.Subtract(confirmed)
	r.running, r.previous = r.running.Add(due...), localState
	r.startComparisons(localState, splitDueKeys(localState.Ring, &localState.Ledger, due), sampled)
	if len(r.running)+len(r.requested)+len(r.completeRetries.keys) == 0 {
		r.completeRetries.backoff.Reset()
	}
}

// splitDueKeys returns the ranges to compare. A departure merges cells, and the votes in the part that the node has must not wait
// for the copy of the part that it has gained. Incomplete keys vote now, but would wait after a lapse of the lease,
// which does not stop a running comparison.
func splitDueKeys(ring *placement.Ring, ledger *voting.Ledger, due record.RangeSet) []placement.Cell {
	incomplete := ledger.ListKeys(voting.StateIncomplete)
	held := due.Intersect(ledger.ListInterruptedCompleteKeys().Add(incomplete...))
	return slices.AppendSeq(slices.Collect(ring.SplitCells(held)), ring.SplitCells(due.Subtract(held)))
}

// limitRings returns the part of due that may start while the whole network may be starting. A later catch-up, as after a lapse,
// compares all rings together: two at a time would share few requests, and cost more than the overload that caused the lapse.
func (r *repairScheduler) limitRings(localState *membership.LocalState, due, waiting record.RangeSet, now sched.Instant) record.RangeSet {
	r.wasComplete = r.wasComplete || !localState.Ledger.IsCatchingUp() && localState.Ledger.IsComplete()
	if r.wasComplete {
		r.window, r.slowWindow = ringWindow{}, ringWindow{}
		return due
	}
	s, ringCount, slow := r.service, localState.Ring.GetRingCount(), localState.Ledger.ListKeys(voting.StateIncomplete)
	excess := computeExcessRoundTrip(s.Client.GetRoundTrip(), s.Network.LeaseDuration())
	r.window.excessRoundTrip, r.slowWindow.excessRoundTrip = excess, excess
	r.window.firstRingIndex = selectFirstRing(localState.Self.Position(), ringCount)
	if !localState.Ledger.IsCatchingUp() {
		r.window = ringWindow{}
	} else if !s.Triggers.hasFoundRunningGroup.Swap(false) || !r.window.trySelectAll(ringCount) {
		// Incomplete keys vote already, and a copy takes long, so neither keeps a slot from keys that only need a summary.
		if held := localState.Ledger.ListInterruptedCompleteKeys(); len(held) > 0 {
			slow = held.Complement()
		}
		selected := r.window.selectKeys(now, ringCount, due.Subtract(slow).Subtract(r.running), r.running.Subtract(slow), waiting.Subtract(slow))
		due = due.Intersect(slow).Add(selected...)
	}
	selected := r.slowWindow.selectKeys(now, ringCount, due.Intersect(slow).Subtract(r.running), r.running.Intersect(slow), waiting)
	return due.Subtract(slow).Add(selected...)
}

// startComparisons starts a task for each of cells. Those within sampled ask a sample of their group first.
func (r *repairScheduler) startComparisons(localState *membership.LocalState, cells []placement.Cell, sampled record.RangeSet) {
	s := r.service
	for index, sample := range s.Comparisons.SelectSamples(localState, cells) {
		cell := cells[index]
		if localState.Unconfirmed.Overlaps(cell.Range) {
			r.unconfirmed = r.unconfirmed.Add(cell.Range)
		}
		if !sampled.Covers(cell.Range) {
			sample = nil
		}
		s.Runtime.Go(func() {
			r.results.Push(comparisonResult{keys: cell.Range, isComplete: s.Comparisons.CompareCell(cell, sample, s.stalls.noteVerdict)})
			s.Triggers.repairSignal.Notify()
		})
	}
}

// takeUnresolvedKeys returns the complete keys of the cells in unresolved that can start now.
func (r *repairScheduler) takeUnresolvedKeys(localState *membership.LocalState) record.RangeSet {
	r.unresolved = r.unresolved.Subtract(r.stalled)
	startable := r.unresolved.Subtract(r.running)
	if len(startable) == 0 {
		return nil
	}
	r.unresolved = r.unresolved.Subtract(startable)
	cells := record.RangeSet(nil).Add(listTouchedCells(localState, startable)...)
	return cells.Intersect(localState.Ledger.ListKeys(voting.StateComplete)).Subtract(r.stalled)
}

// postponeCompleteCells reports whether the comparisons of complete cells wait for the end of an overload.
// No vote depends on them, so they leave the CPU to the catch-ups of other nodes, and then share their requests.
func (r *repairScheduler) postponeCompleteCells(now sched.Instant) bool {
	r.postponedSince = cmp.Or(r.postponedSince, now)
	if len(r.requested)+len(r.unresolved) == 0 || !r.service.Client.Scheduler.IsOverloaded() || now.Sub(r.postponedSince) >= MaxPostponement {
		r.postponedSince = 0
	}
	return r.postponedSince != 0
}

// listAwaitingConfirmation returns the gained keys while a take-over is being confirmed. Their comparisons would delay that, and with it writes,
// and would fail at the members that lack the new view.
func (r *repairScheduler) listAwaitingConfirmation(localState *membership.LocalState, now sched.Instant) record.RangeSet {
	if len(localState.Unconfirmed) == 0 {
		r.confirmationDueAt, r.unconfirmedDueAt = 0, 0
	} else if r.confirmationDueAt == 0 {
		r.confirmationDueAt = now.Add(maxConfirmationWait - 5*r.service.Client.GetBaseRoundTrip())
		r.unconfirmedDueAt = now.Add(min(time.Duration(localState.ActiveCount)*confirmationWaitPerMember, maxUnconfirmedWait))
	}
	switch {
	case now < r.confirmationDueAt:
		return localState.Ledger.ListKeys(voting.StateFetching)
	case now < r.unconfirmedDueAt:
		return localState.Ledger.ListKeys(voting.StateFetching).Intersect(localState.Unconfirmed)
	}
	return nil
}

// collectRequests adds the cells that have a reason for another comparison to requested, or to unresolved if that is a former holder.
func (r *repairScheduler) collectRequests(localState *membership.LocalState, hinted record.RangeSet, now sched.Instant) {
	s, requested := r.service, slices.Clone(r.completeRetries.takeDueKeys(now).Subtract(r.stalled))
	displaced := r.displaced.takeDueKeys(now)
	if hinted = hinted.Add(r.missed.takeDueKeys(now)...); len(hinted) > 0 {
		requested = append(requested, hinted...)
		for part := range localState.Ring.SplitCells(hinted.Intersect(localState.Ledger.ListDeferredKeys())) {
			r.startMissedWrites(part)
		}
	}
	isResolveDue, hasFormerHolder := r.resolveAt != 0 && now >= r.resolveAt, false
	// The last pass found no holder in the node's range, and only an event or another range can add one.
	isIdle := r.hasNoFormerHolder && slices.Equal(localState.Responsibility, r.previous.Responsibility)
	for holder := range localState.Ledger.WalkFormerHolders() {
		hasDeparted := localState.View != r.previous.View && isInGroups(r.previous.GetMember(holder.Position)) && !isInGroups(localState.GetMember(holder.Position))
		hasEvent := hasDeparted || isResolveDue || len(displaced) > 0 || holder.IsAddedSince(r.previous.Ledger.GetEpoch())
		// A wave leaves hundreds of holders with many ranges each, and every finished comparison causes a pass.
		if !hasEvent && (hasFormerHolder || isIdle) || !slices.ContainsFunc(holder.Keys, localState.Responsibility.Overlaps) {
			continue
		}
		hasFormerHolder = true
		r.unresolved = r.unresolved.Add(displaced.Intersect(holder.Keys)...)
		if hasDeparted {
			if len(r.departed) == 0 {
				maxDelay := min(time.Duration(localState.ActiveCount+1)*departureDelayPerMember, maxDepartureDelay)
				r.departedDueAt = now.Add(maxDelay - time.Duration(sched.DrawInt(s.Runtime, int(maxDelay/2))))
			}
			r.departed = r.departed.Add(holder.Keys...)
			if localState.GetMember(holder.Position) == nil {
				r.evicted = r.evicted.Add(holder.Keys...)
			}
		} else if isResolveDue {
			r.unresolved = r.unresolved.Add(holder.Keys...)
		} else if holder.IsAddedSince(r.previous.Ledger.GetEpoch()) {
			r.displaced.add(s.Runtime, holder.Keys...)
		}
	}
	if now >= r.departedDueAt {
		r.unresolved, r.departed, r.evicted = r.unresolved.Add(r.departed...), nil, nil
	}
	if r.hasNoFormerHolder = !hasFormerHolder; isResolveDue || !hasFormerHolder {
		r.resolveAt = 0
	} else if r.resolveAt == 0 {
		r.resolveAt = now.Add(sched.AddJitter(s.Runtime, s.Network.LeaseDuration()))
	}
	r.requested = r.requested.Add(listTouchedCells(localState, record.RangeSet(nil).Add(requested...))...)
}

// startMissedWrites fetches a hinted key of a deferred cell. A hint that names more than single keys needs the whole cell.
func (r *repairScheduler) startMissedWrites(part placement.Cell) {
	s := r.service
	if part.Range.First != part.Range.Last {
		s.Deferrals.EndDeferral(part.Range, "this node has missed many writes")
		return
	}
	s.Runtime.Go(func() {
		r.results.Push(comparisonResult{keys: part.Range, isComplete: s.Comparisons.FetchDeferredPart(part), isMissedWrite: true})
		s.Triggers.repairSignal.Notify()
	})
}

// isInGroups reports whether member, which may be nil, is active or joining.
func isInGroups(member *identity.Member) bool {
	return member != nil && member.State != identity.StateLeaving
}

func (r *repairScheduler) findNextPassTime(now sched.Instant) sched.Instant {
	next := now.Add(r.service.Network.DepartureTimeout())
	if deadline, found := r.previous.Ledger.FindNextDeadline(now); found {
		next = min(next, deadline)
	}
	for _, queue := range []*retryQueue{&r.firstRetries, &r.undecidedRetries, &r.unconfirmedRetries, &r.completeRetries, &r.missed, &r.displaced} {
		if len(queue.keys) > 0 {
			next = min(next, queue.retryAt)
		}
	}
	if r.postponedSince != 0 {
		next = min(next, now.Add(minComparisonInterval))
	} else if len(r.requested.Subtract(r.running)) > 0 {
		next = min(next, r.requestedAt)
	}
	if len(r.departed) > 0 {
		next = min(next, r.departedDueAt)
	}
	if r.window.isWithholding || r.slowWindow.isWithholding {
		next = min(next, now.Add(minSlotDuration/2))
	}
	for _, dueAt := range []sched.Instant{r.confirmationDueAt, r.unconfirmedDueAt} {
		if dueAt > now {
			next = min(next, dueAt)
		}
	}
	return min(next, cmp.Or(r.resolveAt, next), cmp.Or(r.stallCheckAt, next))
}
