package membership

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

const (
	// exchangeIntervalPerMember bounds how long a missed gossip message stays unrepaired: 2 minutes at 40,000 members.
	// There some record is always in flight, so the digests differ in every round.
	exchangeIntervalPerMember = 3 * time.Millisecond
	maxHeartbeatInterval      = 10 * time.Second
	firstRetryInterval        = 100 * time.Millisecond
	// maxRetryInterval is how long a node that was cut off may take to notice that it is connected again.
	maxRetryInterval = 3 * time.Second
	// partialTimeoutDivisor bounds the part of a heartbeat interval by which a failed partial round delays the full one.
	partialTimeoutDivisor = 4
	// quietJitterDivisor narrows the jitter after a partial round in which every member replied.
	quietJitterDivisor = 8
)

func getHeartbeatInterval(network *identity.Network) time.Duration {
	return min(network.LeaseDuration()/4, maxHeartbeatInterval)
}

func (s *Service) getExchangeInterval() time.Duration {
	return min(time.Duration(len(s.GetStanding().members))*exchangeIntervalPerMember, s.network.LeaseDuration()/2)
}

// computeRoundTimeout returns how long a round waits for its replies. Without a lease it grows with retryDelay,
// the result of rpc.Client.GetRetryDelay, because a reply after the timeout starts no lease.
func computeRoundTimeout(network *identity.Network, hasLease bool, retryDelay time.Duration) time.Duration {
	if hasLease { // Late replies extend it, and a longer wait would delay the next round.
		return getHeartbeatInterval(network)
	}
	return min(getHeartbeatInterval(network)+retryDelay, network.LeaseDuration()/2)
}

func newRetryBackoff(network *identity.Network) sched.Backoff {
	return sched.Backoff{First: firstRetryInterval, Max: min(getHeartbeatInterval(network), maxRetryInterval)}
}

// heartbeater is the task that sends the node's heartbeats.
type heartbeater struct {
	service *Service
	// processID tells this process from another with the same key.
	processID uint64
	// signal starts the next round at once.
	signal      sched.Signal
	contacts    contactHistory
	lateReplies lateReplySet
	// tableSources has the members whose tables of sourceGeneration a lost one includes.
	tableSources     []placement.Position
	sourceGeneration identity.Generation
	// nextExchangeAt is the earliest time at which a node with a lease acts on a differing table digest.
	nextExchangeAt sched.Instant

	// partialIndex counts the partial rounds. If the previous round was one, it went to partialMembers at partialSentAt.
	partialIndex   int
	partialMembers []*identity.Member
	partialSentAt  sched.Instant
}

func (h *heartbeater) run() {
	s := h.service
	monitor, backoff, generation := evictionMonitor{service: s}, newRetryBackoff(s.network), s.getGeneration()
	// A saved table usually names a live panel, and so does one that has just changed this node's record.
	for isPanelKnown := s.hasLeaseBasis(); ; {
		if current := s.getGeneration(); current != generation { // The panel is about to enter it too.
			generation = current
			backoff.Reset()
		}
		if s.retryReturn(); !s.hasLease() && !isPanelKnown {
			h.syncWithAnyMember()
		}
		startedAt, interval := s.runtime.Now(), getHeartbeatInterval(s.network)
		silent, isQuiet := h.runPartialRound(monitor.isSilent)
		if !isQuiet {
			silent = h.runFullRound()
		}
		monitor.update(h.lateReplies.removeFrom(silent))
		s.expireLedger()
		if standing, now := s.GetStanding(), s.runtime.Now(); standing.HasLease(now) {
			if backoff.Reset(); !standing.HasSupport(now) || standing.IsAwaitingTestimony { // The delay doubles with each round.
				interval = min(interval, now.Sub(standing.LeasedAt)+firstRetryInterval+s.client.GetRetryDelay())
			}
		} else {
			interval = backoff.NextDelay() + min(s.client.GetRetryDelay(), s.network.LeaseDuration()) // A longer silence could end in an eviction.
		}
		delay := sched.AddJitter(s.runtime, interval)
		if isQuiet {
			// The longest delay bounds the pause that a lease survives. Staying close to it saves 18% of the heartbeats.
			longestDelay := interval * 5 / 4
			delay = longestDelay - (longestDelay-delay)/quietJitterDivisor
		}
		isPanelKnown = h.signal.Wait(delay - s.runtime.Now().Sub(startedAt))
	}
}

