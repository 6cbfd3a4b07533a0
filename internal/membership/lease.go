package membership

import (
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
	// maxHeartbeatInterval bounds how long a missed gossip message stays unrepaired.
	maxHeartbeatInterval = 10 * time.Second
	// firstRetryInterval doubles with each round that ends without a lease.
	firstRetryInterval = 100 * time.Millisecond
	// maxRetryInterval is how long a node that was cut off may take to notice that it is connected again.
	maxRetryInterval = 3 * time.Second
	// partialTimeoutDivisor bounds the part of a heartbeat interval by which a failed partial round delays the full one.
	partialTimeoutDivisor = 4
	// quietJitterDivisor narrows the jitter after a partial round in which every member replied.
	quietJitterDivisor = 8
)

func (s *Service) getHeartbeatInterval() time.Duration {
	return min(s.network.LeaseDuration()/4, maxHeartbeatInterval)
}

func (s *Service) runHeartbeats() {
	monitor, previous := evictionMonitor{service: s}, partialRound{}
	for retryInterval, roundIndex := firstRetryInterval, 0; ; roundIndex++ {
		if !s.GetStanding().HasLease(s.runtime.Now()) {
			s.syncWithAnyMember()
		}
		startedAt, interval := s.runtime.Now(), s.getHeartbeatInterval()
		var silent []*identity.Member
		isQuiet := len(monitor.dueAt) == 0 && s.runPartialRound(roundIndex, &previous)
		if !isQuiet {
			silent, previous = s.runFullRound(), partialRound{}
		}
		monitor.update(silent)
		s.expireLedger()
		if s.GetStanding().HasLease(s.runtime.Now()) {
			retryInterval = firstRetryInterval
		} else {
			interval, retryInterval = min(interval, retryInterval), min(2*retryInterval, maxRetryInterval)
		}
		delay := sched.AddJitter(s.runtime, interval)
		if isQuiet {
			// The longest delay bounds the pause that a lease survives. Staying close to it saves 18% of the heartbeats.
			longestDelay := interval * 5 / 4
			delay = longestDelay - (longestDelay-delay)/quietJitterDivisor
		}
		s.heartbeatSignal.Wait(delay - s.runtime.Now().Sub(startedAt))
	}
}

// syncWithAnyMember updates a table that may be too old to name a live panel. It returns after the first exchange.
func (s *Service) syncWithAnyMember() {
	view := s.GetStanding().View
	fanout := s.client.NewFanout(transport.ClassControl, controlTimeout)
	for _, candidates := range [][]*identity.Member{s.bootstrap, view.members} {
		for range min(len(candidates), gossipFanout) {
			if peer := candidates[sched.DrawInt(s.runtime, len(candidates))]; peer.Certificate.PublicKey != s.key.Public() {
				fanout.Send(peer, wire.MethodPing.NewRequest())
			}
		}
	}
	for reply, ok := fanout.ReceiveUnlessStalled(time.Second); ok; reply, ok = fanout.ReceiveUnlessStalled(time.Second) {
		if reply.GetStatus() == wire.StatusOK {
			s.SyncTable(reply.Peer).Wait(s.getHeartbeatInterval())
			return
		}
	}
}

// heartbeatTally counts the panel's replies to one round of heartbeats.
type heartbeatTally struct {
	panelSize, replyCount, grantCount, leasedGrantCount int
}

// isLeaseGranted holds for more than a third of the panel with leases of their own, or two thirds in any state.
// Either set intersects the two thirds that an eviction needs.
func (t heartbeatTally) isLeaseGranted() bool {
	return t.leasedGrantCount >= quorum.OverOneThird(t.panelSize) || t.grantCount >= quorum.TwoThirds(t.panelSize)
}

// runFullRound sends a heartbeat to the panel and to both ring neighbors. It returns the members that gave no healthy reply.
func (s *Service) runFullRound() (silent []*identity.Member) {
	standing := s.GetStanding()
	panel := standing.findPanel(s.position, 1)
	return s.runHeartbeatRound(standing, panel, appendDistinct(slices.Clone(panel), standing.listNeighbors(s.position, 1)...), false)
}

// partialRound is a round of heartbeats to members of the panel that all replied.
type partialRound struct {
	members []*identity.Member
	sentAt  sched.Instant
}

// runPartialRound sends a heartbeat to the next lease quorum of the panel and to one ring neighbor, and reports whether they all replied
// and renewed the lease. Together with the members of previous, which it replaces, they are more than half of the panel.
func (s *Service) runPartialRound(roundIndex int, previous *partialRound) bool {
	standing, current := s.GetStanding(), partialRound{sentAt: s.runtime.Now()}
	panel, neighbors := standing.findPanel(s.position, 1), standing.listNeighbors(s.position, 1)
	if len(panel) == 0 || len(neighbors) == 0 || !standing.HasLease(current.sentAt) {
		return false
	}
	targetCount := quorum.OverOneThird(len(panel))
	for offset := range targetCount {
		current.members = append(current.members, panel[(roundIndex*targetCount+offset)%len(panel)])
	}
	targets := appendDistinct(slices.Clone(current.members), neighbors[roundIndex%len(neighbors)])
	if len(s.runHeartbeatRound(standing, panel, targets, true)) > 0 || s.GetStanding().LeaseExpiry <= standing.LeaseExpiry {
		return false
	}
	reached := slices.DeleteFunc(slices.Clone(panel), func(member *identity.Member) bool {
		return !slices.Contains(previous.members, member) && !slices.Contains(current.members, member)
	})
	s.finishHeartbeatRound(standing.Self, previous.sentAt, len(reached) >= quorum.Majority(len(panel)), false)
	*previous = current
	return true
}

