package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// A node gets its lease before it has the members, tombstones and statements that it has missed, or lost with its disk.
// Until it has them, the absence of a member from its view proves nothing.

// panelDigests is what one member of the panel has reported in a heartbeat reply.
type panelDigests struct {
	peer              *identity.Member
	table, tombstones wire.Version
	statements        identity.StatementID
}

// tableSynchronizer sets LocalState.IsTableCurrent, once in each lease.
type tableSynchronizer struct {
	*nodeContext
	directory  *memberDirectory
	publisher  *localStatePublisher
	views      *viewBuilder
	exchanger  *tableExchanger
	tombstones *tombstonePuller
	retirer    *retirer
	copier     *removalCountCopier

	// leasedAt is the LeasedAt of the latest run. Only the heartbeat task uses it.
	leasedAt sched.Instant
}

// isDue reports whether the node has a lease for which no run has started.
func (t *tableSynchronizer) isDue() bool {
	return t.publisher.hasLease() && t.publisher.GetLocalState().LeasedAt != t.leasedAt
}

// startIfDue follows a full round of heartbeats, with the replies of a panel of panelSize. It never blocks.
func (t *tableSynchronizer) startIfDue(replies []panelDigests, panelSize int) {
	if !t.isDue() || len(replies) < min(quorum.OverOneThird(panelSize), panelSize) {
		return
	}
	t.leasedAt = t.publisher.GetLocalState().LeasedAt
	run := &tableSyncRun{tableSynchronizer: t, leasedAt: t.leasedAt}
	t.runtime.Go(func() {
		run.copyAll(replies)
		t.copier.startCopy()
	})
}

// tableSyncRun copies what the panel had at the start of the lease from leasedAt.
type tableSyncRun struct {
	*tableSynchronizer
	leasedAt sched.Instant
	// These have the digests of what the run has copied.
	copiedTables, copiedTombstones []wire.Version
	copiedStatements               []identity.StatementID
}

// copyAll has no timeout, because any one of pending may be the only member that knows of an evicted holder.
func (r *tableSyncRun) copyAll(pending []panelDigests) {
	warnAt, sourceCount := r.runtime.Now().Add(r.network.DepartureTimeout()), len(pending)
	for backoff := newRetryBackoff(r.network); ; sched.Sleep(r.runtime, backoff.NextDelay()) {
		if r.publisher.GetLocalState().LeasedAt != r.leasedAt || !r.publisher.hasLease() {
			return
		}
		if pending = slices.DeleteFunc(pending, r.tryCopy); len(pending) == 0 {
			break
		}
		if 2*len(pending) < sourceCount {
			r.noteMostTables()
		}
		if r.runtime.Now() > warnAt {
			r.logger.Warn("cannot copy the member table of some panel members", "count", len(pending), "first", pending[0].peer.Position())
			sched.Sleep(r.runtime, r.network.LeaseDuration())
		}
	}
	r.retirer.applyIfSnapshotExists()
	r.views.refreshView()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.publisher.GetLocalState().LeasedAt == r.leasedAt {
		r.publisher.updateLocalState(func(localState *LocalState) {
			if localState.IsTableCurrent = true; !localState.missedActivations.IsOutdated() {
				localState.missedActivations = nil
			}
		})
	}
}

// noteMostTables makes LocalState.HasMostTables true for the lease of the run.
func (r *tableSyncRun) noteMostTables() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if localState := *r.publisher.GetLocalState(); localState.LeasedAt == r.leasedAt {
		localState.mostTablesLeasedAt = r.leasedAt
		r.publisher.localState.Store(&localState)
	}
}

// tryCopy reports whether the node has all that source has, or source has departed.
func (r *tableSyncRun) tryCopy(source panelDigests) bool {
	peer := r.publisher.GetLocalState().GetMember(source.peer.Position())
	return peer == nil ||
		copyOnce(&r.copiedStatements, r.features.GetSet().GetDigest(), source.statements, func() bool { return r.features.FetchUrgently(peer) == nil }) &&
			copyOnce(&r.copiedTables, r.directory.computeTableDigest(), source.table, func() bool { return r.exchanger.exchangeTables(peer) }) &&
			copyOnce(&r.copiedTombstones, r.directory.getTombstoneDigest(), source.tombstones, func() bool { return r.tombstones.pullFrom(peer) })
}

// copyOnce calls tryCopy unless digest is own or among copied, and reports whether the node then has its content.
func copyOnce[Digest comparable](copied *[]Digest, own, digest Digest, tryCopy func() bool) bool {
	if *copied = append(*copied, own); slices.Contains(*copied, digest) {
		return true
	}
	isCopied := tryCopy()
	if isCopied {
		*copied = append(*copied, digest)
	}
	return isCopied
}
