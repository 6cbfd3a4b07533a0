package join

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
)

// A join of a full-size node takes hours, during which churn adds to its range and surplus waits for it. So a node takes some cells over
// before it has copied them, where the network tolerates 6 copies for a while and the 6 members that stay are complete.

// pollForShortcuts looks, once per lease duration, for such cells among the planned pieces, and among the keys that the node
// needs only until other joining members take them.
func (j *join) pollForShortcuts(view *membership.View, now sched.Instant) {
	s := j.service
	if j.pollCount > 0 || now.Sub(max(j.polledAt, j.startedAt)) < s.Network.LeaseDuration() {
		return
	}
	j.polledAt = now
	pollCells := func(keys record.RangeSet, event pieceEvent, isAllowed func(placement.Cell, int64) bool) {
		cellBytes := j.estimateCellBytes()
		for cell := range view.Ring.SplitCells(keys) {
			j.pollCount++
			s.Runtime.Go(func() {
				if isAllowed(cell, cellBytes) {
					j.reportResult(piece{keys: cell.Range}, event)
				}
				j.reportResult(piece{}, piecePolled)
			})
		}
	}
	for _, planned := range slices.Concat(j.plan.running, j.plan.queued) {
		if planned.lackingBytes > 0 && planned.isMostlyHeld() {
			pollCells(record.RangeSet{planned.keys}, pieceStale, s.Deferrals.MayDisplaceHolder)
		}
	}
	if len(j.future.Subtract(j.copied)) == 0 {
		for future := range view.GetFutureRing().SplitCells(view.Retained.Subtract(j.copied)) {
			pollCells(record.RangeSet{future.Range}, pieceDeferred, s.Deferrals.TryDeferCell)
		}
	}
}

// estimateCellBytes returns the mean size of the node's cells, rounded up.
func (j *join) estimateCellBytes() int64 {
	return j.plan.computeTotalBytes()/int64(quorum.GroupSize*max(j.view.Self.Certificate.RingPrefixes.CountAssigned(), 1)) + 1
}
