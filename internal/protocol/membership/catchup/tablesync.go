package catchup

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// A node gets its lease before it has the members, tombstones and statements that it has missed, or lost with its disk.
// Until it has them, the absence of a member from its view proves nothing.

// PanelDigests is what one member of the panel has reported in a heartbeat reply.
type PanelDigests struct {
	Peer              *identity.Member
	Table, Tombstones wire.Version
	Statements        identity.StatementID
}

// IsSyncDue reports whether the node has a lease for which no run has started.
func (c *Copier) IsSyncDue() bool {
	return c.node.HasLease() && c.progress.GetStatus().LeasedAt != c.syncLeasedAt
}

// StartSyncIfDue follows a full round of heartbeats, with the replies of a panel of panelSize. It never blocks.
func (c *Copier) StartSyncIfDue(replies []PanelDigests, panelSize int) {
	if !c.IsSyncDue() || len(replies) < min(quorum.OverOneThird(panelSize), panelSize) {
		return
	}
	c.syncLeasedAt = c.progress.GetStatus().LeasedAt
	run := &tableSyncRun{Copier: c, leasedAt: c.syncLeasedAt}
	c.client.Runtime.Go(func() {
		run.copyAll(replies)
		c.progress.NoteCopyEnded()
	})
}

// tableSyncRun copies what the panel had at the start of the lease from leasedAt.
type tableSyncRun struct {
	*Copier
	leasedAt sched.Instant
	// These have the digests of what the run has copied.
	copiedTables, copiedTombstones []wire.Version
	copiedStatements               []identity.StatementID
}

// copyAll has no timeout, because any one of pending may be the only member that knows of an evicted holder.
func (r *tableSyncRun) copyAll(pending []PanelDigests) {
	warnAt, sourceCount := r.client.Runtime.Now().Add(r.client.Network.DepartureTimeout()), len(pending)
	for backoff := r.retry.Backoff; ; sched.Sleep(r.client.Runtime, backoff.NextDelay()) {
		if r.progress.GetStatus().LeasedAt != r.leasedAt || !r.node.HasLease() {
			return
		}
		if pending = slices.DeleteFunc(pending, r.tryCopy); len(pending) == 0 {
			break
		}
		if 2*len(pending) < sourceCount {
			r.progress.NoteMostTables(r.leasedAt)
		}
		if r.client.Runtime.Now() > warnAt {
			r.client.Logger.Warn("cannot copy the member table of some panel members", "count", len(pending), "first", pending[0].Peer.Position())
			sched.Sleep(r.client.Runtime, r.client.Network.LeaseDuration())
		}
	}
	r.progress.NoteCurrentTable(r.leasedAt)
}

// tryCopy reports whether the node has all that source has, or source has departed.
func (r *tableSyncRun) tryCopy(source PanelDigests) bool {
	peer := r.progress.GetStatus().GetMember(source.Peer.Position())
	return peer == nil ||
		copyOnce(&r.copiedStatements, r.statements.GetSet().GetDigest(), source.Statements, func() bool { return r.statements.FetchUrgently(peer) == nil }) &&
			copyOnce(&r.copiedTables, r.table.ComputeTableDigest(), source.Table, func() bool { return r.exchanger.ExchangeTables(peer) }) &&
			copyOnce(&r.copiedTombstones, r.table.GetTombstoneDigest(), source.Tombstones, func() bool { return r.pullFrom(peer) })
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
