package catchup

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/exchange"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// An exchange of tables delivers only the tombstones that supersede a record of the receiver. Each node pulls the others in the
// background, so that they outlast the members that saw those departures.

// StartTombstonePull pulls from a random one of peers, whose digests differ from the node's, unless a pull is running or recent. It never blocks.
func (c *Copier) StartTombstonePull(peers []*identity.Member) {
	if len(peers) == 0 || !c.node.HasLease() || !c.isPullingTombstones.CompareAndSwap(false, true) {
		return
	}
	peer := peers[sched.DrawInt(c.client.Runtime, len(peers))]
	c.client.Runtime.Go(func() {
		c.pullFrom(peer)
		c.progress.EndTombstoneWait()
		sched.Sleep(c.client.Runtime, exchange.GetInterval(c.client.Network, c.progress.GetStatus().View))
		c.isPullingTombstones.Store(false)
	})
}

// pullFrom fetches the tombstones of peer that the node lacks. It reports whether peer has answered every request in time,
// and has supplied no eviction that the node could neither verify nor confirm.
func (c *Copier) pullFrom(peer *identity.Member) bool {
	c.pullMutex.Lock()
	defer c.pullMutex.Unlock()
	pull := tombstonePull{Copier: c, peer: peer, deadline: c.client.Runtime.Now().Add(c.client.Network.LeaseDuration())}
	isAnswered := pull.comparePrefix(0, 0) && pull.fetchMissing()
	if now := c.client.Runtime.Now(); pull.unconfirmed != nil && now >= c.nextWarningAt {
		c.nextWarningAt = now.Add(c.client.Network.DepartureTimeout())
		c.client.Logger.Warn("too few panel members confirm an old eviction", "evicted", pull.unconfirmed.Position(), "peer", peer.Position())
	}
	return isAnswered && pull.unconfirmed == nil
}

// IsTombstoneSource reports whether the node may lack tombstones, and the sender of reply can end that.
func (c *Copier) IsTombstoneSource(reply *wire.HeartbeatReply) bool {
	return c.progress.GetStatus().MayLackTombstones && reply.IsTableEstablished && !reply.MayLackTombstones && c.table.GetGeneration().Includes(reply.Incarnation)
}

// StartTombstoneRestore pulls from a random one of sources, for which IsTombstoneSource holds, unless such a pull is running. It never blocks.
func (c *Copier) StartTombstoneRestore(sources []*identity.Member) {
	if len(sources) == 0 || !c.progress.GetStatus().MayLackTombstones || !c.node.HasLease() || !c.isRestoringTombstones.CompareAndSwap(false, true) {
		return
	}
	source := sources[sched.DrawInt(c.client.Runtime, len(sources))]
	c.client.Runtime.Go(func() {
		defer c.isRestoringTombstones.Store(false)
		if c.pullFrom(source) {
			c.progress.FinishTombstoneRestore()
		}
	})
}

// StartFirstTombstonePull is StartTombstonePull for a node that awaits tombstones and has just got its lease. Its round may last much longer.
func (c *Copier) StartFirstTombstonePull(peers []*identity.Member) {
	if !c.progress.GetStatus().IsAwaitingTombstones || !c.node.HasLease() || c.isPullingTombstones.Load() {
		return
	}
	if c.StartTombstonePull(peers); len(peers) == 0 {
		c.progress.EndTombstoneWait()
	}
}

// tombstonePull fetches the tombstones of peer that the node lacks. Its methods return false if the pull must end.
type tombstonePull struct {
	*Copier
	peer *identity.Member
	// deadline keeps a dishonest peer from prolonging the pull.
	deadline sched.Instant
	// missing has the versions for the next page.
	missing []wire.Version
	// unconfirmed is an eviction that peer has supplied and the node still lacks, or nil.
	unconfirmed *identity.Member
}

