package membership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

// origin tells merge how far to trust records and whether to spread them.
type origin int

const (
	originPushed  origin = iota // gossip from a peer
	originPulled                // the reply to a request of this node
	originLocal                 // an eviction that this node collected, or an operator's revocation
	originHistory               // tombstones of any age
)

// storeMember is table.storeMember, and also notes what the change means for this node. The caller holds mutex.
func (s *Service) storeMember(member *identity.Member) bool {
	previous := s.table.findMember(member.Position())
	if !s.table.storeMember(member, s.runtime.Now(), s.runtime.WallTime()) {
		return false
	}
	s.state.noteChange()
	s.leases.revocations.addMember(member, previous)
	s.recovery.addMember(member)
	if member.GetState() != identity.StateActive {
		delete(s.leases.exits, member.Position())
	}
	standing := s.GetStanding()
	if standing == nil { // The table is being loaded.
		return true
	}
	if s.leases.missedRemovals.addMember(member, previous) {
		s.leases.noteEviction(member.Position())
	}
	if snapshot := &s.table.retirement.snapshot; snapshot.Retires(getTenure(member)) || member.Position() == s.position && snapshot.Omits(getTenure(member)) {
		s.retirer.requestPass()
	}
	// Gossip can skip an eviction, and deliver only the return that follows it.
	if previous != nil && previous.IsPresent() && (!member.IsPresent() || member.State == identity.StateJoining && member.Incarnation > previous.Incarnation) {
		s.state.noteRemoval()
	}
	// In a small network this may be the only address at which the node can find the others after a crash. A large one would save all the time.
	if member.IsPresent() && len(standing.members) <= maxSurveyedCount && (previous == nil || !slices.Equal(previous.Addresses, member.Addresses)) {
		s.state.requestSave()
	}
	s.gossip.recent.noteReceived(member)
	if member.State != identity.StateDeparted && (previous == nil || previous.State != identity.StateRevoked) {
		s.noteDeparture(member)
	}
	if len(member.Evictions) > 0 && !s.hasLease() {
		s.leases.evictedSinceLapse = append(s.leases.evictedSinceLapse, getMemberID(member))
	}
	if standing.IsActivationUnconfirmed && member.GetState() == identity.StateActive && (previous == nil || previous.GetState() != identity.StateActive) &&
		!slices.Contains(s.confirmation.laterActivations, member.Position()) {
		s.confirmation.laterActivations = append(s.confirmation.laterActivations, member.Position())
	}
	return true
}

// mergePushed is merge for members from the peer with senderKey. Unless that is a present member once its own record is stored,
// it changes nothing else but by revocations, which only the authority can sign.
func (s *Service) mergePushed(senderKey identity.PublicKey, members []identity.Member) (newer []identity.Member, isMember bool, err error) {
	isPresent := func() bool {
		sender := s.FindSender(senderKey)
		return sender != nil && sender.IsPresent()
	}
	if !isPresent() {
		own := slices.DeleteFunc(slices.Clone(members), func(member identity.Member) bool { return member.Certificate.PublicKey != senderKey })
		if newer, err = s.merge(own, originPushed, nil); !isPresent() {
			revocations := slices.DeleteFunc(slices.Clone(members), func(member identity.Member) bool { return member.State != identity.StateRevoked })
			_, revocationErr := s.merge(revocations, originPushed, nil)
			if s.IsKeyRevoked(senderKey) { // It never becomes present, so it has no other way to learn of departures.
				newer = s.listSuperseding(members)
			}
			return newer, false, cmp.Or(err, revocationErr)
		}
	}
	newer, err = s.merge(members, originPushed, nil)
	return newer, true, err
}

// listSuperseding returns the known records that supersede any of members.
func (s *Service) listSuperseding(members []identity.Member) (newer []identity.Member) {
	for index := range members {
		if known := s.FindMember(members[index].Position()); known != nil && identity.CompareMembers(&members[index], known) < 0 {
			newer = append(newer, *known)
		}
	}
	return newer
}

// merge stores the valid records that supersede known ones. It returns the known records that supersede any of members
// or show its sender a later generation, and the first reason for a rejection. replier is the peer that returned members, or nil unless they were pulled.
func (s *Service) merge(members []identity.Member, from origin, replier *identity.Member) (newer []identity.Member, firstErr error) {
	accepted, newer, firstErr := s.selectSuperseding(members, replier)
	if len(accepted) > 0 {
		s.storeMembers(accepted, from)
	}
	return newer, firstErr
}

