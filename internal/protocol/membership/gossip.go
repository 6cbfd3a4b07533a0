package membership

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// gossipFanout random members spread a record quickly, but miss about 2% of the members. The ring neighbors reach those.
	gossipFanout = 4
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
	// gossipPageSize keeps typical records far below the header limit.
	gossipPageSize = 192
	maxBurstCount  = 64
	sendInterval   = time.Millisecond
	controlTimeout = 5 * time.Second
)

// gossiper spreads new member records.
type gossiper struct {
	service *Service
	// signal wakes run, and delayedSignal does so after the delay of a distant record.
	signal, delayedSignal sched.Signal
	recent                recentRecords
	// announcedSelf is the last record of this node that run has announced.
	announcedSelf identity.Member

	mutex sync.Mutex // protects the fields below; it may be taken under Service.mutex
	// outbox has the records to relay to a few members, and announcements those to push to every member that they concern.
	outbox, announcements []*identity.Member
	// exchanges has, for each exchange of tables in progress, the tasks that wait for it.
	exchanges map[identity.PublicKey][]sched.Signal
}

func newGossiper(s *Service) *gossiper {
	return &gossiper{service: s, signal: s.runtime.NewSignal(), delayedSignal: s.runtime.NewSignal(), exchanges: map[identity.PublicKey][]sched.Signal{}}
}

// announce queues a record that this node has made, in place of any earlier one of that member.
func (g *gossiper) announce(member *identity.Member) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.announcements = append(slices.DeleteFunc(g.announcements, func(queued *identity.Member) bool { return queued.Position() == member.Position() }), member)
	g.signal.Notify()
}

// relay queues records that this node has received.
func (g *gossiper) relay(members []*identity.Member, isUrgent bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.outbox = append(g.outbox, members...); isUrgent {
		g.signal.Notify()
	} else {
		g.delayedSignal.Notify()
	}
}

func (g *gossiper) run() {
	var nextRelayAt sched.Instant
	for runtime, timeout := g.service.runtime, sched.Forever; ; {
		g.signal.Wait(timeout)
		g.pushAnnouncements()
		if timeout = nextRelayAt.Sub(runtime.Now()); timeout <= 0 {
			if timeout = sched.Forever; g.relayOutbox() {
				nextRelayAt = runtime.Now().Add(relayInterval + min(relayCongestionFactor*g.service.client.GetCongestion(), maxRelayDelay))
			}
		}
		sched.Sleep(runtime, gossipInterval)
	}
}

func (g *gossiper) runDelayedRelays() {
	for s := g.service; ; {
		g.delayedSignal.Wait(sched.Forever)
		maxDelay := min(time.Duration(len(s.GetStanding().members)+1)*relayDelayPerMember, maxRelayDelay)
		sched.Sleep(s.runtime, time.Duration(sched.DrawInt(s.runtime, int(maxDelay))))
		g.signal.Notify()
	}
}

// takeQueued empties queue, which mutex protects, and returns its records.
func (g *gossiper) takeQueued(queue *[]*identity.Member) (members []*identity.Member) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	members, *queue = *queue, nil
	return members
}

func (g *gossiper) pushAnnouncements() {
	s, announcements := g.service, g.takeQueued(&g.announcements)
	if len(announcements) == 0 {
		return
	}
	view := s.GetStanding().View
	targets := view.findPanel(s.position, 1)
	for _, member := range announcements[:min(len(announcements), gossipFanout)] {
		targets = appendDistinct(targets, g.listConcerned(view, member)...)
	}
	s.pushMembers(targets, announcements)
}

// listConcerned returns the members whose groups announced may change. A step of a join concerns only those near the keys that it adds.
func (g *gossiper) listConcerned(view *View, announced *identity.Member) (concerned []*identity.Member) {
	var added record.RangeSet
	if previous := g.announcedSelf; announced.Position() == g.service.position {
		if g.announcedSelf = *announced; previous.Incarnation == announced.Incarnation && previous.State == announced.State {
			added = announced.Reach.Subtract(previous.Reach)
		}
	}
	if len(added) == 0 {
		return view.listRingNeighbors(announced, announcedNeighborCount)
	}
	for cell := range view.Ring.SplitCells(added) {
		concerned = appendDistinct(concerned, view.ListNearby(cell.Range.First, nil)...)
	}
	return concerned
}

// relayOutbox reports whether there was any record to relay.
func (g *gossiper) relayOutbox() bool {
	s, outbox := g.service, g.takeQueued(&g.outbox)
	if len(outbox) == 0 {
		return false
	}
	s.offerMembers(s.selectRelayTargets(s.GetStanding().View), outbox)
	return true
}

// selectRelayTargets returns the members to offer records to. A record's origin has pushed it to its neighbors on every ring,
// so the relays have to multiply that audience only by its ratio to the network. While that is small, fewer targets do.
func (s *Service) selectRelayTargets(view *View) []*identity.Member {
	announcedCount := 2 * announcedNeighborCount * view.Ring.GetRingCount()
	randomCount, neighbors := min(len(view.members)/announcedCount+1, gossipFanout), view.listNeighbors(s.position, 1)
	if randomCount < gossipFanout && len(neighbors) > 0 && !s.client.GetHealth(neighbors[0]).IsStalled {
		neighbors = neighbors[:1] // The successors alone form a cycle through all members.
	}
	return appendDistinct(s.drawResponsive(view.findPanel(s.position, 1), randomCount), neighbors...)
}