// comparePrefix finds the missing versions that begin with depth digits of prefix, and fetches each full page of them.
func (p *tombstonePull) comparePrefix(prefix wire.Version, depth uint8) bool {
	request := wire.Encode(wire.MethodCompareTombstones, &wire.CompareTombstones{Prefix: prefix, Depth: depth})
	reply, _ := rpc.Decode[wire.CompareTombstonesReply](p.client.Call(p.peer, transport.ClassControl, request, memberrpc.Timeout))
	if reply == nil || len(reply.Versions) > membertable.TombstonePageSize || len(reply.Digests) > membertable.DigitCount || depth == membertable.MaxPrefixDepth || p.client.Runtime.Now() > p.deadline {
		return false
	}
	missing, ownDigests := p.table.CompareTombstones(reply.Versions, prefix, depth)
	p.missing = append(p.missing, missing...)
	if len(p.missing) >= membertable.TombstonePageSize && !p.fetchMissing() {
		return false
	}
	for digit, digest := range reply.Digests {
		if digest != 0 && digest != ownDigests[digit] && !p.comparePrefix(membertable.GetChildPrefix(prefix, depth, digit), depth+1) {
			return false
		}
	}
	return true
}

// fetchMissing fetches up to a page of missing.
func (p *tombstonePull) fetchMissing() bool {
	page := p.missing[:min(len(p.missing), membertable.TombstonePageSize)]
	if len(page) == 0 {
		return true
	}
	p.missing = p.missing[len(page):]
	members, ok := p.client.RequestRecords(p.peer, page)
	if !ok || !p.node.HasLease() {
		return false
	}
	p.storeTombstones(members)
	return true
}

// storeTombstones stores those of members that verify, and the old evictions that the panel confirms.
func (p *tombstonePull) storeTombstones(members []identity.Member) {
	members = slices.DeleteFunc(members, func(member identity.Member) bool {
		return p.progress.GetStatus().CheckNotRetired(&member, p.table.FindMember(member.Position())) != nil
	})
	p.node.MergeTombstones(members, p.peer) // The panel decides about the rejected ones.
	var unverified []*identity.Member
	for _, member := range members {
		if p.isMissingOldEviction(&member) && member.Verify(p.client.Network.Authority) == nil {
			unverified = append(unverified, &member)
		}
	}
	if len(unverified) > 0 {
		p.node.StoreTombstones(p.selectConfirmedEvictions(unverified))
	}
	if index := slices.IndexFunc(unverified, p.isMissingOldEviction); index >= 0 {
		p.unconfirmed = unverified[index]
	}
}

// isMissingOldEviction reports whether member is an eviction that the node lacks, of a member that is not present in its table.
func (p *tombstonePull) isMissingOldEviction(member *identity.Member) bool {
	if len(member.Evictions) == 0 || member.Position() == p.client.Position {
		return false
	}
	known := p.table.FindMember(member.Position())
	return known == nil || !known.IsPresent() && identity.CompareMembers(member, known) > 0
}

// tombstoneTally counts a panel's answers about an old eviction of a member that is not present in the asker's table.
type tombstoneTally struct {
	panelSize, replyCount int
	// agreeingCount members have that eviction, and objectingCount another record of its member.
	agreeingCount, objectingCount int
}

// isConfirmed reports whether the eviction may be stored although its votes do not verify, because its signers have left or are on other panels by now.
func (t tombstoneTally) isConfirmed() bool {
	return t.replyCount >= quorum.Majority(t.panelSize) && lease.DisputeTally{AgreeingCount: t.agreeingCount, ObjectingCount: t.objectingCount}.HasMajority()
}

// selectConfirmedEvictions returns those of evicted that the node's panel confirms.
func (c *Copier) selectConfirmedEvictions(evicted []*identity.Member) (confirmed []*identity.Member) {
	panel := c.progress.GetStatus().ListPanel(c.client.Position)
	answers, replyCount := c.node.PollEvictions(panel, evicted)
	for index, member := range evicted {
		tally := tombstoneTally{panelSize: len(panel), replyCount: replyCount, agreeingCount: answers[index].AgreeingCount, objectingCount: answers[index].ObjectingCount}
		if known := c.table.FindMember(member.Position()); tally.isConfirmed() && (known == nil || !known.IsPresent()) && c.node.HasLease() {
			confirmed = append(confirmed, member)
		}
	}
	return confirmed
}
