// Package join copies the range of a joining node, and takes it over in steps.
//
// Invariants: the node takes keys over only after it has copied them, or a poll has found 6 other whole copies, and only after it has saved
// their checkpoints. It enters no group while it is unreachable, or too small for its share.
package join

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/alarm"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/comparison"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/repair"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

const (
	firstRetryDelay = 20 * time.Millisecond
	// waveDelay is how long a newcomer may take to hear of those that started with it, and that will take the outer parts of its range.
	waveDelay = time.Second
	// minCopyStepInterval spaces the steps of a copy on a fast link. Each step makes every neighbor build a view and split its audits.
	minCopyStepInterval = 4 * time.Second
	// remainderWaitFactor bounds the copies that a join wastes on keys which other joining members will take.
	remainderWaitFactor = 16
)

// pieceEvent is the end of a task of a join.
type pieceEvent uint8

const (
	pieceMeasured pieceEvent = iota
	// pieceUnanswered is pieceMeasured with a size that no member has reported.
	pieceUnanswered
	pieceCopied
	pieceFailed
	// pieceFull has every record for which the node has space.
	pieceFull
	// pieceDeferred and pieceStale may be taken over without a copy. piecePolled ends each task of pollForShortcuts.
	pieceDeferred
	pieceStale
	piecePolled
)

var copyEvents = [...]pieceEvent{comparison.CopyFailed: pieceFailed, comparison.CopyFull: pieceFull, comparison.CopyFinished: pieceCopied}

type pieceResult struct {
	piece piece
	event pieceEvent
}

// join is the state of one stay in identity.StateJoining. One task owns it.
type join struct {
	service     *Joiner
	incarnation uint64
	startedAt   sched.Instant
	changed     sched.Signal
	results     *sched.Queue[pieceResult]
	plan        joinPlan
	// steppedAt is the time of the last step, and progressedAt that of the last finished piece. Both begin as startedAt.
	steppedAt, progressedAt sched.Instant

	// future is the node's range in view once every joining member is active.
	view   *membership.View
	future record.RangeSet
	// copied is the keys that need no further copy. measuring has the pieces that have yet to enter the plan, and failed those to skip until retryAt.
	copied, measuring, failed record.RangeSet
	retryAt                   sched.Instant
	backoff                   sched.Backoff
	// stale is the keys that the node takes over before it has fetched the writes that it missed there. The repair task fetches those.
	stale     record.RangeSet
	polledAt  sched.Instant
	pollCount int
	wait      joinWait
	// measured has the keys that have entered the plan, and measuredBytes their size when they first did.
	measured      record.RangeSet
	measuredBytes int64
	// restartAt, unless zero, is when the node measures its share again, because that is unknown or too large.
	restartAt     sched.Instant
	hasCheckedFit bool
	// unansweredCount is the number of pieces whose size no member has reported, and measuringCount that of the pieces in measuring.
	unansweredCount, measuringCount int
}

// Config holds the dependencies of a Joiner.
type Config struct {
	Runtime       sched.Runtime
	Logger        *slog.Logger
	Network       *identity.Network
	Client        *rpc.Client
	Membership    *membership.Service
	Store         *replica.GatedStore
	Alarms        *alarm.Set
	Summaries     *summary.Batcher
	Comparisons   *comparison.Service
	Deferrals     *repair.Deferrals
	CapacityBytes int64
	// SaveCheckpoints is checkpoint.Service.SaveCheckpoints.
	SaveCheckpoints func(keys record.RangeSet)
	// CheckReachable, if not nil, returns an error while no peer can connect to this node.
	CheckReachable func() error
	// IsTooSmall reports that the capacity cannot hold the share of the certificate. The node then takes over nothing.
	IsTooSmall bool
	// StepBytes is replication.Options.StepBytes.
	StepBytes int64
}