// drawResponsive returns up to count random members of candidates that have not stalled.
func (s *Service) drawResponsive(candidates []*identity.Member, count int) (drawn []*identity.Member) {
	for candidates = slices.Clone(candidates); len(candidates) > 0 && len(drawn) < count; {
		index := sched.DrawInt(s.runtime, len(candidates))
		if !s.client.GetHealth(candidates[index]).IsStalled {
			drawn = append(drawn, candidates[index])
		}
		candidates = slices.Delete(candidates, index, index+1)
	}
	return drawn
}

func (s *Service) pushMembers(targets, members []*identity.Member) {
	for page := range slices.Chunk(members, gossipPageSize) {
		s.sendToAll(s.client.NewFanout(transport.ClassControl, controlTimeout), targets, wire.Encode(wire.MethodGossip, &wire.Gossip{Members: copyMembers(page)}))
	}
}

// sendToAll sends request to the other members among targets, and never blocks. It spaces the handshakes, and the targets beyond
// maxBurstCount, which at once would take every core or the uplink for long enough to delay reads.
func (s *Service) sendToAll(fanout *rpc.Fanout, targets []*identity.Member, request transport.Message) {
	var delay time.Duration
	for index, member := range targets {
		switch {
		case member.Position() == s.position:
		case index < maxBurstCount && s.client.IsConnected(member):
			fanout.Send(member, request)
		default:
			fanout.SendAfter(delay, member, request)
			delay += sendInterval
		}
	}
}

func copyMembers(members []*identity.Member) []identity.Member {
	copies := make([]identity.Member, len(members))
	for index, member := range members {
		copies[index] = *member
	}
	return copies
}

// AnnounceSelf repeats TryAnnounceSelf until a member has saved the node's record, for at most 2 departure timeouts.
// A leaver whose departure nobody has is evicted, and then counts as a holder that may return.
func (s *Service) AnnounceSelf() {
	for deadline := s.runtime.Now().Add(2 * s.network.DepartureTimeout()); !s.TryAnnounceSelf(); sched.Sleep(s.runtime, time.Second) {
		if s.runtime.Now() >= deadline {
			s.logger.Warn("no member has confirmed the departure, so the network may evict this node instead")
			return
		}
	}
}

// TryAnnounceSelf pushes the node's record to its panel, waits until they have saved it or stalled, and reports whether any has saved it.
// If a restart of the whole network forgot a departure, the member would count as silent in every panel.
func (s *Service) TryAnnounceSelf() (isSaved bool) {
	view := s.GetStanding().View
	fanout := s.client.NewFanout(transport.ClassControl, controlTimeout)
	for _, member := range view.findPanel(s.position, 1) {
		fanout.Send(member, wire.Encode(wire.MethodGossip, &wire.Gossip{Members: []identity.Member{*view.Self}, IsSaveRequired: true}))
	}
	for {
		reply, ok := fanout.ReceiveUnlessStalled(controlTimeout)
		if !ok {
			return isSaved
		}
		isSaved = isSaved || reply.GetStatus() == wire.StatusOK
	}
}

// handleGossip answers wire.MethodGossip.
func (s *Service) handleGossip(senderKey identity.PublicKey, request *wire.Gossip) transport.Message {
	if max(len(request.Members), len(request.Requested), len(request.Offered)) > gossipPageSize {
		return wire.StatusMalformed.NewReply()
	}
	var reply wire.Gossip
	members, isMember, err := s.mergePushed(senderKey, request.Members)
	s.noteHandOverContact(senderKey, request.Members)
	if isMember {
		reply.Requested = s.gossip.recent.acceptOffers(request.Offered, s.runtime.Now())
	}
	if request.IsSaveRequired {
		if err != nil || !s.mayConfirm(senderKey, request.Members) {
			return wire.StatusRefused.NewReply()
		}
		if err := s.state.saveChanges(); err != nil {
			s.logger.Warn("cannot save the member table", "error", err)
			return wire.StatusDiskFailed.NewReply()
		}
		standing := s.GetStanding()
		reply.Unconfirmed, reply.IsActivationUnconfirmed = standing.Unconfirmed, standing.IsActivationUnconfirmed
		if len(request.Members) > 0 && request.Members[0].State == identity.StateActive {
			members = append(members, copyMembers(s.refreshView().findPanel(s.position, 1))...) // The newcomer learns of others that have entered it.
			s.sealer.updatePanels()
		}
	}
	for _, version := range slices.Compact(slices.Sorted(slices.Values(request.Requested))) {
		if known := s.findByVersion(version); known != nil {
			members = append(members, *known)
		}
	}
	reply.Members = members
	return wire.Encode(wire.StatusOK, &reply)
}
