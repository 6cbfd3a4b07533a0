// Package probe dials the members that may be unable to find or dial this node: evicted, departed and revoked members, bootstrap peers
// behind a partition, and joiners that need its confirmation.
//
// Invariants:
//   - A probe only starts an exchange or delivers a record. A missed probe delays a heal, and makes no answer wrong.
//   - Each absent member is probed by one node, the present member before it, so the probes of a node do not grow with the network.
package probe

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/exchange"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
)

// Table is the member table. Its methods are safe for concurrent use, and return nil for a record that it lacks.
type Table interface {
	FindMember(placement.Position) *identity.Member
	FindSender(identity.PublicKey) *identity.Member
	IsKeyRevoked(identity.PublicKey) bool
	// ListAbsentSuccessors returns the members between this node and the next present one.
	ListAbsentSuccessors() []*identity.Member
	// FindRevokedRecord returns the last record of a revoked member from before its revocation. KeepRevokedRecord stores one, if it is later.
	FindRevokedRecord(placement.Position) *identity.Member
	KeepRevokedRecord(verified *identity.Member)
}

// Node is what a Prober needs of the node's other jobs.
type Node interface {
	GetView() *memberview.View
	HasLease() bool
	// HasLeaseBasis reports whether the node has held a lease before.
	HasLeaseBasis() bool
	IsReachingPanel() bool
	// ListRevokedPositions returns the positions of the revocations in the table.
	ListRevokedPositions() []placement.Position
}

// Prober runs the probes of one node.
type Prober struct {
	client    *memberrpc.Client
	exchanger *exchange.Exchanger
	table     Table
	node      Node
}

// NewProber returns a Prober that sends nothing until DialNeighbors or Start.
func NewProber(client *memberrpc.Client, exchanger *exchange.Exchanger, table Table, node Node) *Prober {
	return &Prober{client: client, exchanger: exchanger, table: table, node: node}
}

// Start starts the background tasks.
func (p *Prober) Start(heartbeatInterval time.Duration) {
	p.client.Runtime.Go(p.runEvictedProbes)
	p.client.Runtime.Go(func() { p.runJoinerDials(heartbeatInterval) })
}

// Both sides of a partition may hold leases, and neither may have a current address of the other at the heal. If one side is revoked,
// it then acknowledges writes that the network never gets. A bootstrap peer can have an address that the table lacks.

// probeBootstrapPeers exchanges tables with each bootstrap peer that may be on another side. It never blocks.
// Without a lease, the heartbeat task dials them.
func (p *Prober) probeBootstrapPeers() {
	if !p.node.HasLease() {
		return
	}
	isReachingPanel := p.node.IsReachingPanel()
	for _, peer := range p.client.Bootstrap {
		publicKey := peer.Certificate.PublicKey
		if publicKey == p.client.PublicKey || p.table.IsKeyRevoked(publicKey) || !mayBeOnAnotherSide(p.table.FindSender(publicKey), isReachingPanel && !p.client.GetHealth(peer).IsStalled) {
			continue
		}
		p.client.Runtime.Go(func() {
			// An exchange that has to dial would be shared with one that dials the addresses of the table.
			if p.client.Call(peer, transport.ClassControl, wire.MethodPing.NewRequest(), memberrpc.Timeout).GetStatus() == wire.StatusOK {
				p.exchanger.SyncTable(peer)
			}
		})
	}
}

// mayBeOnAnotherSide reports whether a bootstrap peer with the record known, or with none, needs a probe. isResponsive means that neither
// the peer nor most of the panel is silent. Such a member needs none, so one that every node has as its bootstrap peer gets no extra load.
func mayBeOnAnotherSide(known *identity.Member, isResponsive bool) bool {
	return known == nil || len(known.Evictions) > 0 || known.IsPresent() && !isResponsive
}