// selectSuperseding is merge, but returns the records in place of storing them.
func (s *Service) selectSuperseding(members []identity.Member, replier *identity.Member) (accepted []*identity.Member, newer []identity.Member, firstErr error) {
	generation, hasEarlierGeneration := s.getGeneration(), false
	for _, member := range members {
		known, order := s.FindMember(member.Position()), 1
		if known != nil {
			order = identity.CompareMembers(&member, known)
		}
		if order < 0 {
			newer = append(newer, *known)
		}
		if order <= 0 {
			continue
		}
		if identity.ExtractGeneration(member.Incarnation) < generation {
			hasEarlierGeneration = true
			continue
		} else if !generation.Includes(member.Incarnation) {
			if firstErr == nil {
				firstErr = s.noteLaterGeneration(&member, replier)
			}
			continue
		}
		err := s.GetStanding().checkNotRetired(&member, known)
		if err == nil {
			err = cmp.Or(member.VerifyUpdate(s.network.Authority, known), s.checkReturn(&member, known), s.checkNotVoid(&member, known))
		}
		if err == nil && member.State != identity.StateRevoked { // The holder of a certificate can strip its ring prefixes.
			err = s.network.CheckRingCount(member.Certificate)
		}
		if err == nil && member.Position() == s.position && member.Certificate.PublicKey != s.key.Public() {
			s.conflictingKey.Store(&member.Certificate.PublicKey)
			err = errors.New(describePositionConflict(s.position, member.Certificate.PublicKey))
		}
		if err == nil && len(member.Evictions) > 0 {
			if err = s.checkEviction(&member, known); err != nil && replier != nil {
				s.disputeEviction(&member, replier)
			}
		}
		if err == nil {
			accepted = append(accepted, &member)
		} else if firstErr == nil {
			firstErr = err
			s.logger.Debug("rejected a member record", "error", err)
		}
	}
	if hasEarlierGeneration && len(newer) == 0 {
		newer = append(newer, *s.GetStanding().Self)
	}
	return accepted, newer, firstErr
}

// storeMembers returns once the view has those of members that are near the node.
func (s *Service) storeMembers(members []*identity.Member, from origin) {
	if urgentVersion := s.updateTable(members, from); urgentVersion != 0 {
		s.publishVersion(urgentVersion)
	}
}

// updateTable returns the version that the caller must publish, or zero if the changes may wait for the view delay.
func (s *Service) updateTable(members []*identity.Member, from origin) tableVersion {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var relayed []*identity.Member
	isChanged, isUrgent := false, from == originLocal
	for _, member := range members {
		if member.Position() == s.position {
			member = lifecycle.AdoptRecord(s.getSelf(), member)
		}
		previous, departureCount := s.table.findMember(member.Position()), len(s.departures)
		if !s.storeMember(member) {
			continue
		}
		// No verdict relies on an old eviction as a former holder, because a pull can be late by any time.
		isUnseen := from == originHistory && len(member.Evictions) > 0 && (previous == nil || !previous.IsPresent())
		isNear := s.GetStanding().isInNeighborhood(member)
		if isUnseen {
			s.departures = s.departures[:departureCount]
		}
		if isUnseen && isNear {
			s.unseenVersion = s.tableVersion + 1
		}
		isChanged, isUrgent = true, isUrgent || isNear && (from != originHistory || previous != nil && previous.IsPresent())
		if s.findOtherPosition() == member {
			s.logger.Error(describeSharedKey(member.Position()))
			s.dropLease()
		}
		switch {
		case member.Position() == s.position:
			// The node was evicted or has an old disk. Neither its lease nor its comparisons apply to the adopted record.
			s.repairSelf()
			s.dropLease()
		case from == originLocal:
			s.gossip.announce(member)
		case from == originPushed || from == originPulled && len(members) <= gossipFanout: // A few pulled records are news that overtook its gossip.
			relayed = append(relayed, member)
		}
	}
	if !isChanged {
		return 0
	}
	s.tableVersion++
	// With several rings, the targets of a relay are no nearer to a record's member than any others.
	if s.gossip.relay(relayed, isUrgent && s.network.GetRingCount() == 1); !isUrgent {
		s.viewSignal.Notify()
		return 0
	}
	if s.urgentVersion = s.tableVersion; s.getSelf() != s.GetStanding().Self {
		s.publishView()
	}
	return s.urgentVersion
}

// ApplyRevocations verifies, stores and spreads revocations.
func (s *Service) ApplyRevocations(revocations []identity.Member) error {
	for index := range revocations {
		if state := revocations[index].State; state != identity.StateRevoked {
			return fmt.Errorf("record at index %d has state %.32q, expected %q", index, state, identity.StateRevoked)
		}
	}
	_, err := s.merge(revocations, originLocal, nil)
	s.state.requestSave()
	return err
}