// Joiner copies the range of a joining node, and takes it over in steps.
type Joiner struct {
	Config
	// awaitedKeys is nil, or the keys that the join leaves to other joining members while it has no others to copy.
	awaitedKeys atomic.Pointer[record.RangeSet]
}

// ListAwaitedJoiners returns the other joining members that have yet to take keys from this joining node's range, once it waits only for that.
func (s *Joiner) ListAwaitedJoiners(view *membership.View) (positions []placement.Position) {
	keys := s.awaitedKeys.Load()
	if keys == nil || view.Self.GetState() != identity.StateJoining {
		return nil
	}
	for cell := range view.GetFutureRing().SplitCells(keys.Intersect(view.Retained)) {
		for _, member := range view.GetMembers(cell.Group) {
			if member.GetState() == identity.StateJoining && member != view.Self && !member.Reach.Covers(cell.Range) {
				positions = append(positions, member.Position())
			}
		}
	}
	return positions
}

// RunJoin takes over the node's range step by step whenever the node is joining.
func (s *Joiner) RunJoin() {
	changed := s.Membership.Subscribe()
	var current *join
	for {
		localState, now := s.Membership.GetLocalState(), s.Runtime.Now()
		if localState.Self.GetState() != identity.StateJoining {
			current = nil
		} else if current == nil || current.incarnation != localState.Self.Incarnation || current.restartAt != 0 && now >= current.restartAt {
			current = &join{
				service: s, incarnation: localState.Self.Incarnation, startedAt: now, steppedAt: now, progressedAt: now, changed: changed,
				results: sched.NewQueue[pieceResult](s.Runtime), plan: joinPlan{fixedStepBytes: s.StepBytes},
				backoff: sched.Backoff{First: firstRetryDelay, Max: s.Network.MaxRetryDelay()},
			}
		}
		timeout := sched.Forever
		if current != nil && localState.HasLease(now) && !localState.IsAwaitingTombstones {
			if timeout = s.Network.MaxRetryDelay() / 4; !s.IsTooSmall && s.isReachable(now.Sub(current.startedAt)) {
				current.advance(localState, now)
			}
			if len(current.failed) > 0 {
				timeout = max(current.retryAt.Sub(now), firstRetryDelay)
			}
		}
		changed.Wait(timeout)
	}
}

// IsWaitingForAddress reports whether the node is joining, and takes nothing over because no peer can connect to it. It does no I/O.
func (s *Joiner) IsWaitingForAddress() bool {
	return s.CheckReachable != nil && s.Membership.GetLocalState().Self.GetState() == identity.StateJoining && s.CheckReachable() != nil
}

// isReachable also raises or clears the alarm of a node that has been joining for elapsed.
func (s *Joiner) isReachable(elapsed time.Duration) bool {
	// NAT traversal takes up to 17 s to find an address.
	const alarmGracePeriod = 30 * time.Second
	if s.CheckReachable == nil {
		return true
	}
	text, err := "", s.CheckReachable()
	if err != nil && elapsed >= alarmGracePeriod {
		text = "this node cannot become active: " + err.Error()
	}
	s.Alarms.SetAlarm(alarm.KindUnreachable, text)
	return err == nil
}

