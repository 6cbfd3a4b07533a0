package replication

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/membership"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	// defaultStepBytes makes one step's surplus provable in about 6 minutes of sequential reads on a hard disk.
	defaultStepBytes = 32 << 30
	// minStepBytes keeps a join with little data to one or two member records.
	minStepBytes = 16 << 20
	// concurrentPieceCount overlaps the comparisons of one piece with the transfer of another.
	concurrentPieceCount = 2
	// maxPruneWait bounds the wait for the surplus of one piece, which members that are down can block.
	maxPruneWait = 15 * time.Minute
	// minWaitedBytes keeps tiny steps from costing a prune round each.
	minWaitedBytes = 1 << 20
)

type pieceResult struct {
	// assigned is the keys that the task was given, and copied the part of them that it fetched.
	assigned record.Range
	copied   record.RangeSet
}

// join is the state of one stay in identity.StateJoining. One task owns it.
type join struct {
	service     *Service
	incarnation uint64
	startedAt   sched.Instant
	changed     sched.Signal
	results     *sched.Queue[pieceResult]

	// copied has the keys that the node has fetched; it is a superset of the published reach.
	copied  record.RangeSet
	running []record.Range
	// unprunedCount is the number of large pieces whose surplus still exists. They count towards concurrentPieceCount.
	unprunedCount atomic.Int32
	// failed has the pieces to skip until retryAt.
	failed       record.RangeSet
	retryAt      sched.Instant
	failureCount int
	// publishedAtBytes is the service's fetched bytes at the last step.
	publishedAtBytes int64
	// waitUntil is when the node stops waiting for other joining members to take the rest of its range, or zero.
	waitUntil sched.Instant
}

// runJoin takes over the node's range step by step whenever the node is joining.
func (s *Service) runJoin() {
	changed := s.Membership.Subscribe()
	var current *join
	for {
		standing, now := s.Membership.GetStanding(), s.Runtime.Now()
		if standing.Self.GetState() != identity.StateJoining {
			current = nil
		} else if current == nil || current.incarnation != standing.Self.Incarnation {
			current = &join{
				service: s, incarnation: standing.Self.Incarnation, startedAt: now, changed: changed,
				results: sched.NewQueue[pieceResult](s.Runtime), publishedAtBytes: s.fetchedBytes.Load(),
			}
		}
		timeout := sched.Forever
		if current != nil && standing.HasLease(now) {
			if timeout = s.getMaxRetryDelay() / 4; !s.IsTooSmall && s.isReachable(now.Sub(current.startedAt)) {
				current.advance(standing, now)
			}
			if len(current.failed) > 0 {
				timeout = max(current.retryAt.Sub(now), firstSyncRetryDelay)
			}
		}
		changed.Wait(timeout)
	}
}

// isReachable also raises or clears the alarm of a node that has been joining for elapsed.
func (s *Service) isReachable(elapsed time.Duration) bool {
	// NAT traversal takes up to 17 s to find an address.
	const alarmGracePeriod = 30 * time.Second
	if s.CheckReachable == nil {
		return true
	}
	text, err := "", s.CheckReachable()
	if err != nil && elapsed >= alarmGracePeriod {
		text = "this node cannot become active: " + err.Error()
	}
	s.setAlarm(alarmUnreachable, text)
	return err == nil
}

// advance publishes the node's progress and starts further pieces.
func (j *join) advance(standing *membership.Standing, now sched.Instant) {
	s, self := j.service, standing.Self
	j.collectResults(now)
	if j.copied = j.copied.Add(self.Reach...); len(standing.Retained.Subtract(j.copied)) == 0 && s.Membership.MayActivate() {
		s.Membership.ApplyEvent(self, lifecycle.EventActivate, nil)
		return
	}
	// Keys that other joining members will take are not copied, unless those members take much longer than this node.
	missing := standing.GetFutureRing().FindResponsibility(self.Position()).Subtract(j.copied)
	switch {
	case len(missing) > 0:
		j.waitUntil = 0
	case j.waitUntil == 0:
		j.waitUntil = now.Add(2*now.Sub(j.startedAt) + 2*s.getMaxRetryDelay())
	case now >= j.waitUntil:
		missing = standing.Retained.Subtract(j.copied)
	}
	for len(j.running)+int(j.unprunedCount.Load()) < concurrentPieceCount {
		available := missing.Subtract(j.failed.Add(j.running...))
		if len(available) == 0 {
			break
		}
		piece := j.choosePiece(standing, available)
		j.running = append(j.running, piece.Range)
		s.Runtime.Go(func() { j.runPiece(standing, piece) })
	}
	isStepDue := len(j.running) == 0 || j.unprunedCount.Load() > 0 || s.fetchedBytes.Load()-j.publishedAtBytes >= max(s.Options.StepBytes/2, minStepBytes)
	if isStepDue && !slices.Equal(j.copied, self.Reach) && len(j.copied) <= identity.MaxReachCount && s.Membership.IsPanelReachable() {
		j.publishedAtBytes = s.fetchedBytes.Load()
		s.Membership.ApplyEvent(self, lifecycle.EventTakeOver, j.copied)
	}
}

