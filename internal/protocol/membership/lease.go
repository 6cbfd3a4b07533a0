package membership

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/cleanstop"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// This file applies the rules of package lease to the table and the standing.

// leaseState is the node's part in its own lease and in those of others.
type leaseState struct {
	holder     lease.Holder
	grantor    lease.Grantor
	duplicates lease.DuplicateDetector
	restarts   cleanstop.Tracker
	// isDuplicated is the verdict of duplicates at the last round. The node takes no lease while it is set.
	isDuplicated bool
	// evictedSinceLapse has the evictions that the node has learned of since it last held a lease. It survives restarts.
	evictedSinceLapse []lease.MemberID
	// polled has the members that other collectors have tried to evict since the last round of heartbeats.
	polled []placement.Position
	// matchingHistories has the members of the panel that have had the same tombstones and statements as this process.
	matchingHistories []placement.Position
	// latestEvictions has the last evictions that missedRemovals has counted in this process, in that order.
	latestEvictions []placement.Position
	// disputed has the members with an eviction that did not verify in this view.
	disputed       []placement.Position
	disputes       disputeQueue
	revocations    revocationLog
	reservations   lease.Reservations
	exits          lease.ExitReservations
	missedRemovals missedRemovalsByGrantee
}

func newLeaseState(network *identity.Network) leaseState {
	interval := getHeartbeatInterval(network)
	return leaseState{
		holder:         lease.Holder{LeaseDuration: network.LeaseDuration(), ProofTimeout: interval},
		duplicates:     lease.DuplicateDetector{Retention: 3 * interval},
		exits:          lease.ExitReservations{},
		missedRemovals: missedRemovalsByGrantee{},
	}
}

func getMemberID(member *identity.Member) lease.MemberID {
	return lease.MemberID{Position: member.Position(), Incarnation: member.Incarnation}
}

func (s *Service) hasLease() bool { return s.GetStanding().HasLease(s.runtime.Now()) }

// hasLeaseBasis reports whether the node has held a lease since it last joined.
func (s *Service) hasLeaseBasis() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.leases.holder.Basis.Panel) > 0
}

