package population

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/gossip"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

const (
	// A distant record is offered to the node relayDelay after it has entered the table, in a batch of relayInterval.
	relayDelay    = 2 * time.Second
	relayInterval = 500 * time.Millisecond
	// maxOfferCount is the most records that a node accepts in a message.
	maxOfferCount        = 192
	maxHeartbeatInterval = 10 * time.Second
)

// relay has the records that runRelay has yet to take.
type relay struct {
	mutex   sync.Mutex
	pending []*identity.Member
}

// publishMember stores member. It pushes it to the node at once if they are neighbors, and otherwise queues it for runRelay.
func (p *Population) publishMember(member *identity.Member) {
	p.table.StoreMembers(member)
	p.vicinity.noteChange(member.Position())
	if !p.vicinity.announcingArcs.Contains(member.Certificate.GetRingPositions()) {
		p.relay.mutex.Lock()
		defer p.relay.mutex.Unlock()
		p.relay.pending = append(p.relay.pending, member)
		return
	}
	sender := p.contact
	if member.IsPresent() {
		sender = member
	}
	p.hosts.sendToNode(sender.Position(), transport.ClassControl, wire.Encode(wire.MethodGossip, &wire.Gossip{Members: []identity.Member{*member}}), nil)
}

// runRelay makes the first offer of each distant record. The node's own offers come back as the further ones.
func (p *Population) runRelay(ctx context.Context) {
	delayed := make([][]*identity.Member, relayDelay/relayInterval)
	runPeriodically(ctx, relayInterval, func() {
		p.relay.mutex.Lock()
		delayed, p.relay.pending = append(delayed, p.relay.pending), nil
		p.relay.mutex.Unlock()
		for page := range slices.Chunk(delayed[0], maxOfferCount) {
			p.offerMembers(page)
		}
		delayed = delayed[1:]
	})
}

func (p *Population) offerMembers(members []*identity.Member) {
	var offer wire.Gossip
	for _, member := range members {
		offer.Offered = append(offer.Offered, membertable.ComputeRecordID(member))
	}
	p.hosts.sendToNode(p.contact.Position(), transport.ClassControl, wire.Encode(wire.MethodGossip, &offer), func(message transport.Message) {
		p.pushRequested(members, message, true)
	})
}

// pushRequested sends those of members that the node's reply requests. A reply to changes requests those that the node needs whole.
func (p *Population) pushRequested(members []*identity.Member, message transport.Message, isOffer bool) {
	reply, err := wire.Decode[wire.Gossip](message)
	if err != nil || len(reply.Requested) == 0 {
		return
	}
	push := memberrpc.NewPush(gossip.SelectRequested(members, reply), isOffer && reply.AcceptsChanges)
	push.IsRelay = true
	p.hosts.sendToNode(p.contact.Position(), transport.ClassControl, wire.Encode(wire.MethodGossip, push), func(message transport.Message) {
		p.pushRequested(members, message, false)
	})
}

// runHeartbeats sends the heartbeats of the members whose panels have the node, evenly spread over their interval.
func (p *Population) runHeartbeats(ctx context.Context) {
	var subjects []*identity.Member
	slot := 0
	runPeriodically(ctx, min(p.Network.LeaseDuration()/4, maxHeartbeatInterval)/quorum.PanelSize, func() {
		template := p.hosts.lastHeartbeat.Load()
		if template == nil {
			return
		} else if slot == 0 {
			subjects = p.vicinity.listSubjects()
		}
		for index := slot; index < len(subjects); index += quorum.PanelSize {
			sender := subjects[index]
			p.hosts.sendToNode(sender.Position(), transport.ClassControl, wire.Encode(wire.MethodHeartbeat, &wire.Heartbeat{
				Sender: *sender, PanelSize: quorum.PanelSize, ProcessID: sender.Incarnation + 1, FullDigest: p.table.ComputeFullDigest(),
				RevocationDigest: template.RevocationDigest, MaxFeatureLevel: template.MaxFeatureLevel, NotaryDigest: template.NotaryDigest,
			}), nil)
		}
		slot = (slot + 1) % quorum.PanelSize
	})
}

func runPeriodically(ctx context.Context, interval time.Duration, run func()) {
	for ticks := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			run()
		}
	}
}