// runPiece copies a prefix of piece. After a large one it holds back further pieces until the displaced member has pruned it:
// a node that returns with its disk fetches little, and would otherwise release surplus far faster than hard disks can prove it.
func (j *join) runPiece(standing *membership.Standing, piece placement.Cell) {
	s := j.service
	result := pieceResult{assigned: piece.Range, copied: s.copyPiece(standing, piece)}
	var storedBytes int64
	if len(result.copied) > 0 {
		piece.Range = result.copied[0]
		_, storedBytes = s.Store.CountRange(piece.Range)
	}
	isLarge := storedBytes > max(s.getStepBytes()/16, minWaitedBytes)
	if isLarge {
		j.unprunedCount.Add(1)
	}
	j.results.Push(result)
	j.changed.Notify()
	if isLarge {
		s.waitUntilPruned(piece, storedBytes/8)
		j.unprunedCount.Add(-1)
		j.changed.Notify()
	}
}

func (s *Service) getStepBytes() int64 { return cmp.Or(s.Options.StepBytes, defaultStepBytes) }

// waitUntilPruned returns, at the latest after maxPruneWait, once this node has taken piece over and the member that it displaced has at most remainingBytes of it.
func (s *Service) waitUntilPruned(piece placement.Cell, remainingBytes int64) {
	deadline := s.Runtime.Now().Add(s.Network.Scale(maxPruneWait))
	for delay := firstSyncRetryDelay; s.Runtime.Now() < deadline; delay = min(2*delay, s.getMaxRetryDelay()) {
		sched.Sleep(s.Runtime, delay)
		standing := s.Membership.GetStanding()
		displaced := slices.DeleteFunc(slices.Clone(piece.Group), standing.Ring.FindGroup(piece.Range.First).Contains)
		if standing.Self.GetState() != identity.StateJoining ||
			standing.Self.Reach.Covers(piece.Range) && s.measureCell(standing, placement.Cell{Range: piece.Range, Group: displaced}).Bytes <= remainingBytes {
			return
		}
	}
}

func (j *join) collectResults(now sched.Instant) {
	if now >= j.retryAt {
		j.failed = nil
	}
	for result, ok := j.results.Pop(0); ok; result, ok = j.results.Pop(0) {
		j.running = slices.DeleteFunc(j.running, func(keys record.Range) bool { return keys == result.assigned })
		if len(result.copied) > 0 {
			j.copied, j.failureCount = j.copied.Add(result.copied...), 0
			continue
		}
		if len(j.failed) == 0 {
			j.retryAt = now.Add(min(firstSyncRetryDelay<<min(j.failureCount, 16), j.service.getMaxRetryDelay()))
			j.failureCount++
		}
		j.failed = j.failed.Add(result.assigned)
	}
}

// choosePiece returns a part of available that has one group now and one in the future.
//
// The first pieces are those nearest to the node, which stay in its range even if it does not know every other joining member yet.
// The others follow an order that all joining members share, so that the newcomers of a cell copy it at the same time, and its group changes once.
func (j *join) choosePiece(standing *membership.Standing, available record.RangeSet) placement.Cell {
	self, ring := record.Key(standing.Self.Position()), standing.GetFutureRing()
	future := slices.MinFunc(slices.Collect(ring.SplitCells(available)), func(a, b placement.Cell) int {
		if len(j.copied) > 0 {
			return ring.FindPhase(a.Range.First) - ring.FindPhase(b.Range.First)
		} else if placement.IsNearer(self, placement.Position(a.Range.Interpolate(1, 2)), placement.Position(b.Range.Interpolate(1, 2))) {
			return -1
		}
		return 1
	})
	return standing.Ring.FindCell(future.Range)
}

// copyPiece fetches a prefix of piece that has at most a step's share of records, and returns it. It returns nil on failure.
func (s *Service) copyPiece(standing *membership.Standing, piece placement.Cell) record.RangeSet {
	const maxPartCount = 1024
	size := s.measureCell(standing, piece)
	if s.tryDeferCell(piece, size.Bytes) {
		return record.RangeSet{piece.Range}
	}
	// A part with less than one record would cost a comparison and copy nothing.
	partCount := min(size.Bytes/max(s.getStepBytes()/concurrentPieceCount, 1)+1, max(size.Count, 1))
	piece.Range.Last = piece.Range.Interpolate(1, int(min(partCount, maxPartCount)))
	if !s.copyCell(piece) {
		return nil
	}
	return record.RangeSet{piece.Range}
}

// measureCell returns the count and size of the records in cell on the first member to answer, or zero.
func (s *Service) measureCell(standing *membership.Standing, cell placement.Cell) wire.Summary {
	members, _ := s.rankMembers(standing.GetMembers(cell.Group))
	members = members[:min(len(members), quorum.Intersecting)]
	results, query := sched.NewQueue[summaryResult](s.Runtime), wire.SummaryQuery{Range: cell.Range}
	for _, member := range members {
		s.summaries.request(member, query, results.Push)
	}
	for receivedCount, resendCount := 0, 0; receivedCount < len(members)+resendCount; receivedCount++ {
		result, _ := results.Pop(sched.Forever)
		if result.answer != nil && !result.answer.IsDeferred {
			return wire.Summary{Count: max(result.answer.Parts[0].Count, 0), Bytes: max(result.answer.Parts[0].Bytes, 0)}
		}
		// A member may not have heard of this node yet. Without a size, a piece of any size would be one step.
		if result.reply.GetStatus() == wire.StatusUnknownPeer && resendCount < 2*quorum.Intersecting {
			resendCount++
			delay := time.Duration(resendCount) * firstSyncRetryDelay
			s.Runtime.Go(func() {
				sched.Sleep(s.Runtime, delay)
				s.summaries.request(result.reply.Peer, query, results.Push)
			})
		}
	}
	return wire.Summary{}
}
