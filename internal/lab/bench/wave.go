package bench

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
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
	// isLocal reports that the nodes use this machine's disk and processors directly.
	isLocal bool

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
	if err := w.runPhase(s, "handoff_", func() error {
		if w.newcomers, startedAt, err = w.startNewcomers(); err != nil {
			return err
		}
		w.nodes = slices.Concat(w.oldNodes, w.newcomers)
		s.printProgress("%d started nodes are joining", len(w.newcomers))
		_, err := s.waitForPhase(ctx, "the hand-off ends", w.newcomers, checkSynchronized)
		return err
	}); err != nil {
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
	if err := w.runPhase(s, "prune_", func() error {
		w.finalStatuses, err = s.waitForPhase(ctx, "the surplus is reclaimed", w.nodes, isFinished)
		return err
	}); err != nil {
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

// runPhase also reports the machine's figures during phase, with names that start with prefix, if the nodes are local.
func (w *wave) runPhase(s *session, prefix string, phase func() error) error {
	if !w.isLocal {
		return phase()
	}
	return s.measureMachine(prefix, phase)
}

// waitForPhase is waitUntil, and then prints what the slowest node lacked at its last unsuccessful poll.
func (s *session) waitForPhase(ctx context.Context, goal string, nodes []*node, isMet condition) ([]api.Status, error) {
	var latestShortfall atomic.Pointer[error]
	statuses, err := s.waitUntil(ctx, goal, nodes, func(current *node, status api.Status) error {
		err := isMet(current, status)
		if err != nil {
			latestShortfall.Store(new(fmt.Errorf("%s: %w", current.name, err)))
		}
		return err
	})
	if shortfall := latestShortfall.Load(); err == nil && shortfall != nil {
		s.printProgress("slowest until %s: %v", goal, *shortfall)
	}
	return statuses, err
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
