package bench

import (
	"context"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// wave is a set of simultaneous joins, followed until the surplus that they cause is reclaimed.
type wave struct {
	// oldNodes are the members that run, and memberCount is the number of active members after the joins.
	oldNodes    []*node
	memberCount int
	// startNewcomers returns the time at which the clock starts.
	startNewcomers func() ([]*node, time.Time, error)
	// isReclaimed is the condition that stops the clock, besides every newcomer being active and synchronized.
	isReclaimed condition
	// isPruningHeld keeps the old nodes from auditing until the hand-off has ended.
	isPruningHeld bool

	// The other fields are set by runWave.
	newcomers, nodes             []*node
	handoffSeconds, totalSeconds float64
	initialStatuses              []api.Status // parallel to oldNodes; the caller may set it
	finalStatuses                []api.Status // parallel to nodes
	activity                     activity
}

// newWaveStarter returns a wave.startNewcomers whose clock includes the admission and the start of the processes.
func (c *cluster) newWaveStarter(ctx context.Context, holders []placement.Holder) func() ([]*node, time.Time, error) {
	return func() ([]*node, time.Time, error) {
		startedAt := time.Now()
		newcomers, err := c.addNodes(ctx, holders)
		return newcomers, startedAt, err
	}
}

func (s *session) runWave(ctx context.Context, w *wave) (err error) {
	if w.initialStatuses == nil {
		if w.initialStatuses, err = getStatuses(ctx, w.oldNodes); err != nil {
			return err
		}
	}
	var heldNodes []*node
	if w.isPruningHeld {
		heldNodes = w.oldNodes
	}
	if err := holdPruning(heldNodes); err != nil {
		return err
	}
	var startedAt time.Time
	if w.newcomers, startedAt, err = w.startNewcomers(); err != nil {
		return err
	}
	w.nodes = slices.Concat(w.oldNodes, w.newcomers)
	s.printProgress("%d started nodes are joining", len(w.newcomers))
	if _, err := s.waitUntil(ctx, "the hand-off ends", w.newcomers, checkSynchronized); err != nil {
		return err
	}
	w.handoffSeconds = time.Since(startedAt).Seconds()
	s.report.AddHeadline("handoff_seconds", w.handoffSeconds)
	s.printProgress("every newcomer is active and synchronized")
	if err := releasePruning(heldNodes); err != nil {
		return err
	}
	isFinished := requireAll(requireMemberCount(w.memberCount), func(current *node, status api.Status) error {
		if slices.Contains(w.newcomers, current) {
			return checkSynchronized(current, status)
		}
		return nil
	}, w.isReclaimed)
	if w.finalStatuses, err = s.waitUntil(ctx, "the surplus is reclaimed", w.nodes, isFinished); err != nil {
		return err
	}
	w.totalSeconds = time.Since(startedAt).Seconds()
	w.activity = sumActivity(w.initialStatuses, w.finalStatuses)
	s.report.AddHeadline("prune_seconds", w.totalSeconds-w.handoffSeconds)
	s.report.AddHeadline("time_to_reclaim_seconds", w.totalSeconds)
	s.reportDeletions(w.activity, w.totalSeconds)
	s.report.addCallRates(computeCallRates(w.initialStatuses, w.finalStatuses, len(w.nodes), time.Since(startedAt)))
	s.report.Add("moved_mb", w.activity.movedBytes/1e6)
	s.report.AddHeadline("bytes_moved_per_byte_freed", w.activity.movedBytes/w.activity.prunedBytes)
	return nil
}

func (s *session) reportDeletions(total activity, seconds float64) {
	s.report.Add("deletion_count", total.prunedCount)
	s.report.Add("freed_mb", total.prunedBytes/1e6)
	s.report.Add("proved_mb", total.provedBytes/1e6)
	s.report.Add("peer_traffic_mb", total.sentBytes/1e6)
	s.report.Add("store_written_mb", total.storeWrittenBytes/1e6)
	s.report.Add("audit_count", total.auditCount)
	s.report.Add("failed_audit_count", total.failedAuditCount)
	s.report.AddHeadline("deletions_per_second", total.prunedCount/seconds)
}