// advance starts further pieces, and publishes the node's progress.
func (j *join) advance(localState *membership.LocalState, now sched.Instant) {
	s, view, self := j.service, localState.View, localState.Self
	if j.collectResults(now); !j.checkFit(self, now) {
		return
	}
	j.stale = j.stale.Subtract(j.copied).Subtract(self.Reach.Subtract(localState.Ledger.ListKeys(voting.StateCatchingUp)))
	if j.copied = j.copied.Add(self.Reach.Subtract(j.stale)...); len(view.Retained.Subtract(j.copied)) == 0 && s.Membership.MayActivate() {
		j.saveCheckpoints(self)
		_ = s.Membership.Activate(self) // If the record has changed, the join is planned again.
		return
	}
	missing := j.listMissingKeys(view, now).Subtract(j.stale)
	cellBytes := j.estimateCellBytes()
	j.plan.memberCount = view.ActiveCount
	j.plan.isCenterOnly = now.Sub(localState.LeasedAt) < waveDelay && (len(j.measuring) > 0 || j.plan.hasCenterPiece())
	pieces := j.plan.startPieces(func(keys record.Range) bool { return missing.Covers(keys) && view.Ring.FindCell(keys).Range == keys })
	// A congested node admits only some of them at a time. Adjacent ones share their requests.
	slices.SortFunc(pieces, func(a, b piece) int { return a.keys.First.Compare(b.keys.First) })
	for _, started := range pieces {
		s.Runtime.Go(func() { j.copyPiece(view, started, cellBytes) })
	}
	j.measureKeys(view, missing.Subtract(j.plan.keys).Subtract(j.measuring).Subtract(j.failed))
	// In a congestion every piece is slow.
	isIdle := len(j.plan.running)+len(j.measuring)+len(j.failed) == 0 || j.plan.isStalled(now.Sub(j.progressedAt)-s.Client.GetRetryDelay())
	if j.plan.isStepFull() && !j.plan.isStepPremature(now.Sub(j.steppedAt)) || isIdle || j.pollCount == 0 && len(j.stale.Subtract(self.Reach)) > 0 {
		j.publishStep(self)
	}
	j.pollForShortcuts(view, now)
}

// listMissingKeys returns the keys to copy. Those that other joining members will take are left out, unless those members take much longer than this node.
func (j *join) listMissingKeys(view *membership.View, now sched.Instant) record.RangeSet {
	if j.view != view {
		j.view, j.future = view, view.GetFutureRing().FindResponsibility(view.Self.Position())
	}
	if missing := j.future.Subtract(j.copied); len(missing) > 0 {
		j.service.awaitedKeys.Store(nil)
		j.wait.update(now.Sub(j.startedAt), false, 0)
		return missing
	}
	remainder, margin := view.Retained.Subtract(j.copied), 2*j.service.Network.MaxRetryDelay()
	isOverdue := j.wait.update(now.Sub(j.startedAt), true, margin)
	if j.wait.updateRemainder(measureKeySpace(remainder)/measureKeySpace(view.Retained), margin) || isOverdue {
		j.service.awaitedKeys.Store(nil)
		return remainder
	}
	j.service.awaitedKeys.Store(&remainder)
	return nil
}

// measureKeySpace returns the number of keys in units of 2^192, rounded up.
func measureKeySpace(keys record.RangeSet) (size float64) {
	for _, part := range keys {
		size += float64(binary.BigEndian.Uint64(part.Last[:])-binary.BigEndian.Uint64(part.First[:])) + 1
	}
	return size
}

// joinWait is the time for which a join has waited for other joining members to take the rest of its range. The zero value is ready.
type joinWait struct {
	// elapsed is the age of the join at the latest update. The part waitedDuration of it was spent waiting, and the rest copying.
	elapsed, waitedDuration time.Duration
	isWaiting               bool
	// remainingShare is the part of the node's range that was left to the others at the age shrunkAt, when it last shrank.
	remainingShare float64
	shrunkAt       time.Duration
	// hasExpired keeps the node's own copy of the remainder from restarting the wait.
	hasExpired bool
}

// updateRemainder follows an update of a waiting join. It reports whether remainingShare has not shrunk for margin plus
// remainderWaitFactor times the duration of its copy. One paused or slow member would otherwise keep all joining neighbors waiting.
func (w *joinWait) updateRemainder(remainingShare float64, margin time.Duration) bool {
	if w.remainingShare == 0 || remainingShare < w.remainingShare {
		w.shrunkAt = w.elapsed
	}
	w.remainingShare = remainingShare
	copyDuration := time.Duration(remainingShare * float64(w.elapsed-w.waitedDuration))
	w.hasExpired = w.hasExpired || w.elapsed-w.shrunkAt >= remainderWaitFactor*copyDuration+margin
	return w.hasExpired
}

