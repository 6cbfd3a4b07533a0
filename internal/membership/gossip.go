package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	// gossipFanout random members spread a record quickly, but miss about 2% of the members. The ring neighbors reach those.
	gossipFanout = 4
	// gossipInterval is the time during which further records accumulate for the next message.
	gossipInterval = 20 * time.Millisecond
	// relayInterval is the same for the records of other nodes, whose origin has already told the members that need them at once.
	// See journal/background-budget.md.
	relayInterval = 150 * time.Millisecond
	// A record from outside the neighborhood is relayed after a random delay of up to relayDelayPerMember for each member, and at most
	// maxRelayDelay. Records then share messages, and nodes that share a machine do not all verify one at the same moment.
	relayDelayPerMember = 2 * time.Millisecond
	maxRelayDelay       = 2 * time.Second
	// gossipPageSize keeps typical records far below the header limit, and the largest possible ones below it too.
	gossipPageSize = 192
	dialInterval   = 8 * time.Millisecond
	controlTimeout = 5 * time.Second
)

func (s *Service) runGossip() {
	var nextRelayAt sched.Instant
	for timeout := sched.Forever; ; {
		s.gossipSignal.Wait(timeout)
		s.pushAnnouncements()
		if timeout = nextRelayAt.Sub(s.runtime.Now()); timeout <= 0 {
			if timeout = sched.Forever; s.relayOutbox() {
				nextRelayAt = s.runtime.Now().Add(relayInterval)
			}
		}
		sched.Sleep(s.runtime, gossipInterval)
	}
}

// takeQueued empties queue, which mutex protects, and returns its records.
func (s *Service) takeQueued(queue *[]*identity.Member) (members []*identity.Member) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	members, *queue = *queue, nil
	return members
}

func (s *Service) pushAnnouncements() {
	announcements := s.takeQueued(&s.announcements)
	if len(announcements) == 0 {
		return
	}
	view := s.GetStanding().View
	targets := view.findPanel(s.position, 1)
	for _, member := range announcements[:min(len(announcements), gossipFanout)] {
		targets = appendDistinct(targets, view.GetMembers(view.presentRing.ListNeighbors(member.Certificate.GetRingPositions(), quorum.GroupSize+1))...)
	}
	s.push(targets, announcements)
}

// relayOutbox reports whether there was any record to relay.
func (s *Service) relayOutbox() bool {
	outbox := s.takeQueued(&s.outbox)
	if len(outbox) == 0 {
		return false
	}
	view := s.GetStanding().View
	s.push(appendDistinct(s.drawResponsive(view.findPanel(s.position, 1), gossipFanout), view.listNeighbors(s.position, 1)...), outbox)
	return true
}

func (s *Service) runRelays() {
	for {
		s.relaySignal.Wait(sched.Forever)
		maxDelay := min(time.Duration(len(s.GetStanding().members)+1)*relayDelayPerMember, maxRelayDelay)
		sched.Sleep(s.runtime, time.Duration(sched.DrawInt(s.runtime, int(maxDelay))))
		s.gossipSignal.Notify()
	}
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

func (s *Service) push(targets, members []*identity.Member) {
	for page := range slices.Chunk(members, gossipPageSize) {
		request := wire.Encode(wire.MethodGossip, &wire.Gossip{Members: copyMembers(page)})
		for _, target := range targets {
			if target.Position() != s.position {
				s.spaceDials(target)
				s.client.Send(target, transport.ClassControl, request, controlTimeout, func(rpc.Reply) {})
			}
		}
	}
}

// spaceDials waits briefly if a request to peer needs a handshake. A starting node dials about 35 members,
// and doing so at once takes every core for long enough to delay reads.
func (s *Service) spaceDials(peer *identity.Member) {
	if !s.client.IsConnected(peer) {
		sched.Sleep(s.runtime, dialInterval)
	}
}

func copyMembers(members []*identity.Member) []identity.Member {
	copies := make([]identity.Member, len(members))
	for index, member := range members {
		copies[index] = *member
	}
	return copies
}

// AnnounceSelf pushes the node's record to its panel, and returns once they have saved it or stalled. If a restart of the whole
// network forgot a departure, the member would count as silent in every panel.
func (s *Service) AnnounceSelf() {
	view := s.GetStanding().View
	fanout := s.client.NewFanout(transport.ClassControl, controlTimeout)
	for _, member := range view.findPanel(s.position, 1) {
		fanout.Send(member, wire.Encode(wire.MethodGossip, &wire.Gossip{Members: []identity.Member{*view.Self}, IsSaveRequired: true}))
	}
	for ok := true; ok; {
		_, ok = fanout.ReceiveUnlessStalled(controlTimeout)
	}
}

// handleGossip answers wire.MethodGossip.
func (s *Service) handleGossip(senderKey identity.PublicKey, request *wire.Gossip) transport.Message {
	if len(request.Members) > gossipPageSize || len(request.Requested) > gossipPageSize {
		return wire.StatusMalformed.NewReply()
	}
	members, err := s.merge(request.Members, originPushed, nil)
	var reply wire.Gossip
	if request.IsSaveRequired {
		if err != nil || s.FindSender(senderKey) == nil {
			return wire.StatusRefused.NewReply()
		}
		if err := s.saveChanges(); err != nil {
			s.logger.Warn("cannot save the member table", "error", err)
			return wire.StatusDiskFailed.NewReply()
		}
		standing := s.GetStanding()
		reply.Unconfirmed, reply.IsActivationUnconfirmed = standing.Unconfirmed, standing.IsActivationUnconfirmed
		if len(request.Members) > 0 && request.Members[0].State == identity.StateActive {
			members = append(members, s.listOwnPanel()...)
		}
	}
	s.mutex.RLock()
	for _, version := range slices.Compact(slices.Sorted(slices.Values(request.Requested))) {
		bucket := s.buckets[version%wire.BucketCount]
		if index, found := searchVersion(bucket, version); found {
			members = append(members, *bucket[index].member)
		}
	}
	s.mutex.RUnlock()
	reply.Members = members
	return wire.Encode(wire.StatusOK, &reply)
}

// listOwnPanel returns the panel with every change of the table. It tells a newcomer of the others that have entered it.
func (s *Service) listOwnPanel() []identity.Member {
	s.mutex.Lock()
	s.flushView()
	s.mutex.Unlock()
	return copyMembers(s.GetStanding().findPanel(s.position, 1))
}

// listEntries returns the entries of buckets, which have no tombstones.
func (s *Service) listEntries(buckets []uint8) (entries []*entry) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for bucket := range uint8(wire.BucketCount) {
		if slices.Contains(buckets, bucket) {
			entries = append(entries, s.buckets[bucket]...)
		}
	}
	return entries
}