// runJoinerDials connects the node to the joining members that may need its confirmation, and have made no progress for a heartbeat interval.
// A member that accepts no connections keeps its lease on outgoing ones, so it is never evicted, and they would wait for it for ever.
// Such a joiner may activate on an earlier answer while the node is silent, so the node then also connects to it once it is active.
func (p *Prober) runJoinerDials(heartbeatInterval time.Duration) {
	var previous []*identity.Member
	var dialed []placement.Position
	for {
		sched.Sleep(p.client.Runtime, heartbeatInterval)
		view := p.node.GetView()
		joiners := view.ListAffectingJoiners()
		waiting := slices.DeleteFunc(slices.Clone(joiners), func(member *identity.Member) bool {
			return !slices.Contains(previous, member) || p.client.IsConnected(member)
		})
		dialed = slices.DeleteFunc(dialed, func(position placement.Position) bool {
			member := view.GetMember(position)
			return member == nil || member.State != identity.StateJoining && (member.State != identity.StateActive || p.client.IsConnected(member))
		})
		for _, member := range waiting {
			if !slices.Contains(dialed, member.Position()) {
				dialed = append(dialed, member.Position())
			}
		}
		activated := slices.DeleteFunc(view.GetMembers(dialed), func(member *identity.Member) bool { return member.State != identity.StateActive })
		p.client.SendToAll(p.client.NewFanout(transport.ClassControl, memberrpc.Timeout), append(waiting, activated...), wire.MethodPing.NewRequest())
		previous = joiners
	}
}

// runEvictedProbes offers the table to the evicted members between this node and the next present one, so that each has one such node.
// Every member that they know may have left while they were cut off, and they could then never find the network again.
// It also runs the other jobs that are due once per lease duration.
func (p *Prober) runEvictedProbes() {
	for p.probeAbsentAtStart(); ; {
		sched.Sleep(p.client.Runtime, sched.AddJitter(p.client.Runtime, p.client.Network.LeaseDuration()))
		for evicted, count := p.listEvictedSuccessors(), 0; len(evicted) > 0 && count < memberrpc.SampleSize; count++ {
			index := sched.DrawInt(p.client.Runtime, len(evicted))
			p.exchanger.SyncTable(evicted[index])
			evicted = slices.Delete(evicted, index, index+1)
		}
		p.probeLeaver()
		p.probeRevoked()
		p.probeBootstrapPeers()
	}
}

func (p *Prober) listEvictedSuccessors() (evicted []*identity.Member) {
	for _, member := range p.table.ListAbsentSuccessors() {
		if len(member.Evictions) > 0 {
			evicted = append(evicted, member)
		}
	}
	return evicted
}

// Departed members can have founded a later generation that lacks the addresses of this one, which must then stop voting.

// maxStartProbeCount keeps the dials of a node with thousands of tombstones from delaying those of its panel.
const maxStartProbeCount = 16

// probeAbsentAtStart exchanges tables with the departed members between this node and the next present one. It never blocks.
// It precedes the first lease, because a start of the whole network needs no member that knows of that generation.
func (p *Prober) probeAbsentAtStart() {
	for _, member := range memberrpc.DrawSample(p.client.Runtime, p.listDepartedSuccessors(), maxStartProbeCount) {
		p.exchanger.SyncTable(member)
	}
}

// probeLeaver repeats that for one that has left, which a partition may have hidden at the start. It never blocks.
func (p *Prober) probeLeaver() {
	leavers := slices.DeleteFunc(p.listDepartedSuccessors(), func(member *identity.Member) bool { return len(member.Evictions) > 0 })
	if len(leavers) > 0 {
		p.exchanger.SyncTable(leavers[sched.DrawInt(p.client.Runtime, len(leavers))])
	}
}

func (p *Prober) listDepartedSuccessors() []*identity.Member {
	return slices.DeleteFunc(p.table.ListAbsentSuccessors(), func(member *identity.Member) bool { return member.State == identity.StateRevoked })
}

// DialNeighbors connects a node that has held a lease before to its panel and its groups. It never blocks, and may precede Start,
// so that the handshakes overlap the recovery of the store. The lease needs only the panel, so the other dials yield the processor.
func (p *Prober) DialNeighbors() {
	if !p.node.HasLeaseBasis() {
		return
	}
	view, request := p.node.GetView(), wire.MethodPing.NewRequest()
	panel := view.ListPanel(p.client.Position)
	p.client.SendToAll(p.client.NewFanout(transport.ClassControl, memberrpc.Timeout), panel, request)
	p.client.Runtime.Go(func() {
		for _, member := range memberview.AppendDistinct(slices.Clone(panel), view.ListRingNeighbors(view.Self, quorum.GroupSize-1)...)[len(panel):] {
			sched.Sleep(p.client.Runtime, memberrpc.SendInterval)
			p.client.Yield(member, qos.WorkDial)
			if current := p.node.GetView().GetMember(member.Position()); current != nil { // Its addresses may have changed meanwhile.
				p.client.Send(current, transport.ClassControl, request, memberrpc.Timeout, func(rpc.Reply) {})
			}
		}
	})
}
