package membership

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

const (
	maxDisputedCount = 64
	// reservationTimeout covers a poll and the request for signatures that follows it.
	reservationTimeout = 2 * controlTimeout
	// attemptWindowFactor times the congestion is added to the window of attemptTime. The first of a member's monitors waits for 1/19 of it on average.
	attemptWindowFactor = 256
	// signatureTimeout outlasts a stall of the signers' disks. Each has saved its vote by then, so giving up earlier only repeats the work.
	signatureTimeout = 30 * time.Second
	// maxYieldCount bounds the delay that a collector whose attempts all fail, or a dishonest one, can cause.
	maxYieldCount = 4
)

func isEvictionQuorum(voteCount, panelSize int) bool {
	return voteCount > 0 && voteCount >= quorum.TwoThirds(panelSize)
}

// evictionMonitor decides when to ask for the eviction of members that do not answer this node's heartbeats.
// Their panels decide whether to evict them.
type evictionMonitor struct {
	service *Service
	// dueAt has the time of the next attempt for each silent member.
	dueAt map[placement.Position]attemptTime
	// running has the placement.Position of each running attempt.
	running sync.Map
}

// attemptTime is the time of an attempt to evict a member. About 18 nodes monitor each member, and a random delay lets one of them
// finish before the others start.
type attemptTime struct {
	earliest sched.Instant
	// delayPermille selects the delay within the window.
	delayPermille int
	// yieldCount is the number of times that the attempt of another monitor has postponed this one.
	yieldCount int
}

// isDue reports whether the attempt may start at now. The window grows with congestion, which slows each attempt and makes it fail more often.
func (a attemptTime) isDue(now sched.Instant, departureTimeout, congestion time.Duration) bool {
	window := departureTimeout/4 + attemptWindowFactor*congestion
	return now >= a.earliest.Add(window/1000*time.Duration(a.delayPermille))
}

// isSilent reports whether member was silent at the last update.
func (m *evictionMonitor) isSilent(member *identity.Member) bool {
	_, isSilent := m.dueAt[member.Position()]
	return isSilent
}

func (m *evictionMonitor) update(silent []*identity.Member) {
	s := m.service
	now, timeout, congestion := s.runtime.Now(), s.network.DepartureTimeout(), s.client.GetCongestion()
	s.mutex.Lock()
	due, isReaching := s.leases.disputed, s.leases.holder.IsReachingPanel(now)
	polled := s.leases.polled
	s.leases.disputed, s.leases.polled = nil, nil
	s.mutex.Unlock()
	dueAt := map[placement.Position]attemptTime{}
	for _, member := range silent {
		at, found := m.dueAt[member.Position()]
		switch {
		case !found:
			at = attemptTime{earliest: now.Add(timeout), delayPermille: sched.DrawInt(s.runtime, 1000)}
		case slices.Contains(polled, member.Position()) && at.yieldCount < maxYieldCount:
			at.earliest, at.yieldCount = max(at.earliest, now.Add(timeout/4)), at.yieldCount+1
		case at.isDue(now, timeout, congestion):
			due, at = append(due, member.Position()), attemptTime{earliest: now.Add(timeout / 4), delayPermille: sched.DrawInt(s.runtime, 1000)}
		}
		dueAt[member.Position()] = at
	}
	m.dueAt = dueAt
	for _, position := range due {
		if isReaching {
			m.startAttempt(position)
		}
	}
}

// startAttempt does nothing while the previous attempt for position is running.
func (m *evictionMonitor) startAttempt(position placement.Position) {
	_, isRunning := m.running.LoadOrStore(position, true)
	if !isRunning {
		m.service.runtime.Go(func() {
			m.service.collectEviction(position)
			m.running.Delete(position)
		})
	}
}

// collectEviction asks the panel of the member at position for votes, and publishes the eviction if it gets enough.
// It polls first, because each vote for an eviction that fails denies the member a grant until it raises its incarnation.
func (s *Service) collectEviction(position placement.Position) {
	view := s.GetStanding().View
	subject := view.GetMember(position)
	if subject == nil {
		return
	}
	evicted := *subject
	if s.requestVotes(view, subject, true) != nil {
		evicted.Evictions = s.requestVotes(view, subject, false)
	}
	if len(evicted.Evictions) == 0 {
		cancellation := wire.Encode(wire.MethodEvict, &wire.Evict{Position: position, Incarnation: subject.Incarnation, IsCanceled: true})
		fanout := s.client.NewFanout(transport.ClassControl, controlTimeout)
		for _, member := range view.findPanel(position, 1) {
			fanout.Send(member, cancellation)
		}
		return
	}
	s.logger.Info("evicted a member", "position", position, "vote_count", len(evicted.Evictions))
	s.storeMembers([]*identity.Member{&evicted}, originLocal)
}

