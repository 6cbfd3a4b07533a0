package replication

import (
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/comparison"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/repair"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/scrub"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
)

// maxIdleMaintenanceDelay is added to repair.MaintenanceInterval while there is no hint to send and no catch-up.
const maxIdleMaintenanceDelay = 4 * time.Second

// maintainer runs the periodic duties of replication in one task.
type maintainer struct {
	*Config
	// signal wakes the task after a missed or refused write.
	signal      sched.Signal
	replica     *replica.Server
	hints       *coordinator.HintSender
	triggers    *repair.Triggers
	summaries   *summary.Batcher
	comparisons *comparison.Service
	replacer    *scrub.Replacer
}

// runMaintenance sends repair hints, replaces damaged records and watches the progress of a catch-up.
func (s *maintainer) runMaintenance() {
	var catchUp catchUpProgress
	var refused record.RangeSet
	hintedAt := s.Runtime.Now()
	for {
		sleptAt, timeout := s.Runtime.Now(), repair.MaintenanceInterval
		if !s.Membership.GetLocalState().Ledger.IsCatchingUp() && !s.replacer.IsReplacing() {
			timeout += min(maxIdleMaintenanceDelay, s.Network.DepartureTimeout()/5)
		}
		if s.signal.Wait(timeout) {
			sched.Sleep(s.Runtime, repair.MaintenanceInterval) // One hint covers the writes that are missed meanwhile.
			timeout += repair.MaintenanceInterval
		}
		if s.Runtime.Now().Sub(sleptAt) > timeout+repair.MaintenanceInterval {
			s.triggers.NotePause() // The process was paused, so it has missed writes.
		}
		// During an overload most writes are missed, and the comparisons that a hint requests wait for its end too.
		if now := s.Runtime.Now(); !s.Client.Scheduler.IsOverloaded() || now.Sub(hintedAt) >= repair.MaxPostponement {
			s.hints.SendHints()
			hintedAt = now
		}
		refused = s.compareRefusedWrites(refused)
		s.checkCatchUp(&catchUp)
		s.replacer.StartReplacements()
	}
}

// catchUpProgress is the time for which an active node has been fetching without finishing its catch-up.
type catchUpProgress struct {
	fetchingTime time.Duration
	fetchedBytes int64
	isPolling    atomic.Bool
}

// checkCatchUp tries to step back to joining if the node lacks more than it can fetch within the departure timeout,
// so that its groups get a seventh voter in the meantime. Small differences do not count: if those take that long, the network is overloaded,
// and a step back would only add a copy of the node's range to its load.
func (s *maintainer) checkCatchUp(progress *catchUpProgress) {
	localState, fetchedBytes := s.Membership.GetLocalState(), s.comparisons.GetBulkFetchedBytes()
	if !localState.Ledger.IsCatchingUp() || localState.Self.GetState() != identity.StateActive {
		progress.fetchingTime = 0
	} else if fetchedBytes > progress.fetchedBytes {
		progress.fetchingTime += repair.MaintenanceInterval
	}
	progress.fetchedBytes = fetchedBytes
	if progress.fetchingTime > s.Network.DepartureTimeout() && localState.Ring.HasFullGroups(localState.Self.Position()) && !progress.isPolling.Swap(true) {
		progress.fetchingTime = s.Network.DepartureTimeout() / 2 // The next attempt follows after the other half.
		s.Runtime.Go(func() {
			s.tryStepBack(localState.View)
			progress.isPolling.Store(false)
		})
	}
}

// compareRefusedWrites requests the comparison of the writes that were refused since the last call, and returns their keys.
// It repeats that of previous, its last result, which the other members may not have stored in time.
func (s *maintainer) compareRefusedWrites(previous record.RangeSet) (refused record.RangeSet) {
	refused = s.replica.TakeRefusedKeys()
	if keys := refused.Add(previous...); len(keys) > 0 {
		s.triggers.RequestComparison(keys)
	}
	return refused
}