func (s *Service) getDigests() [wire.BucketCount]wire.Version {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.digests
}

func (s *Service) computeTableDigest() (digest wire.Version) {
	for _, bucketDigest := range s.getDigests() {
		digest ^= bucketDigest
	}
	return digest
}

// handleCompareMembers answers wire.MethodCompareMembers.
func (s *Service) handleCompareMembers(request *wire.CompareMembers) transport.Message {
	var reply wire.CompareMembersReply
	for bucket, digest := range s.getDigests() {
		if digest != request.Digests[bucket] {
			reply.Buckets = append(reply.Buckets, uint8(bucket))
		}
	}
	for _, known := range s.listEntries(reply.Buckets) {
		reply.Versions = append(reply.Versions, known.version)
	}
	return wire.Encode(wire.StatusOK, &reply)
}

// SyncTable exchanges member records with peer in both directions, or joins an exchange that is in progress.
// The returned signal is notified when the exchange has ended. SyncTable never blocks.
func (s *Service) SyncTable(peer *identity.Member) sched.Signal {
	done, publicKey := s.runtime.NewSignal(), peer.Certificate.PublicKey
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.syncs[publicKey] = append(s.syncs[publicKey], done); len(s.syncs[publicKey]) == 1 {
		s.runtime.Go(func() {
			s.exchangeTables(peer)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.flushView()
			for _, waiter := range s.syncs[publicKey] {
				waiter.Notify()
			}
			delete(s.syncs, publicKey)
		})
	}
	return done
}

// SyncTableOnMismatch calls SyncTable if reply shows that the peer's table differs, and returns nil otherwise.
func (s *Service) SyncTableOnMismatch(reply rpc.Reply) sched.Signal {
	if status := reply.GetStatus(); status != wire.StatusViewMismatch && status != wire.StatusUnknownPeer {
		return nil
	}
	return s.SyncTable(reply.Peer)
}

func (s *Service) exchangeTables(peer *identity.Member) {
	request := wire.Encode(wire.MethodCompareMembers, &wire.CompareMembers{Digests: s.getDigests()})
	difference, _ := rpc.Decode[wire.CompareMembersReply](s.client.Call(peer, transport.ClassControl, request, controlTimeout))
	if difference == nil || len(difference.Buckets) > wire.BucketCount {
		return
	}
	unmatched := make(map[wire.Version]bool, len(difference.Versions))
	for _, version := range difference.Versions {
		unmatched[version] = true
	}
	var offered []identity.Member
	for _, known := range s.listEntries(difference.Buckets) {
		if !unmatched[known.version] {
			offered = append(offered, *known.member)
		}
		delete(unmatched, known.version)
	}
	requested := slices.Sorted(maps.Keys(unmatched))
	// The second pass sends the tombstones that supersede records received in the first.
	for range 2 {
		var corrections []identity.Member
		for len(offered)+len(requested) > 0 {
			page := wire.Gossip{Members: offered[:min(len(offered), gossipPageSize)], Requested: requested[:min(len(requested), gossipPageSize)]}
			offered, requested = offered[len(page.Members):], requested[len(page.Requested):]
			reply, _ := rpc.Decode[wire.Gossip](s.client.Call(peer, transport.ClassControl, wire.Encode(wire.MethodGossip, &page), controlTimeout))
			if reply == nil {
				return
			}
			newer, _ := s.merge(reply.Members, originPulled, peer)
			corrections = append(corrections, newer...)
		}
		offered = corrections
	}
}
