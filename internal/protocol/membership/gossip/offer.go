package gossip

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

// A node is offered each relayed record by about 6 members, so a relay names its records first and sends only the requested ones.
const (
	// recentRecordCount covers 10 minutes of records at 40,000 members.
	recentRecordCount = 2048
	// OfferTimeout is how long a node waits for a requested record before it accepts another offer, or asks another peer.
	OfferTimeout = time.Second
)

// recentRecords has, for the latest recentRecordCount to twice as many records, the time from which an offer is accepted.
type recentRecords struct {
	mutex             sync.Mutex // protects both maps
	current, previous map[wire.Version]sched.Instant
}

// refuseUntil requires mutex.
func (r *recentRecords) refuseUntil(id wire.Version, until sched.Instant) {
	if r.current == nil || len(r.current) == recentRecordCount {
		r.current, r.previous = map[wire.Version]sched.Instant{}, r.current
	}
	r.current[id] = until
}

func (r *recentRecords) extendRefusal(id wire.Version, until sched.Instant) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.refuseUntil(id, max(until, r.current[id], r.previous[id]))
}

// NoteReceived refuses all later offers of member.
func (g *Spreader) NoteReceived(member *identity.Member) {
	g.recent.extendRefusal(membertable.ComputeRecordID(member), math.MaxInt64)
}

// AcceptOffers returns those of offered that the node has neither received nor just requested.
func (g *Spreader) AcceptOffers(offered []wire.Version) (requested []wire.Version) {
	r, now, timeout := &g.recent, g.client.Runtime.Now(), g.GetOfferTimeout()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, id := range offered {
		if now >= max(r.current[id], r.previous[id]) {
			requested = append(requested, id)
			r.refuseUntil(id, now.Add(timeout))
		}
	}
	return requested
}

// GetOfferTimeout returns OfferTimeout, extended by the current congestion.
func (g *Spreader) GetOfferTimeout() time.Duration {
	return min(OfferTimeout+g.client.GetRetryDelay(), memberrpc.Timeout)
}

// SelectRequested returns those of offered that reply requests.
func SelectRequested(offered []*identity.Member, reply *wire.Gossip) []*identity.Member {
	if len(reply.Requested) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(offered), func(member *identity.Member) bool {
		return !slices.Contains(reply.Requested, membertable.ComputeRecordID(member))
	})
}

// offerMembers sends each of targets those of members that it requests. It never blocks.
func (g *Spreader) offerMembers(targets, members []*identity.Member) {
	for page := range slices.Chunk(members, memberrpc.PageSize) {
		offer := wire.Gossip{Offered: make([]wire.Version, len(page))}
		for index, member := range page {
			offer.Offered[index] = membertable.ComputeRecordID(member)
		}
		fanout := g.client.NewFanout(transport.ClassControl, memberrpc.Timeout)
		fanout.Observe = func(message rpc.Reply) {
			if reply, _ := rpc.Decode[wire.Gossip](message); reply != nil {
				g.pushRequested(message.Peer, SelectRequested(page, reply), reply.AcceptsChanges)
			}
		}
		g.client.SendToAll(fanout, targets, wire.Encode(wire.MethodGossip, &offer))
	}
}

// pushRequested sends members to peer, and then again in whole those whose certificates or addresses it lacks. It never blocks.
func (g *Spreader) pushRequested(peer *identity.Member, members []*identity.Member, acceptsChanges bool) {
	if len(members) == 0 {
		return
	}
	push, fanout := memberrpc.NewPush(members, acceptsChanges), g.client.NewFanout(transport.ClassControl, memberrpc.Timeout)
	if push.IsRelay = true; len(push.Changes) > 0 {
		fanout.Observe = func(message rpc.Reply) {
			if reply, _ := rpc.Decode[wire.Gossip](message); reply != nil {
				g.pushRequested(peer, SelectRequested(members, reply), false)
			}
		}
	}
	g.client.SendToAll(fanout, []*identity.Member{peer}, wire.Encode(wire.MethodGossip, push))
}