// requestVotes returns the votes of the panel of subject, or nil unless they are a quorum. Those of a poll have no signatures.
func (s *Service) requestVotes(view *View, subject *identity.Member, isPoll bool) (votes []identity.EvictionVote) {
	timeout := signatureTimeout
	if isPoll {
		timeout = controlTimeout
	}
	panel, fanout := view.findPanel(subject.Position(), 1), s.client.NewFanout(transport.ClassControl, timeout)
	request := wire.Encode(wire.MethodEvict, &wire.Evict{Position: subject.Position(), Incarnation: subject.Incarnation, IsPoll: isPoll})
	for _, member := range panel {
		fanout.Send(member, request)
	}
	message, tally := subject.BuildEvictionMessage(s.network.Authority), lease.EvictionTally{PanelSize: len(panel)}
	var hidden lease.HiddenGrantTally
	var replacements lease.ReplacementTally
	for reply, ok := fanout.ReceiveUnlessStalled(timeout); ok; reply, ok = fanout.ReceiveUnlessStalled(timeout) {
		if vote, _ := rpc.Decode[wire.EvictReply](reply); vote != nil && (isPoll || reply.Peer.Certificate.PublicKey.Verify(message, vote.Signature)) {
			votes = append(votes, identity.EvictionVote{Signer: reply.Peer.Position(), Signature: vote.Signature})
			tally.AddVote(vote.IsWitness, int(vote.KnownPanelSize))
			hidden.AddVote(int(vote.UnacknowledgedCount), int(vote.RevokedCount), vote.IsWitness && vote.IsNewcomer)
			replacements.AddVote(vote.KnownPanelSize > 0, int(vote.MissedOrdinal)-1)
		}
		if tally.IsQuorum() || !view.isPanelQuorum(len(votes)+fanout.CountPending(), len(panel)) {
			timeout = controlTimeout
		}
	}
	if !view.isPanelQuorum(len(votes), len(panel)) {
		return nil
	}
	tally.WitnessCount = max(tally.WitnessCount, replacements.CountWitnesses())
	if !tally.IsQuorum() && !s.needsNoWitnesses(view, subject, tally, hidden.CountRevoked()) {
		s.logger.Warn("cannot evict a member, because much of its panel was evicted since its last heartbeat; revoke it if it is lost",
			"position", subject.Position(), "vote_count", tally.VoteCount, "witness_count", tally.WitnessCount)
		return nil
	}
	if !s.excludesHiddenGrants(view, subject, tally, &hidden) {
		s.logger.Warn("cannot evict a member, because revoked members may still grant it a lease; revoke it if it is lost", "position", subject.Position())
		return nil
	}
	return votes
}

// needsNoWitnesses is tally.NeedsNoWitnesses after a survey. It is false in a network that is too large for one.
func (s *Service) needsNoWitnesses(view *View, subject *identity.Member, tally lease.EvictionTally, revokedCount int) bool {
	if view.listSurveyed() == nil || !tally.NeedsNoWitnesses(1+revokedCount) {
		return false
	}
	return tally.NeedsNoWitnesses(1 + revokedCount + len(s.listOtherUnaware(view, subject)))
}

// listOtherUnaware returns the surveyed members other than subject that do not confirm the active members of view.
// A ping is not enough: a member can answer one and still count the grants of evicted or displaced members.
func (s *Service) listOtherUnaware(view *View, subject *identity.Member) []*identity.Member {
	unaware := slices.DeleteFunc(view.listSurveyed(), func(member *identity.Member) bool { return member == subject })
	fanout := s.client.NewFanout(transport.ClassControl, controlTimeout)
	request := wire.Encode(wire.MethodExcludeLeases, &wire.ExcludeLeases{ActiveDigest: view.computeActiveDigest()})
	for _, member := range unaware {
		fanout.Send(member, request)
	}
	for reply, ok := fanout.ReceiveUnlessStalled(controlTimeout); ok; reply, ok = fanout.ReceiveUnlessStalled(controlTimeout) {
		if reply.GetStatus() == wire.StatusOK {
			unaware = slices.DeleteFunc(unaware, func(member *identity.Member) bool { return member == reply.Peer })
		}
	}
	return unaware
}

// excludesHiddenGrants is hidden.ExcludesLease, or else listWithoutLease. It counts the silent members only if the result depends on them.
// Without a survey, every member that a newcomer has displaced from the panel knows of that.
func (s *Service) excludesHiddenGrants(view *View, subject *identity.Member, tally lease.EvictionTally, hidden *lease.HiddenGrantTally) bool {
	surveyed := slices.DeleteFunc(view.listSurveyed(), func(member *identity.Member) bool { return member == subject })
	if hidden.SilentCount = len(surveyed); hidden.ExcludesLease(tally) {
		return true
	}
	silent := s.listOtherUnaware(view, subject)
	hidden.SilentCount = len(silent)
	return hidden.ExcludesLease(tally) || surveyed != nil && slices.Contains(s.listWithoutLease(view, append(silent, subject)), subject)
}

