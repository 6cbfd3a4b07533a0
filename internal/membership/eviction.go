package membership

import (
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	maxDisputedCount = 64
	// evictionReporterQuorum is one more than the dishonest members that a write quorum tolerates.
	evictionReporterQuorum = quorum.Intersecting
)

func isEvictionQuorum(voteCount, panelSize int) bool {
	return voteCount > 0 && voteCount >= quorum.TwoThirds(panelSize)
}

// evictionMonitor decides when to ask for the eviction of members that do not answer this node's heartbeats.
// Their panels decide whether to evict them.
type evictionMonitor struct {
	service *Service
	// dueAt has the time of the next attempt for each silent member.
	dueAt map[placement.Position]sched.Instant
}

func (m *evictionMonitor) update(silent []*identity.Member) {
	s := m.service
	now, timeout := s.runtime.Now(), s.network.DepartureTimeout()
	s.mutex.Lock()
	due, isReaching := s.disputed, now < s.reachingUntil
	s.disputed = nil
	s.mutex.Unlock()
	dueAt := map[placement.Position]sched.Instant{}
	for _, member := range silent {
		at, found := m.dueAt[member.Position()]
		if !found {
			at = now.Add(timeout)
		} else if now >= at {
			due, at = append(due, member.Position()), now.Add(timeout/4)
		} else {
			dueAt[member.Position()] = at
			continue
		}
		// About 18 nodes monitor each member. The random delay lets one of them finish before the others start.
		dueAt[member.Position()] = at.Add(timeout / 4000 * time.Duration(sched.DrawInt(s.runtime, 1000)))
	}
	m.dueAt = dueAt
	for _, position := range due {
		if isReaching {
			s.runtime.Go(func() { s.collectEviction(position) })
		}
	}
}

// collectEviction asks the panel of the member at position for votes, and publishes the eviction if it gets enough.
func (s *Service) collectEviction(position placement.Position) {
	view := s.GetStanding().View
	subject := view.GetMember(position)
	if subject == nil {
		return
	}
	panel, evicted := view.findPanel(position, 1), *subject
	fanout := s.client.NewFanout(transport.ClassControl, controlTimeout)
	for _, member := range panel {
		fanout.Send(member, wire.Encode(wire.MethodEvict, &wire.Evict{Position: position, Incarnation: subject.Incarnation}))
	}
	message, witnessCount := subject.BuildEvictionMessage(s.network.Authority), 0
	for reply, ok := fanout.ReceiveUnlessStalled(controlTimeout); ok; reply, ok = fanout.ReceiveUnlessStalled(controlTimeout) {
		if vote, _ := rpc.Decode[wire.EvictReply](reply); vote != nil && reply.Peer.Certificate.PublicKey.Verify(message, vote.Signature) {
			evicted.Evictions = append(evicted.Evictions, identity.EvictionVote{Signer: reply.Peer.Position(), Signature: vote.Signature})
			if vote.IsWitness {
				witnessCount++
			}
		}
	}
	switch {
	case !view.isPanelQuorum(len(evicted.Evictions), len(panel)):
	case witnessCount < quorum.OverOneThird(len(panel)): // The members that the signers have replaced could still give two thirds of the grants.
		s.logger.Warn("cannot evict a member, because most of its panel was evicted since its last heartbeat; revoke it if it is lost", "position", position, "witness_count", witnessCount)
	default:
		s.logger.Info("evicted a member", "position", position, "vote_count", len(evicted.Evictions))
		s.storeMembers([]*identity.Member{&evicted}, originLocal)
	}
}

// handleEvict answers wire.MethodEvict.
func (s *Service) handleEvict(request *wire.Evict) transport.Message {
	subject, isWitness := s.decideEviction(request)
	if subject == nil {
		return wire.StatusRefused.NewReply()
	}
	if subject.IsPresent() {
		if err := s.saveVotes(); err != nil {
			s.logger.Warn("cannot save an eviction vote", "error", err)
			return wire.StatusDiskFailed.NewReply()
		}
	}
	return wire.Encode(wire.StatusOK, &wire.EvictReply{Signature: s.key.Sign(subject.BuildEvictionMessage(s.network.Authority)), IsWitness: isWitness})
}

