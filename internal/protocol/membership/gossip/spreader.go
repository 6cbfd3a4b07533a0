// Package gossip spreads new member records. The origin of a record pushes it to the members that it concerns, and each node that
// stores it offers it to a few others.
//
// Invariants:
//   - Delivery is best effort. Package exchange repairs what it misses, so no safety rule depends on it.
//   - It sends only records that the node has made or verified.
//   - A deferred record has no effect before Node has verified it, and an invalid one hides no valid record of its member.
//   - Announce, Relay and NoteReceived never block, so the caller may hold the lock of the table.
package gossip

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
)

const (
	// announcedNeighborCount members on each side of a member, on each ring, get its record from the origin.
	announcedNeighborCount = quorum.GroupSize + 1
	// gossipInterval is the time during which further records accumulate for the next message.
	gossipInterval = 20 * time.Millisecond
	// relayInterval is the same for the records of other nodes, whose origin has already told the members that need them at once.
	// See journal/decisions/join-wave-cpu.md.
	relayInterval = 150 * time.Millisecond
	// relayCongestionFactor times the congestion, and at most maxRelayDelay, is added to relayInterval.
	relayCongestionFactor = 8
	// A record from outside the neighborhood is relayed after a random delay of up to relayDelayPerMember for each member, and at most
	// maxRelayDelay. Records then share messages, and nodes that share a machine do not all verify one at the same moment.
	relayDelayPerMember = 2 * time.Millisecond
	maxRelayDelay       = 2 * time.Second
)

// Node is what a Spreader needs of the local node.
type Node interface {
	GetView() *memberview.View
	// GetViewInterval returns the time between two views while only distant members change. RefreshView publishes one.
	GetViewInterval() time.Duration
	RefreshView() *memberview.View
	// MergeRelayed verifies members, and stores those that supersede known records.
	MergeRelayed(members []identity.Member)
	// IsAskingPromptly reports whether the request to confirm self, the node's record, is about to deliver it to the groups that it enters.
	IsAskingPromptly(self *identity.Member) bool
}

// Spreader has the queues of one node.
type Spreader struct {
	client *memberrpc.Client
	node   Node

	// signal wakes runGossip, and delayedSignal does so after the delay of a distant record.
	signal, delayedSignal sched.Signal
	recent                recentRecords
	batch                 distantBatch
	batchSignal           sched.Signal
	// announcedSelf is the last record of this node that runGossip has announced.
	announcedSelf identity.Member

	queueMutex sync.Mutex // protects the fields below
	// outbox has the records to relay to a few members, and announcements those to push to every member that they concern.
	outbox, announcements []*identity.Member
}

// NewSpreader returns a Spreader that sends nothing until Start.
func NewSpreader(client *memberrpc.Client, node Node) *Spreader {
	runtime := client.Runtime
	return &Spreader{client: client, node: node, signal: runtime.NewSignal(), delayedSignal: runtime.NewSignal(), batchSignal: runtime.NewSignal()}
}

// Start starts the background tasks.
func (g *Spreader) Start() {
	g.client.Runtime.Go(g.runGossip)
	g.client.Runtime.Go(g.runDelayedRelays)
	g.client.Runtime.Go(g.runBatches)
}

// Announce queues a record that this node has made, in place of any earlier one of that member.
func (g *Spreader) Announce(member *identity.Member) {
	g.queueMutex.Lock()
	defer g.queueMutex.Unlock()
	g.announcements = append(slices.DeleteFunc(g.announcements, func(queued *identity.Member) bool { return queued.Position() == member.Position() }), member)
	g.signal.Notify()
}

// Relay queues records that this node has received.
func (g *Spreader) Relay(members []*identity.Member, isUrgent bool) {
	g.queueMutex.Lock()
	defer g.queueMutex.Unlock()
	if g.outbox = append(g.outbox, members...); isUrgent {
		g.signal.Notify()
	} else {
		g.delayedSignal.Notify()
	}
}

func (g *Spreader) runGossip() {
	var nextRelayAt sched.Instant
	for runtime, timeout := g.client.Runtime, sched.Forever; ; {
		g.signal.Wait(timeout)
		g.pushAnnouncements()
		if timeout = nextRelayAt.Sub(runtime.Now()); timeout <= 0 {
			if timeout = sched.Forever; g.relayOutbox() {
				nextRelayAt = runtime.Now().Add(relayInterval + min(relayCongestionFactor*g.client.GetCongestion(), maxRelayDelay))
			}
		}
		sched.Sleep(runtime, gossipInterval)
	}
}

func (g *Spreader) runDelayedRelays() {
	for {
		g.delayedSignal.Wait(sched.Forever)
		maxDelay := min(time.Duration(g.node.GetView().MemberCount+1)*relayDelayPerMember, maxRelayDelay)
		sched.Sleep(g.client.Runtime, time.Duration(sched.DrawInt(g.client.Runtime, int(maxDelay))))
		g.signal.Notify()
		sched.Sleep(g.client.Runtime, maxDelay) // Under continuous churn, this triples the records that share a message.
	}
}

