package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
)

// memberProber dials the members that may be unable to find or dial this node.
type memberProber struct {
	*nodeContext
	state     *stateStore
	directory *memberDirectory
	publisher *localStatePublisher
	leases    *leaseHolder
	grants    *leaseGrantor
	exchanger *tableExchanger
}

// Both sides of a partition may hold leases, and neither may have a current address of the other at the heal. If one side is revoked,
// it then acknowledges writes that the network never gets. A bootstrap peer can have an address that the table lacks.

// probeBootstrapPeers exchanges tables with each bootstrap peer that may be on another side. It never blocks.
// Without a lease, syncWithAnyMember dials them.
func (p *memberProber) probeBootstrapPeers() {
	if !p.publisher.hasLease() {
		return
	}
	p.mutex.RLock()
	isReachingPanel := p.leases.holder.IsReachingPanel(p.runtime.Now())
	p.mutex.RUnlock()
	for _, peer := range p.bootstrap {
		publicKey := peer.Certificate.PublicKey
		if publicKey == p.key.Public() || p.directory.IsKeyRevoked(publicKey) || !mayBeOnAnotherSide(p.directory.FindSender(publicKey), isReachingPanel && !p.client.GetHealth(peer).IsStalled) {
			continue
		}
		p.runtime.Go(func() {
			// An exchange that has to dial would be shared with one that dials the addresses of the table.
			if p.client.Call(peer, transport.ClassControl, wire.MethodPing.NewRequest(), controlTimeout).GetStatus() == wire.StatusOK {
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
func (p *memberProber) runJoinerDials() {
	var previous []*identity.Member
	var dialed []placement.Position
	for {
		sched.Sleep(p.runtime, getHeartbeatInterval(p.network))
		view := p.publisher.GetLocalState().View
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
		p.sendToAll(p.client.NewFanout(transport.ClassControl, controlTimeout), append(waiting, activated...), wire.MethodPing.NewRequest())
		previous = joiners
	}
}

// runEvictedProbes offers the table to the evicted members between this node and the next present one, so that each has one such node.
// Every member that they know may have left while they were cut off, and they could then never find the network again.
// It also runs the other jobs that are due once per lease duration.
func (p *memberProber) runEvictedProbes() {
	for p.probeAbsentAtStart(); ; {
		sched.Sleep(p.runtime, sched.AddJitter(p.runtime, p.network.LeaseDuration()))
		for evicted, count := p.listEvictedSuccessors(), 0; len(evicted) > 0 && count < gossipFanout; count++ {
			index := sched.DrawInt(p.runtime, len(evicted))
			p.exchanger.SyncTable(evicted[index])
			evicted = slices.Delete(evicted, index, index+1)
		}
		p.probeLeaver()
		p.probeRevoked()
		p.probeBootstrapPeers()
	}
}

func (p *memberProber) listEvictedSuccessors() (evicted []*identity.Member) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for _, member := range p.directory.table.ListAbsentSuccessors(p.position) {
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
func (p *memberProber) probeAbsentAtStart() {
	for _, member := range drawSample(p.runtime, p.listDepartedSuccessors(), maxStartProbeCount) {
		p.exchanger.SyncTable(member)
	}
}

// probeLeaver repeats that for one that has left, which a partition may have hidden at the start. It never blocks.
func (p *memberProber) probeLeaver() {
	leavers := slices.DeleteFunc(p.listDepartedSuccessors(), func(member *identity.Member) bool { return len(member.Evictions) > 0 })
	if len(leavers) > 0 {
		p.exchanger.SyncTable(leavers[sched.DrawInt(p.runtime, len(leavers))])
	}
}

func (p *memberProber) listDepartedSuccessors() []*identity.Member {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return slices.DeleteFunc(p.directory.table.ListAbsentSuccessors(p.position), func(member *identity.Member) bool { return member.State == identity.StateRevoked })
}

// DialNeighbors connects a node that has held a lease before to its panel and its groups. It never blocks, and may precede Start,
// so that the handshakes overlap the recovery of the store. The lease needs only the panel, so the other dials yield the processor.
func (p *memberProber) DialNeighbors() {
	if !p.leases.hasLeaseBasis() {
		return
	}
	view, request := p.publisher.GetLocalState().View, wire.MethodPing.NewRequest()
	panel := view.ListPanel(p.position)
	p.sendToAll(p.client.NewFanout(transport.ClassControl, controlTimeout), panel, request)
	p.runtime.Go(func() {
		for _, member := range memberview.AppendDistinct(slices.Clone(panel), view.ListRingNeighbors(view.Self, quorum.GroupSize)...)[len(panel):] {
			sched.Sleep(p.runtime, sendInterval)
			p.client.Yield(member, qos.MaxStartWait)
			if current := p.publisher.GetLocalState().GetMember(member.Position()); current != nil { // Its addresses may have changed meanwhile.
				p.client.Send(current, transport.ClassControl, request, controlTimeout, func(rpc.Reply) {})
			}
		}
	})
}