// handleEvict answers wire.MethodEvict from the member with collectorKey.
func (s *Service) handleEvict(collectorKey identity.PublicKey, request *wire.Evict) transport.Message {
	if request.Position == s.position {
		s.supersedeEviction(request.Incarnation)
	}
	subject, reply := s.decideEviction(collectorKey, request)
	if subject == nil {
		return wire.StatusRefused.NewReply()
	}
	if request.IsPoll {
		return wire.Encode(wire.StatusOK, &reply)
	}
	if subject.IsPresent() {
		if err := s.state.saveVotes(); err != nil {
			s.logger.Warn("cannot save an eviction vote", "error", err)
			return wire.StatusDiskFailed.NewReply()
		}
	}
	reply.Signature = s.key.Sign(subject.BuildEvictionMessage(s.network.Authority))
	return wire.Encode(wire.StatusOK, &reply)
}

// decideEviction returns the member to vote against, or nil, and the unsigned vote. Unless request is a poll,
// that incarnation gets no lease from this node from then on.
func (s *Service) decideEviction(collectorKey identity.PublicKey, request *wire.Evict) (subject *identity.Member, vote wire.EvictReply) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.table.entries[request.Position]
	switch {
	case request.IsCanceled:
		s.leases.reservations.Cancel(collectorKey, request.Position)
		return nil, vote
	case known == nil || known.member.Incarnation != request.Incarnation || request.Position == s.position:
		return nil, vote
	case !known.member.IsPresent():
		return known.member, wire.EvictReply{IsWitness: true}
	}
	if request.IsPoll && collectorKey != s.key.Public() && len(s.leases.polled) < maxDisputedCount {
		s.leases.polled = append(s.leases.polled, request.Position)
	}
	s.flushView() // A vote must not be forgotten because the view lacks its subject.
	standing, now, grantor := s.GetStanding(), s.runtime.Now(), &s.leases.grantor
	signer := lease.Signer{
		HasLease: standing.HasLease(now), IsOnPanel: standing.isOnPanel(request.Position), Silence: s.leases.holder.MeasureSilence(known.lastHeardAt, now),
		IsAbstaining: standing.IsActivationUnconfirmed || now < s.confirmation.abstainingUntil,
	}
	hasVoted := grantor.HasVoted(getMemberID(known.member))
	if !signer.MaySign(s.network.DepartureTimeout()) || !hasVoted && !s.keepsGroupsFull(known.member) {
		return nil, vote
	}
	if request.IsPoll {
		s.leases.reservations.Add(lease.Reservation{Collector: collectorKey, Subject: request.Position, ExpiresAt: now.Add(reservationTimeout)})
	} else if !hasVoted {
		grantor.Votes = append(grantor.Votes, getMemberID(known.member))
	}
	return known.member, s.buildVote(known.member)
}

// keepsGroupsFull drops the votes that have been decided, and reports whether every ring keeps a group of active members
// if the others, the reserved ones and the announced exits succeed together with one against subject. The caller holds mutex.
func (s *Service) keepsGroupsFull(subject *identity.Member) bool {
	view, grantor := s.GetStanding().View, &s.leases.grantor
	grantor.Votes = slices.DeleteFunc(grantor.Votes, func(vote lease.MemberID) bool {
		member := view.GetMember(vote.Position)
		return member == nil || member.Incarnation > vote.Incarnation
	})
	excluded := append(s.leases.reservations.ListSubjects(s.runtime.Now()), subject.Position())
	excluded = append(excluded, s.leases.exits.ListSubjects()...)
	for _, vote := range grantor.Votes {
		excluded = append(excluded, vote.Position)
	}
	return subject.State != identity.StateActive || view.Ring.HasFullGroups(excluded...)
}

// checkEviction returns an error unless the votes of evicted, which supersedes known, are acceptable.
func (s *Service) checkEviction(evicted, known *identity.Member) error {
	standing := s.GetStanding()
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
	if known != nil && known.IsPresent() && evicted.Position() != s.position && len(s.leases.disputed) < maxDisputedCount && !slices.Contains(s.leases.disputed, evicted.Position()) {
		s.leases.disputed = append(s.leases.disputed, evicted.Position())
	}
	return fmt.Errorf("eviction of %s has %d valid votes from a panel of %d", evicted.Position(), voteCount, size)
}