// update reports whether the join, at age elapsed, is waiting and has done so for margin plus twice the time of its own copy.
func (w *joinWait) update(elapsed time.Duration, isWaiting bool, margin time.Duration) bool {
	if w.isWaiting {
		w.waitedDuration += elapsed - w.elapsed
	}
	w.elapsed, w.isWaiting = elapsed, isWaiting
	return isWaiting && w.waitedDuration >= 2*(elapsed-w.waitedDuration)+margin
}

// measureKeys divides keys into pieces, and measures them all at once.
//
// The first pieces are those at the node's positions, which stay in its range even if it does not know every other joining member yet.
// The others follow an order that all joining members share, so that the newcomers of a cell copy it at the same time, and its group changes once.
// Equal orders are on different rings, so consecutive pieces load different disks.
func (j *join) measureKeys(view *membership.View, keys record.RangeSet) {
	s, ring := j.service, view.GetFutureRing()
	j.measuring = j.measuring.Add(keys...)
	for future := range ring.SplitCells(keys) {
		order := centerOrder
		if ownKey, _ := view.Self.Certificate.GetRingPositions().GetKey(placement.FindRingIndex(future.Range.First, ring.GetRingCount())); !future.Range.Contains(ownKey) {
			order = ring.FindPhase(future.Range.First)
		}
		for cell := range view.Ring.SplitCells(record.RangeSet{future.Range}) {
			j.measuringCount++
			s.Runtime.Go(func() {
				measured, local := piece{keys: cell.Range, order: order}, wire.Summary{}
				local.Count, local.Bytes = s.Store.CountRange(cell.Range)
				remote, event := s.measureCell(view, cell)
				measured.setSize(remote, local)
				j.reportResult(measured, event)
			})
		}
	}
}

func (j *join) copyPiece(view *membership.View, started piece, cellBytes int64) {
	cell, event := view.Ring.FindCell(started.keys), pieceDeferred
	if 2*started.lackingBytes <= started.bytes || !j.service.Deferrals.TryDeferCell(cell, cellBytes) {
		var sample []*identity.Member
		if started.lackingBytes <= comparison.SmallDifferenceBytes { // A larger transfer is faster from more sources.
			sample = j.service.Comparisons.SelectNearestMembers(view, cell, voting.SampleSize)
		}
		event = copyEvents[j.service.Comparisons.CopyCell(cell, sample)]
	}
	j.reportResult(started, event)
}

func (j *join) reportResult(finished piece, event pieceEvent) {
	j.results.Push(pieceResult{finished, event})
	j.changed.Notify()
}

func (j *join) collectResults(now sched.Instant) {
	if now >= j.retryAt {
		j.failed = nil
	}
	for result, ok := j.results.Pop(0); ok; result, ok = j.results.Pop(0) {
		if result.event == pieceFull && !j.mayJoinFull() {
			result.event = pieceFailed
		}
		switch keys := result.piece.keys; result.event {
		case pieceMeasured, pieceUnanswered:
			if result.event == pieceUnanswered {
				j.unansweredCount++
			}
			if !j.measured.Covers(keys) {
				j.measured, j.measuredBytes = j.measured.Add(keys), j.measuredBytes+result.piece.bytes
			}
			j.plan.addPiece(result.piece)
			j.measuring, j.measuringCount = j.measuring.Subtract(record.RangeSet{keys}), j.measuringCount-1
		case piecePolled:
			j.pollCount--
		case pieceStale:
			j.stale = j.stale.Add(keys)
		case pieceCopied, pieceDeferred, pieceFull:
			j.plan.finishPiece(result.piece, result.event == pieceCopied)
			j.copied, j.progressedAt = j.copied.Add(keys), now
			j.backoff.Reset()
		case pieceFailed:
			if j.plan.finishPiece(result.piece, false); len(j.failed) == 0 {
				j.retryAt = now.Add(j.backoff.NextDelay())
			}
			j.failed = j.failed.Add(keys)
		}
	}
}