// runHeartbeatRound takes ownership of targets, and returns those that gave no healthy reply.
func (s *Service) runHeartbeatRound(standing *Standing, panel, targets []*identity.Member, isPartial bool) (silent []*identity.Member) {
	silent, sentAt := targets, s.runtime.Now()
	fanout := s.client.NewFanout(transport.ClassControl, s.network.LeaseDuration())
	if isPartial {
		fanout.Quorum = len(targets) // One wake-up for all replies.
	}
	request := wire.Encode(wire.MethodHeartbeat, &wire.Heartbeat{Sender: *standing.Self, DiskFailed: s.isDiskFailed()})
	// The dials are spaced in the background, so that the first replies can grant the lease before the last dial.
	var dialDelay time.Duration
	for _, member := range silent {
		if s.client.IsConnected(member) {
			fanout.Send(member, request)
		} else {
			fanout.SendAfter(dialDelay, member, request)
			dialDelay += dialInterval
		}
	}
	tally, deadline := heartbeatTally{panelSize: len(panel)}, sentAt.Add(s.getHeartbeatInterval())
	if isPartial {
		deadline = sentAt.Add(s.getHeartbeatInterval() / partialTimeoutDivisor)
	}
	isEvictionSigned, isTableCompared := false, false
	for {
		receive := fanout.Receive
		if !s.GetStanding().HasLease(s.runtime.Now()) {
			receive = fanout.ReceiveUnlessStalled // The next round may find members that have a lease by now.
		}
		message, ok := receive(deadline.Sub(s.runtime.Now()))
		if !ok {
			break
		}
		reply, _ := rpc.Decode[wire.HeartbeatReply](message)
		if reply == nil {
			continue
		}
		_, _ = s.merge(reply.Newer[:min(len(reply.Newer), 1)], originPulled, message.Peer) // An invalid record is ignored.
		if !reply.DiskFailed {
			silent = slices.DeleteFunc(silent, func(member *identity.Member) bool { return member == message.Peer })
		}
		if !isTableCompared && reply.TableDigest != s.computeTableDigest() {
			isTableCompared = true
			s.SyncTable(message.Peer)
		}
		if !slices.Contains(panel, message.Peer) {
			continue
		}
		isEvictionSigned = isEvictionSigned || reply.EvictionSigned
		if tally.replyCount++; reply.Granted {
			tally.grantCount++
			if reply.Leased {
				tally.leasedGrantCount++
			}
		}
		if tally.isLeaseGranted() && s.GetStanding().Self.Incarnation == standing.Self.Incarnation {
			s.extendLease(sentAt)
		}
	}
	// A new incarnation restarts a join, so a joining node that still gets its lease ignores the claim, which may be false.
	isEvictionSigned = isEvictionSigned && (standing.Self.State != identity.StateJoining || !tally.isLeaseGranted())
	s.finishHeartbeatRound(standing.Self, sentAt, tally.replyCount >= quorum.Majority(len(panel)), isEvictionSigned)
	return silent
}

func (s *Service) finishHeartbeatRound(self *identity.Member, sentAt sched.Instant, isPanelReached, isEvictionSigned bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !isPanelReached {
		return
	}
	if now := s.runtime.Now(); now >= s.reachingUntil {
		s.reachingSince = now
	}
	s.reachingUntil = max(s.reachingUntil, sentAt.Add(s.network.LeaseDuration()))
	// No reply carried a departure, so the eviction failed. Its signers grant leases only to a later incarnation.
	if isEvictionSigned && self.IsPresent() && s.entries[s.position].member == self && !s.isDiskFailed() && sentAt >= s.nextRaiseAt {
		s.nextRaiseAt = sentAt.Add(s.network.LeaseDuration())
		next := *self
		next.Incarnation++
		s.signSelf(next)
		// The eviction may have succeeded, and a restart of the whole network forgotten it. The node has then missed writes.
		s.updateStanding(s.distrustAfterEviction)
		s.publishView()
		s.heartbeatSignal.Notify()
	}
}

// handleHeartbeat answers wire.MethodHeartbeat from the peer with senderKey.
func (s *Service) handleHeartbeat(senderKey identity.PublicKey, request *wire.Heartbeat) transport.Message {
	if request.Sender.Certificate.PublicKey != senderKey {
		return wire.StatusMalformed.NewReply()
	}
	newer, err := s.merge([]identity.Member{request.Sender}, originPushed, nil)
	if err != nil {
		return wire.StatusRefused.NewReply()
	}
	reply := wire.HeartbeatReply{Newer: newer, DiskFailed: s.isDiskFailed(), TableDigest: s.computeTableDigest()}
	s.mutex.Lock()
	now := s.runtime.Now()
	standing := s.GetStanding()
	reply.Leased = standing.HasLease(now)
	if known := s.entries[request.Sender.Position()]; known != nil && known.member.Certificate.PublicKey == senderKey {
		s.recordHeartbeat(known.member.Position())
		if known.member.IsPresent() && known.member.Incarnation == request.Sender.Incarnation && !request.DiskFailed {
			known.lastHeardAt = now
			reply.EvictionSigned = s.hasSignedEviction(known.member)
			reply.Granted = !reply.EvictionSigned && !standing.IsActivationUnconfirmed
		}
	}
	s.mutex.Unlock()
	return wire.Encode(wire.StatusOK, &reply)
}
