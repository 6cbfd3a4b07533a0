package replication

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/membership"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	concurrentCellCount = 3
	firstSyncRetryDelay = 20 * time.Millisecond
	// minComparisonInterval spaces the comparisons of the whole range that hints request.
	minComparisonInterval = time.Second
	// comparisonTimeoutCount is the period of the comparison, in departure timeouts. It finds only missed writes whose hint was lost,
	// and must do so within 3 departure timeouts, jitter included.
	comparisonTimeoutCount = 2
)

// getMaxRetryDelay bounds the backoff of background work that waits for peers or for space.
func (s *Service) getMaxRetryDelay() time.Duration {
	return max(s.Network.Scale(5*time.Second), 500*time.Millisecond)
}

// HandleHintRepair answers wire.MethodHintRepair, by which an entry node reports that this node missed a write.
func (s *Service) HandleHintRepair() transport.Message {
	s.isRepairHinted.Store(true)
	s.repairSignal.Notify()
	return wire.StatusOK.NewReply()
}

// runRepair completes the keys that the node has gained, and compares its whole range periodically and on hints.
func (s *Service) runRepair() {
	var (
		comparedAt                          = s.Runtime.Now()
		nextComparisonAt, earliestHintedAt  sched.Instant
		retryDelay, comparisonRetryInterval = firstSyncRetryDelay, minComparisonInterval
	)
	comparer := rangeComparer{service: s}
	period := comparisonTimeoutCount * s.Network.DepartureTimeout()
	nextComparisonAt = comparedAt.Add(sched.AddJitter(s.Runtime, period))
	for previous := s.Membership.GetStanding(); ; {
		standing, now := s.Membership.GetStanding(), s.Runtime.Now()
		// The node gains keys when a neighbor leaves its groups. The successors there may hold records that no other member has.
		if standing.Self == previous.Self && len(standing.Responsibility.Subtract(previous.Responsibility)) > 0 {
			s.isRepairHinted.Store(true)
		}
		previous = standing
		if !standing.HasLease(now) {
			s.repairSignal.Wait(sched.Forever)
			continue
		}
		timeout := sched.Forever
		if incomplete := standing.Responsibility.Subtract(standing.Complete); len(incomplete) == 0 {
			retryDelay = firstSyncRetryDelay
			s.forgetFormerHolders(standing)
		} else if s.syncKeys(standing, incomplete) {
			continue
		} else {
			timeout, retryDelay = sched.AddJitter(s.Runtime, retryDelay), min(2*retryDelay, s.getMaxRetryDelay())
		}
		if s.isRepairHinted.Swap(false) {
			nextComparisonAt = min(nextComparisonAt, max(now, earliestHintedAt))
		}
		if now = s.Runtime.Now(); now >= nextComparisonAt {
			interval := period
			if isPeriodic := now.Sub(comparedAt) > period/2; comparer.compareRange(isPeriodic) {
				comparisonRetryInterval = minComparisonInterval
			} else {
				interval, comparisonRetryInterval = comparisonRetryInterval, min(2*comparisonRetryInterval, s.Network.DepartureTimeout())
			}
			comparedAt = s.Runtime.Now()
			earliestHintedAt = comparedAt.Add(max(minComparisonInterval, min(4*comparedAt.Sub(now), s.getMaxRetryDelay())))
			nextComparisonAt = comparedAt.Add(sched.AddJitter(s.Runtime, interval))
			continue
		}
		s.repairSignal.Wait(min(timeout, nextComparisonAt.Sub(now)))
	}
}

// syncKeys reconciles the cells of keys, those with the fewest responsive members first. It returns true if all are complete.
func (s *Service) syncKeys(standing *membership.Standing, keys record.RangeSet) bool {
	type rankedCell struct {
		cell            placement.Cell
		responsiveCount int
	}
	var cells []rankedCell
	for cell := range standing.Ring.SplitCells(keys) {
		members := slices.DeleteFunc(standing.GetMembers(cell.Group), func(member *identity.Member) bool { return s.Client.GetHealth(member).IsStalled })
		cells = append(cells, rankedCell{cell, len(members)})
	}
	slices.SortStableFunc(cells, func(a, b rankedCell) int { return cmp.Compare(a.responsiveCount, b.responsiveCount) })
	var hasFailed atomic.Bool
	tasks := sched.NewTaskGroup(s.Runtime, concurrentCellCount)
	for _, ranked := range cells {
		tasks.Go(func() {
			if !s.repairRange(ranked.cell.Range) {
				hasFailed.Store(true)
			}
		})
	}
	tasks.Wait()
	if !hasFailed.Load() && len(standing.Responsibility.Subtract(s.Membership.GetStanding().Complete)) == 0 {
		s.setAlarm(alarmFull, "")
	}
	return !hasFailed.Load()
}

// repairRange reconciles the part of keys that the node is still responsible for, in the current view.
func (s *Service) repairRange(keys record.Range) bool {
	reconciliation := s.Membership.BeginReconciliation()
	standing := s.Membership.GetStanding()
	var reconciled record.RangeSet
	isComplete := standing.HasLease(s.Runtime.Now())
	for cell := range standing.Ring.SplitCells(standing.Responsibility.Intersect(record.RangeSet{keys})) {
		result := s.syncCell(standing, cell, transport.ClassRepair)
		if isComplete = isComplete && result == syncComplete; result != syncFailed {
			reconciled = reconciled.Add(cell.Range)
		}
	}
	reconciliation.Finish(reconciled, isComplete)
	return isComplete
}

// forgetFormerHolders drops the sources of a finished join, and the alarm about them. The node's whole range is complete.
func (s *Service) forgetFormerHolders(standing *membership.Standing) {
	if standing.Self.State == identity.StateActive {
		s.Membership.ForgetAbsentHolders()
		s.setAlarm(alarmPossibleLoss, "")
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.formerHolders = nil
	}
}