// publishStep takes the copied and the stale keys over. It rounds their bounds to keep the record small,
// except in the last step, for which other joining members may be waiting.
func (j *join) publishStep(self *identity.Member) {
	ranges := slices.Clone(j.copied.Add(j.stale...))
	if len(j.future.Subtract(ranges)) > 0 {
		for index, keys := range ranges {
			ranges[index] = keys.RoundInward()
		}
	}
	reach, members := self.Reach.Add(ranges...), j.service.Membership
	if slices.Equal(reach, self.Reach) || len(reach) > self.GetMaxReachCount() || !members.IsPanelReachable() || !j.takeOver(self, reach) {
		reach = self.Reach // The result of a poll must not wait for a later step.
	} else {
		j.service.Logger.Info("took keys over", "copied_bytes", j.plan.copiedBytes, "total_bytes", j.plan.computeTotalBytes(), "range_count", len(reach))
		j.plan.finishStep()
		j.steppedAt = j.service.Runtime.Now()
	}
	j.stale = j.stale.Intersect(reach)
}

// saveCheckpoints precedes a take-over, after which the checkpoints of the displaced members count for nothing.
func (j *join) saveCheckpoints(self *identity.Member) {
	j.service.SaveCheckpoints(j.copied.Subtract(self.Reach))
}

func (j *join) takeOver(self *identity.Member, reach record.RangeSet) bool {
	j.saveCheckpoints(self)
	return j.service.Membership.TakeOver(self, reach, j.stale.Subtract(self.Reach))
}

// measureCell returns the count and size of the records in cell according to up to 3 members, or zero and pieceUnanswered.
func (s *Joiner) measureCell(view *membership.View, cell placement.Cell) (wire.Summary, pieceEvent) {
	members := s.Comparisons.SelectNearestMembers(view, cell, quorum.Intersecting)
	results, query := sched.NewQueue[summary.Result](s.Runtime), wire.SummaryQuery{Range: cell.Range}
	for _, member := range members {
		s.Summaries.Request(member, query, results.Push)
	}
	var answers []wire.Summary
	size, isDecided, event, timeout := wire.Summary{}, false, pieceUnanswered, sched.Forever
	minAnswerCount := 1
	if len(members) < quorum.Intersecting { // So short a group may never answer, and the copy then relies on the nearby members.
		event = pieceMeasured
	} else if s.Network.StandardCapacityBytes == 0 && len(cell.Group) > quorum.Intersecting {
		// The sizes decide whether the node joins, which no single member may. But a group of 3 cannot evict 2 lost members.
		minAnswerCount = 2
	}
	for receivedCount, resendCount := 0, 0; receivedCount < len(members)+resendCount && !isDecided; receivedCount++ {
		result, ok := results.Pop(timeout)
		if !ok {
			break
		}
		if result.Answer != nil && !result.Answer.IsDeferred {
			answers = append(answers, wire.Summary{Count: max(result.Answer.Parts[0].Count, 0), Bytes: max(result.Answer.Parts[0].Bytes, 0)})
			if len(answers) >= minAnswerCount {
				size, isDecided = selectSize(answers)
				event, timeout = pieceMeasured, summary.StragglerDelay
			}
		}
		// A member may not have heard of this node yet. Without a size, a piece of any size would be one step.
		if result.Reply.GetStatus() == wire.StatusUnknownPeer && resendCount < 2*quorum.Intersecting {
			resendCount++
			delay := time.Duration(resendCount) * firstRetryDelay
			s.Runtime.Go(func() {
				sched.Sleep(s.Runtime, delay)
				s.Summaries.Request(result.Reply.Peer, query, results.Push)
			})
		}
	}
	return size, event
}