// beginLeaseRound must precede the heartbeats that carry self to panel.
func (s *Service) beginLeaseRound(self *identity.Member, panel []*identity.Member) *lease.Round {
	current := lease.Basis{Incarnation: self.Incarnation, Panel: make([]lease.MemberID, len(panel))}
	for index, member := range panel {
		current.Panel[index] = getMemberID(member)
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.leases.holder.BeginRound(s.runtime.Now(), current, func(id lease.MemberID) bool {
		known := s.table.findMember(id.Position)
		return known != nil && known.Incarnation == id.Incarnation && len(known.Evictions) == 0
	})
}

// addPanelReply counts the reply of the member at position, and starts or extends the lease if round allows that.
// A reply that isLate follows finishLeaseRound. It starts no lease, because a later round may have replaced the basis of this one.
func (s *Service) addPanelReply(round *lease.Round, position placement.Position, reply *wire.HeartbeatReply, isLate bool) {
	from := lease.MemberID{Position: position, Incarnation: reply.Incarnation}
	round.AddReply(lease.Reply{From: from, IsGranted: reply.Granted, IsLeased: reply.Leased, IsEvictionSigned: reply.EvictionSigned})
	if round.IsGranted(false) {
		s.saveFirstTable()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sealer.isStopped {
		return
	}
	s.notePanelHistory(position, reply)
	s.sealer.addTestimony(from, cleanstop.Testimony(reply.Testimony))
	standing, now, expiry := *s.GetStanding(), s.runtime.Now(), round.SentAt.Add(s.network.LeaseDuration())
	if isLate && !standing.HasLease(now) || !s.tableState.AllowsLeases() || s.findOtherPosition() != nil || s.features.isOutdated() {
		return
	}
	if reply.IsInterleaved {
		s.leases.duplicates.AddInterleaving(position, now)
	}
	if expiry > standing.SupportExpiry && round.ExcludesStaleSide() {
		standing.SupportExpiry = expiry
		s.standing.Store(new(standing))
	}
	if expiry <= max(now, standing.LeaseExpiry) || !s.isRoundCurrent(round) || s.leases.isDuplicated || !round.IsGranted(standing.HasLease(now)) {
		return
	}
	if !s.excludesEarlierGeneration(round) {
		return
	}
	if s.leases.evictedSinceLapse = nil; s.leases.holder.AcceptGrants(round) {
		s.state.noteChange()
	}
	if standing.HasLease(now) {
		standing.LeaseExpiry = expiry
		s.standing.Store(&standing)
		return
	}
	s.logger.Info("acquired a lease")
	s.updateStanding(func(standing *Standing) {
		standing.Ledger.RestartCatchUp()
		standing.hasLapsed, standing.LeasedAt, standing.LeaseExpiry = standing.LeasedAt != 0, now, expiry
	})
}

// isRoundCurrent reports whether the incarnation that sent round is still present. The caller holds mutex.
func (s *Service) isRoundCurrent(round *lease.Round) bool {
	return s.getSelf().IsPresent() && s.getSelf().Incarnation == round.GetIncarnation()
}

func (s *Service) finishLeaseRound(round *lease.Round) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.checkForDuplicate(); !s.isRoundCurrent(round) || s.leases.isDuplicated || s.sealer.isStopped {
		return
	}
	s.sealer.finishRound()
	switch s.leases.holder.FinishRound(round, s.runtime.Now(), s.hasLease()) {
	case lease.ActionRaiseIncarnation:
		if s.getSelf().State != identity.StateJoining { // That would restart the join, for a claim that may be false.
			s.raiseIncarnation()
		}
	case lease.ActionAssumeEviction:
		s.logger.Warn("the node may have been evicted while it had no lease", "incarnation", round.GetIncarnation())
		s.sealer.dropClaim()
		s.changeLedger(s.addUnknownSuccessors)
		s.raiseIncarnation()
	}
}

// addUnknownSuccessors is for a node that may have been evicted by members that have been evicted since. Any of those may have
// succeeded it. They are named with their next incarnation, because a source that knows only of their eviction cannot vouch for their records.
func (s *Service) addUnknownSuccessors(ledger *voting.Ledger) {
	ledger.LoseRecords(record.RangeSet{record.FullRange})
	for _, evicted := range s.leases.evictedSinceLapse {
		s.addFormerHolder(ledger, voting.Tenure{Position: evicted.Position, Incarnation: evicted.Incarnation + 1}, s.GetStanding().Retained)
	}
	s.leases.evictedSinceLapse = nil
}

// raiseIncarnation requires mutex.
func (s *Service) raiseIncarnation() {
	next := *s.getSelf()
	next.Incarnation++
	s.beginTenure(next)
	s.publishView()
	s.heartbeats.signal.Notify()
}

// dropLease is for a node under whose identity records may have been acknowledged that its disk lacks. The caller holds mutex.
func (s *Service) dropLease() {
	s.sealer.dropClaim()
	s.updateStanding(func(standing *Standing) {
		standing.LeaseExpiry = 0
		standing.Ledger.RestartCatchUp()
		standing.Ledger.DistrustDisk(record.RangeSet{record.FullRange})
	})
	s.heartbeats.signal.Notify()
}

// checkForDuplicate requires mutex.
func (s *Service) checkForDuplicate() {
	if s.leases.duplicates.IsDuplicated(s.runtime.Now()) == s.leases.isDuplicated {
		return
	}
	if s.leases.isDuplicated = !s.leases.isDuplicated; s.leases.isDuplicated {
		s.logger.Error(duplicateProcessText)
		s.dropLease()
		return
	}
	s.logger.Info("an alarm has cleared", "alarm", duplicateProcessText)
	if s.repairSelf() {
		s.publishView()
	}
}

func (s *Service) notePanelReached(sentAt sched.Instant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leases.holder.NotePanelReached(sentAt, s.runtime.Now())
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
	reply := wire.HeartbeatReply{Position: s.position, Newer: newer, DiskFailed: s.isUnfit(), TableDigest: s.computeTableDigest()}
	s.mutex.Lock()
	reply.TombstoneDigest, reply.IsTableEstablished = s.table.tombstones.digest, s.tableState == lifecycle.TableEstablished
	standing, now := s.GetStanding(), s.runtime.Now()
	reply.StatementDigest = s.features.GetSet().GetDigest()
	if request.NotaryDigest != s.notaries.ComputeDigest() {
		reply.NotaryCheckpoints = s.notaries.ListCheckpoints()
	}
	reply.Leased, reply.Incarnation = standing.HasLease(now), standing.Self.Incarnation
	if known := s.table.entries[request.Sender.Position()]; known != nil && known.member.Certificate.PublicKey == senderKey {
		s.recordGrantee(request)
		s.leases.exits.NoteHeartbeat(request.Sender.Position(), now)
		if position := request.Sender.Position(); s.leases.grantor.FindGrantee(position) != nil {
			claim := cleanstop.Claim{PredecessorID: request.PredecessorID, EarlierID: request.EarlierID}
			reply.Testimony = uint8(s.leases.restarts.AddHeartbeat(position, request.ProcessID, claim, reply.Leased))
		}
		reply.IsInterleaved, known.processID = known.processID != 0 && known.processID != request.ProcessID, request.ProcessID
		isFit := !request.DiskFailed && s.features.allowsBuild(request.MaxFeatureLevel) && s.checkNotVoid(known.member, nil) == nil
		if known.member.IsPresent() && known.member.Incarnation == request.Sender.Incarnation && isFit && !s.table.isKeyRevoked(senderKey) {
			known.lastHeardAt = now
			reply.EvictionSigned = s.leases.grantor.HasVoted(getMemberID(known.member))
			reply.Granted = !reply.EvictionSigned && !standing.IsActivationUnconfirmed && s.tableState.AllowsLeases() && !s.sealer.isStopped
		}
	}
	s.mutex.Unlock()
	return wire.Encode(wire.StatusOK, &reply)
}