// syncWithAnyMember updates a table that may be too old to name a live panel. It returns after the first exchange.
func (h *heartbeater) syncWithAnyMember() {
	s := h.service
	fanout := s.client.NewFanout(transport.ClassControl, controlTimeout)
	fanout.Observe = h.observeReply
	for _, candidates := range [][]*identity.Member{s.bootstrap, s.GetStanding().members, s.GetStanding().evicted} {
		for range min(len(candidates), gossipFanout) {
			if peer := candidates[sched.DrawInt(s.runtime, len(candidates))]; peer.Certificate.PublicKey != s.key.Public() && peer.State != identity.StateRevoked {
				fanout.Send(peer, wire.MethodPing.NewRequest())
			}
		}
	}
	for reply, ok := fanout.ReceiveUnlessStalled(time.Second); ok; reply, ok = fanout.ReceiveUnlessStalled(time.Second) {
		if reply.GetStatus() == wire.StatusOK {
			s.SyncTable(reply.Peer).Wait(getHeartbeatInterval(s.network))
			return
		}
	}
}

func (h *heartbeater) observeReply(reply rpc.Reply) {
	h.contacts.addReply(reply, h.service.runtime.Now())
}

// runFullRound sends a heartbeat to the panel and to both neighbors. It returns the members that gave no healthy reply.
func (h *heartbeater) runFullRound() (silent []*identity.Member) {
	standing, position := h.service.GetStanding(), h.service.position
	panel := standing.findPanel(position, 1)
	h.partialMembers = nil
	silent, _ = h.runRound(standing.Self, panel, appendDistinct(slices.Clone(panel), standing.listNeighbors(position, 1)...), false)
	return silent
}

// runPartialRound sends a heartbeat to the next lease quorum of the panel and to one neighbor, and reports whether they all replied
// and renewed the lease. Two such rounds in a row reach a majority of the panel. The members for which isSilent holds are not among those:
// they get a heartbeat in every round, whose reply is not awaited, and are returned.
func (h *heartbeater) runPartialRound(isSilent func(*identity.Member) bool) (silent []*identity.Member, isRenewed bool) {
	s := h.service
	standing, sentAt := s.GetStanding(), s.runtime.Now()
	panel, neighbors := standing.findPanel(s.position, 1), standing.listNeighbors(s.position, 1)
	responsive := slices.DeleteFunc(slices.Clone(panel), isSilent)
	// During a congestion the replies that extend the support are on their way, and a full round would only delay them.
	isSupportEnding := standing.SupportExpiry < sentAt.Add(s.network.LeaseDuration()/4) && s.client.GetCongestion() == 0
	if len(neighbors) == 0 || len(responsive) < quorum.Majority(len(panel)) || !standing.HasSupport(sentAt) || isSupportEnding || standing.IsAwaitingTestimony {
		return nil, false
	}
	h.partialIndex++
	members := make([]*identity.Member, quorum.OverOneThird(len(panel)))
	for offset := range members {
		members[offset] = responsive[(h.partialIndex*len(members)+offset)%len(responsive)]
	}
	targets := slices.DeleteFunc(appendDistinct(slices.Clone(members), neighbors[h.partialIndex%len(neighbors)]), isSilent)
	silent = slices.DeleteFunc(appendDistinct(slices.Clone(panel), neighbors...), func(member *identity.Member) bool { return !isSilent(member) })
	switch missing, isQueued := h.runRound(standing.Self, panel, targets, true); {
	case isQueued:
		return silent, true
	case len(missing) > 0 || s.GetStanding().LeaseExpiry <= standing.LeaseExpiry:
		return nil, false
	}
	for _, member := range silent {
		s.client.Send(member, transport.ClassControl, h.buildRequest(standing.Self, panel), s.network.LeaseDuration(), func(reply rpc.Reply) {
			h.observeReply(reply)
			if !s.IsKeyRevoked(member.Certificate.PublicKey) {
				h.lateReplies.addReply(reply)
			}
		})
	}
	reached := slices.DeleteFunc(panel, func(member *identity.Member) bool {
		return !slices.Contains(h.partialMembers, member) && !slices.Contains(members, member)
	})
	if len(reached) >= quorum.Majority(len(panel)) {
		s.notePanelReached(h.partialSentAt)
	}
	h.partialMembers, h.partialSentAt = members, sentAt
	return silent, true
}

func (h *heartbeater) buildRequest(self *identity.Member, panel []*identity.Member) transport.Message {
	s, claim := h.service, h.service.sealer.getClaim()
	return wire.Encode(wire.MethodHeartbeat, &wire.Heartbeat{
		Sender: *self, DiskFailed: s.isDiskFailed(), PanelSize: uint8(len(panel)), ProcessID: h.processID,
		PredecessorID: claim.PredecessorID, EarlierID: claim.EarlierID,
		RevocationDigest: s.getRevocationDigest(), FullDigest: s.computeFullDigest(), NotaryDigest: s.notaries.ComputeDigest(), MaxFeatureLevel: s.features.maxLevel,
	})
}