// decideEviction returns the member to sign for, or nil. From then on that incarnation gets no lease from this node.
func (s *Service) decideEviction(request *wire.Evict) (subject *identity.Member, isWitness bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known, now := s.entries[request.Position], s.runtime.Now()
	switch {
	case known == nil || known.member.Incarnation != request.Incarnation || request.Position == s.position:
		return nil, false
	case !known.member.IsPresent():
		return known.member, true
	case s.GetStanding().IsActivationUnconfirmed || now < s.abstainingUntil:
		return nil, false
	case !s.GetStanding().HasLease(now): // This node may have been evicted, and replaced on the panel by a member that grants leases.
		return nil, false
	case now >= s.reachingUntil || now.Sub(max(known.lastHeardAt, s.reachingSince)) < s.network.DepartureTimeout():
		return nil, false
	}
	s.flushView() // A vote must not be forgotten because the view lacks its subject.
	// The collector may not know of a newcomer that has displaced this node from the panel.
	if !s.GetStanding().isOnPanel(request.Position) || !s.hasSignedEviction(known.member) && !s.addEvictionVote(known.member) {
		return nil, false
	}
	return known.member, s.isWitness(known.member)
}

// addEvictionVote returns false if this node's votes could then leave fewer than 7 active members. The caller holds mutex.
func (s *Service) addEvictionVote(subject *identity.Member) bool {
	view := s.GetStanding().View
	s.signedEvictions = slices.DeleteFunc(s.signedEvictions, func(signed wire.Evict) bool {
		member := view.GetMember(signed.Position)
		return member == nil || member.Incarnation > signed.Incarnation
	})
	excluded := []placement.Position{subject.Position()}
	for _, signed := range s.signedEvictions {
		excluded = append(excluded, signed.Position)
	}
	if subject.State == identity.StateActive && !view.Ring.HasFullGroups(excluded...) {
		return false
	}
	s.signedEvictions = append(s.signedEvictions, wire.Evict{Position: subject.Position(), Incarnation: subject.Incarnation})
	return true
}

// hasSignedEviction requires mutex.
func (s *Service) hasSignedEviction(member *identity.Member) bool {
	return slices.ContainsFunc(s.signedEvictions, func(signed wire.Evict) bool {
		return signed.Position == member.Position() && signed.Incarnation >= member.Incarnation
	})
}

// corroborateEviction records that reporter has an eviction of position that does not verify in this view, and reports whether
// to adopt it. The table may be too old, or too new, to identify the panel that signed it.
func (s *Service) corroborateEviction(position placement.Position, reporter *identity.Member) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.entries[position]
	if known == nil {
		return false
	}
	if !slices.Contains(known.evictionReporters, reporter.Certificate.PublicKey) {
		known.evictionReporters = append(known.evictionReporters, reporter.Certificate.PublicKey)
	}
	return len(known.evictionReporters) >= evictionReporterQuorum
}

// checkEviction returns an error unless the votes of evicted, which supersedes known, are acceptable.
func (s *Service) checkEviction(evicted, known *identity.Member) error {
	standing := s.GetStanding()
	if known != nil && known.Incarnation == evicted.Incarnation && !known.IsPresent() {
		return nil
	}
	signers, voteCount := standing.findPanel(evicted.Position(), panelSlack), 0
	message := evicted.BuildEvictionMessage(s.network.Authority)
	size := len(standing.findPanel(evicted.Position(), 1))
	for _, vote := range evicted.Evictions {
		index := slices.IndexFunc(signers, func(signer *identity.Member) bool { return signer.Position() == vote.Signer })
		if index >= 0 && signers[index].Certificate.PublicKey.Verify(message, vote.Signature) {
			signers, voteCount = slices.Delete(signers, index, index+1), voteCount+1
		}
		if isEvictionQuorum(voteCount, size) {
			return nil
		}
	}
	// The panel may have changed since the votes. Members that accepted the eviction vote again when this node asks them.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known != nil && evicted.Position() != s.position && len(s.disputed) < maxDisputedCount && !slices.Contains(s.disputed, evicted.Position()) {
		s.disputed = append(s.disputed, evicted.Position())
	}
	return fmt.Errorf("eviction of %s has %d valid votes from a panel of %d", evicted.Position(), voteCount, size)
}

// runEvictedProbes offers the table to the evicted members between this node and the next present one, so that each has one such node.
// Every member that they know may have left while they were cut off, and they could then never find the network again.
func (s *Service) runEvictedProbes() {
	for {
		sched.Sleep(s.runtime, sched.AddJitter(s.runtime, s.network.LeaseDuration()))
		for evicted, count := s.listEvictedSuccessors(), 0; len(evicted) > 0 && count < gossipFanout; count++ {
			index := sched.DrawInt(s.runtime, len(evicted))
			s.SyncTable(evicted[index])
			evicted = slices.Delete(evicted, index, index+1)
		}
	}
}

func (s *Service) listEvictedSuccessors() (evicted []*identity.Member) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	ownIndex, _ := searchMembers(s.members, s.position)
	for offset := 1; offset < len(s.members); offset++ {
		member := s.members[(ownIndex+offset)%len(s.members)]
		if member.IsPresent() {
			break
		} else if len(member.Evictions) > 0 {
			evicted = append(evicted, member)
		}
	}
	return evicted
}
