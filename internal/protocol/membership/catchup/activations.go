package catchup

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

// An outdated table, in the sense of lifecycle.MissedActivations, is usually repaired from a member that has every tombstone.
// After a power loss during a wave of joins every table can be outdated, so the node also asks the members whose activations it has missed.
// Those may have found no source either. The node then copies the table of every member, which suffices
// if at most 2 are lost. It copies the missed ones first, because they can depart while another member is silent.

// StartActivatorPoll copies the tables of the members whose activations the node has missed, if its table is outdated and no poll is running.
// It never blocks.
func (c *Copier) StartActivatorPoll() {
	status := c.progress.GetStatus()
	if !status.MissedActivations.IsOutdated() || !c.node.HasLease() || !c.isPollingActivators.CompareAndSwap(false, true) {
		return
	}
	c.client.Runtime.Go(func() {
		defer c.isPollingActivators.Store(false)
		for _, position := range status.MissedActivations {
			if !c.progress.GetStatus().MissedActivations.IsOutdated() {
				return
			}
			if peer := c.progress.GetStatus().GetMember(position); peer != nil && position != c.client.Position && c.CopyTableOfActivation(peer) && status.IsTableCurrent {
				c.progress.RemoveMissedActivation(position)
			}
		}
		if !status.IsTableCurrent { // The list may still grow. The next round starts another poll.
			return
		}
		c.copyEveryTable()
		sched.Sleep(c.client.Runtime, c.retry.PollInterval)
	})
}

// CopyTableOfActivation reports whether the table of peer has every member from before its activation, and the node has its members and tombstones.
func (c *Copier) CopyTableOfActivation(peer *identity.Member) bool {
	reply := c.exchangeAndSendHeartbeat(peer)
	if reply == nil || !reply.HasTableOfActivation && !reply.HasNoTableLoss || !c.pullFrom(peer) {
		return false
	}
	if reply.HasNoTableLoss {
		c.progress.AddCopiedActivation(peer)
	}
	return reply.HasTableOfActivation
}

// copyEveryTable applies lifecycle.MissedActivations.IsRepairedBy. It ends at the first source or failed member.
// No attempt can succeed while that member fails, so the next ones ask only that member, and not again every table before it.
func (c *Copier) copyEveryTable() {
	if failed := c.progress.GetStatus().GetMember(c.failedPosition); c.hasFailed && failed != nil && c.copyTable(failed) == nil {
		return
	}
	c.hasFailed = false
	initial := c.progress.GetStatus()
	copied := lifecycle.CopiedTables{Recent: map[placement.Position]bool{}}
	isApplicable := func() bool { // After a lapse of the lease, the copies may be from before further missed activations.
		status := c.progress.GetStatus()
		return status.MissedActivations.IsOutdated() && status.LeasedAt == initial.LeasedAt && c.node.HasLease()
	}
	for peer := range initial.WalkMembers(initial.Self.Position()) { // Each node begins with another member.
		if !isApplicable() {
			return
		}
		if peer.Position() == c.client.Position {
			continue
		}
		reply := c.copyTable(peer)
		if reply == nil {
			c.failedPosition, c.hasFailed = peer.Position(), true
			return
		}
		if c.IsTombstoneSource(reply) {
			c.progress.FinishTombstoneRestore()
			return
		}
		copied.Recent[peer.Position()] = reply.HasNoTableLoss
	}
	c.progress.ApplyCopiedTables(copied, initial.LeasedAt)
}

// copyTable is exchangeAndSendHeartbeat, and also returns nil unless the node has the tombstones of peer.
func (c *Copier) copyTable(peer *identity.Member) *wire.HeartbeatReply {
	if reply := c.exchangeAndSendHeartbeat(peer); reply != nil && c.pullFrom(peer) {
		return reply
	}
	return nil
}

// exchangeAndSendHeartbeat returns nil unless the node has the members of peer, whose table is established.
// The exchange comes first, because a restored peer learns from it that its own record is outdated.
func (c *Copier) exchangeAndSendHeartbeat(peer *identity.Member) *wire.HeartbeatReply {
	if !c.exchanger.ExchangeTables(peer) {
		return nil
	}
	reply := c.node.SendHeartbeat(peer)
	if reply == nil || !reply.IsTableEstablished || reply.Incarnation != peer.Incarnation {
		return nil
	}
	return reply
}