// takeQueued empties queue, which queueMutex protects, and returns its records.
func (g *Spreader) takeQueued(queue *[]*identity.Member) (members []*identity.Member) {
	g.queueMutex.Lock()
	defer g.queueMutex.Unlock()
	members, *queue = *queue, nil
	return members
}

func (g *Spreader) pushAnnouncements() {
	announcements := g.takeQueued(&g.announcements)
	if len(announcements) == 0 {
		return
	}
	view := g.node.GetView()
	targets := view.ListPanel(g.client.Position)
	for _, member := range announcements[:min(len(announcements), memberrpc.SampleSize)] {
		targets = memberview.AppendDistinct(targets, g.listConcerned(view, member)...)
	}
	g.client.PushMembers(targets, announcements)
}

// listConcerned returns the members whose groups announced may change, and that get it in no other way.
// A step of a join concerns only those near the keys that it adds.
func (g *Spreader) listConcerned(view *memberview.View, announced *identity.Member) (concerned []*identity.Member) {
	var added record.RangeSet
	isSameTenure := announced.Position() == g.client.Position && g.announcedSelf.Incarnation == announced.Incarnation && g.announcedSelf.State == identity.StateJoining
	previousReach := g.announcedSelf.Reach
	if announced.Position() == g.client.Position {
		g.announcedSelf = *announced
	}
	if isSameTenure && announced.State == identity.StateJoining {
		added = announced.Reach.Subtract(previousReach)
	}
	if len(added) == 0 {
		concerned = view.ListRingNeighbors(announced, announcedNeighborCount)
		if isSameTenure && announced.State == identity.StateActive && len(view.Retained.Subtract(previousReach)) == 0 {
			return memberrpc.DrawSample(g.client.Runtime, concerned, memberrpc.MaxBurstCount) // It changes no group, so it can share the messages of the relays.
		}
		return concerned
	}
	var confirming []*identity.Member
	for cell := range view.Ring.SplitCells(added) {
		concerned = memberview.AppendDistinct(concerned, view.ListNearby(cell.Range.First, nil)...)
		if cell.Group.Contains(g.client.Position) && g.node.IsAskingPromptly(announced) {
			confirming = memberview.AppendDistinct(confirming, view.GetMembers(cell.Group)...)
		}
	}
	return slices.DeleteFunc(concerned, func(member *identity.Member) bool { return slices.Contains(confirming, member) })
}

// relayOutbox reports whether there was any record to relay.
func (g *Spreader) relayOutbox() bool {
	outbox := g.takeQueued(&g.outbox)
	if len(outbox) == 0 {
		return false
	}
	g.offerMembers(g.selectRelayTargets(g.node.GetView()), outbox)
	return true
}

// selectRelayTargets returns the members to offer records to. A record's origin has pushed it to its neighbors on every ring,
// so the relays have to multiply that audience only by its ratio to the network. While that is small, fewer targets do.
func (g *Spreader) selectRelayTargets(view *memberview.View) []*identity.Member {
	announcedCount := 2 * announcedNeighborCount * view.Ring.GetRingCount()
	randomCount, neighbors := min(view.MemberCount/announcedCount+1, memberrpc.SampleSize), view.ListNeighbors(g.client.Position, 1)
	if randomCount < memberrpc.SampleSize && len(neighbors) > 0 && !g.client.GetHealth(neighbors[0]).IsStalled {
		neighbors = neighbors[:1] // The successors alone form a cycle through all members.
	}
	return memberview.AppendDistinct(g.client.DrawResponsive(view.ListPanel(g.client.Position), randomCount), neighbors...)
}

// AnnounceSelf repeats TryAnnounceSelf until a member has saved the node's record, for at most 2 departure timeouts.
// A leaver whose departure nobody has is evicted, and then counts as a holder that may return.
func (g *Spreader) AnnounceSelf() {
	for deadline := g.client.Runtime.Now().Add(2 * g.client.Network.DepartureTimeout()); !g.TryAnnounceSelf(); sched.Sleep(g.client.Runtime, time.Second) {
		if g.client.Runtime.Now() >= deadline {
			g.client.Logger.Warn("no member has confirmed the departure, so the network may evict this node instead")
			return
		}
	}
}

// TryAnnounceSelf pushes the node's record to its panel, waits until they have saved it or stalled, and reports whether any has saved it.
// If a restart of the whole network forgot a departure, the member would count as silent in every panel.
func (g *Spreader) TryAnnounceSelf() (isSaved bool) {
	view := g.node.GetView()
	fanout := g.client.NewFanout(transport.ClassControl, memberrpc.Timeout)
	for _, member := range view.ListPanel(g.client.Position) {
		fanout.Send(member, wire.Encode(wire.MethodGossip, &wire.Gossip{Members: []identity.Member{*view.Self}, IsSaveRequired: true}))
	}
	for {
		reply, ok := fanout.ReceiveUnlessStalled(memberrpc.Timeout)
		if !ok {
			return isSaved
		}
		isSaved = isSaved || reply.GetStatus() == wire.StatusOK
	}
}