// runRound takes ownership of targets, and returns those that gave no healthy reply.
// isQueued reports that a partial round has ended before it could tell a silent member from a queue that delays all of them.
func (h *heartbeater) runRound(self *identity.Member, panel, targets []*identity.Member, isPartial bool) (silent []*identity.Member, isQueued bool) {
	s := h.service
	round, timeout := s.beginLeaseRound(self, panel), computeRoundTimeout(s.network, s.hasLease(), s.client.GetRetryDelay())
	fanout := s.client.NewFanout(transport.ClassControl, s.network.LeaseDuration())
	fanout.Observe = func(reply rpc.Reply) {
		if h.observeReply(reply); reply.Elapsed > timeout {
			h.lateReplies.addReply(reply)
		}
	}
	if isPartial {
		fanout.Quorum, fanout.QuorumTimeout = len(targets), timeout/partialTimeoutDivisor // One wake-up for all replies.
	}
	s.sendToAll(fanout, targets, h.buildRequest(self, panel))
	silent = targets
	// A member is missing from a partial round only once it is much slower than the others.
	missingTimeout := sched.Forever
	var tombstoneSources []*identity.Member
	for isTableCompared := s.hasLease() && round.SentAt < h.nextExchangeAt; s.GetStanding().Self.Incarnation == self.Incarnation; {
		receive := fanout.Receive
		if !s.hasLease() || s.GetStanding().IsAwaitingTestimony {
			receive = fanout.ReceiveUnlessStalled // The next round may find members that have a lease by now.
		}
		message, ok := receive(min(timeout, missingTimeout) - s.runtime.Now().Sub(round.SentAt))
		if !ok {
			break
		}
		if message.GetStatus() == wire.StatusRefused { // The reason may be a statement that this node lacks.
			s.features.StartFetch(message.Peer)
		}
		if isPartial {
			missingTimeout = 2*message.Elapsed + timeout/partialTimeoutDivisor
		}
		reply := decodeHeartbeatReply(message)
		if reply == nil || s.IsKeyRevoked(message.Peer.Certificate.PublicKey) {
			continue
		}
		_, _ = s.merge(reply.Newer[:min(len(reply.Newer), 1)], originPulled, message.Peer) // An invalid record is ignored.
		if !identity.ExtractGeneration(self.Incarnation).Includes(reply.Incarnation) && self.State != identity.StateRevoked {
			continue // Its table and its lease say nothing about this generation.
		}
		s.features.NoteDigest(message.Peer, reply.StatementDigest)
		s.passNotaryCheckpoints(message.Peer, reply)
		// Only full rounds collect enough reports of a duplicate process.
		if !reply.DiskFailed && (!isPartial || !reply.IsInterleaved) {
			silent = slices.DeleteFunc(silent, func(member *identity.Member) bool { return member == message.Peer })
		}
		if reply.IsTableEstablished && s.getTableState() == lifecycle.TableLost && h.recoverTable(message.Peer, reply) {
			h.signal.Notify() // The panel of this round is from the lost table.
			return nil, false
		}
		if !isTableCompared && reply.TableDigest != s.computeTableDigest() {
			isTableCompared = true
			h.nextExchangeAt = round.SentAt.Add(s.getExchangeInterval())
			s.SyncTable(message.Peer)
		}
		if reply.TombstoneDigest != s.getTombstoneDigest() {
			tombstoneSources = append(tombstoneSources, message.Peer)
		}
		if slices.Contains(panel, message.Peer) {
			s.addPanelReply(round, message.Peer.Position(), reply, false)
			s.startFirstTombstonePull(tombstoneSources)
		}
	}
	s.startTombstonePull(tombstoneSources)
	s.finishLeaseRound(round)
	isQueued = fanout.CountPending() > len(targets)/2 && missingTimeout > timeout
	if fanout.CountPending() > 0 && s.mayExtendLease(round) {
		s.runtime.Go(func() { s.addLateReplies(round, panel, fanout) })
	}
	return silent, isQueued
}

// decodeHeartbeatReply returns nil unless the member that was asked has answered. Its key may run at another position.
func decodeHeartbeatReply(message rpc.Reply) *wire.HeartbeatReply {
	if reply, _ := rpc.Decode[wire.HeartbeatReply](message); reply != nil && reply.Position == message.Peer.Position() {
		return reply
	}
	return nil
}

// mayExtendLease reports whether the node has a lease that ends before one from round would.
func (s *Service) mayExtendLease(round *lease.Round) bool {
	return s.hasLease() && s.GetStanding().LeaseExpiry < round.SentAt.Add(s.network.LeaseDuration())
}

// addLateReplies takes over a finished round, so that a lease survives a panel that is slower than the heartbeat interval.
func (s *Service) addLateReplies(round *lease.Round, panel []*identity.Member, fanout *rpc.Fanout) {
	for s.mayExtendLease(round) && fanout.CountPending() > 0 {
		message, _ := fanout.Receive(getHeartbeatInterval(s.network) / partialTimeoutDivisor)
		if reply := decodeHeartbeatReply(message); reply != nil && slices.Contains(panel, message.Peer) {
			s.addPanelReply(round, message.Peer.Position(), reply, true)
		}
	}
}
