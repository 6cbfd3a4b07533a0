package membership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/gossip"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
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

// recordMerger verifies member records, stores them in the table, and reports each change to the jobs that depend on it.
type recordMerger struct {
	*nodeContext
	state        *statestore.Store
	confirmation *confirmationState
	directory    *memberDirectory
	publisher    *localStatePublisher
	gossip       *gossip.Spreader
	views        *viewBuilder
	own          *ownRecordWriter
	leases       *leaseHolder
	grants       *leaseGrantor
	voter        *evictionVoter
	disputes     *disputeResolver
	generations  *generationSwitcher
	retirer      *retirer

	// verifyMutex precedes updateMutex. It spans the verification and the storage of records, so that concurrent messages verify each only once.
	verifyMutex sync.Mutex
	// conflictingKey, if not nil, is another member with this node's position.
	conflictingKey atomic.Pointer[identity.PublicKey]
}

// storeMember is table.StoreMember, and also notes what the change means for this node. The caller holds mutex.
func (m *recordMerger) storeMember(member *identity.Member) bool {
	previous := m.directory.table.FindMember(member.Position())
	if !m.directory.table.StoreMember(member, m.runtime.Now(), m.runtime.WallTime()) {
		return false
	}
	m.state.NoteChange()
	m.grants.revocations.AddMember(member, previous)
	m.directory.recovery.AddMember(member)
	m.voter.noteMember(member)
	localState := m.publisher.GetLocalState()
	if localState == nil { // The table is being loaded.
		return true
	}
	m.state.LimitUnsavedChanges()
	m.grants.countRemoval(member, previous)
	snapshot, tenure := &m.directory.table.Retirement.Snapshot, membertable.GetTenure(member)
	if snapshot.Retires(tenure) || member.Position() == m.position && snapshot.Omits(tenure) {
		m.retirer.requestPass()
	}
	// Gossip can skip an eviction, and deliver only the return that follows it.
	if previous != nil && previous.IsPresent() && (!member.IsPresent() || member.State == identity.StateJoining && member.Incarnation > previous.Incarnation) {
		m.state.NoteRemoval()
	}
	// In a small network this may be the only address at which the node can find the others after a crash. A large one would save all the time.
	if member.IsPresent() && localState.MemberCount <= memberview.MaxSurveyedCount && (previous == nil || !slices.Equal(previous.Addresses, member.Addresses)) {
		m.state.RequestSave()
	}
	m.gossip.NoteReceived(member)
	if member.State != identity.StateDeparted && (previous == nil || previous.State != identity.StateRevoked) {
		m.views.noteDeparture(member)
	}
	m.leases.noteMember(member)
	if localState.IsActivationUnconfirmed {
		m.confirmation.noteMember(member, previous)
	}
	return true
}

// mergePushed is merge for members from the peer with senderKey. Unless that is a present member once its own record is stored,
// it changes nothing else but by revocations, which only the authority can sign.
func (m *recordMerger) mergePushed(senderKey identity.PublicKey, members []identity.Member) (newer []identity.Member, isMember bool, err error) {
	isPresent := func() bool {
		sender := m.directory.FindSender(senderKey)
		return sender != nil && sender.IsPresent()
	}
	if !isPresent() {
		own := slices.DeleteFunc(slices.Clone(members), func(member identity.Member) bool { return member.Certificate.PublicKey != senderKey })
		if newer, err = m.merge(own, originPushed, nil); !isPresent() {
			revocations := slices.DeleteFunc(slices.Clone(members), func(member identity.Member) bool { return member.State != identity.StateRevoked })
			_, revocationErr := m.merge(revocations, originPushed, nil)
			if m.directory.IsKeyRevoked(senderKey) { // It never becomes present, so it has no other way to learn of departures.
				newer = m.listSuperseding(members)
			}
			return newer, false, cmp.Or(err, revocationErr)
		}
	}
	newer, err = m.merge(members, originPushed, nil)
	return newer, true, err
}

// ApplyRevocations verifies, stores and spreads revocations.
func (m *recordMerger) ApplyRevocations(revocations []identity.Member) error {
	for index := range revocations {
		if state := revocations[index].State; state != identity.StateRevoked {
			return fmt.Errorf("record at index %d has state %.32q, expected %q", index, state, identity.StateRevoked)
		}
	}
	_, err := m.merge(revocations, originLocal, nil)
	m.state.RequestSave()
	return err
}

// listSuperseding returns the known records that supersede any of members.
func (m *recordMerger) listSuperseding(members []identity.Member) (newer []identity.Member) {
	for index := range members {
		if known := m.directory.FindMember(members[index].Position()); known != nil && identity.CompareMembers(&members[index], known) < 0 {
			newer = append(newer, *known)
		}
	}
	return newer
}

// merge stores the valid records that supersede known ones. It returns the known records that supersede any of members
// or show its sender a later generation, and the first reason for a rejection. replier is the peer that returned members, or nil unless they were pulled.
func (m *recordMerger) merge(members []identity.Member, from origin, replier *identity.Member) (newer []identity.Member, firstErr error) {
	if !slices.ContainsFunc(members, m.isSuperseding) { // Most heartbeats must not wait for the verification of other records.
		return m.listSuperseding(members), nil
	}
	var urgentVersion tableVersion
	m.verifyMutex.Lock()
	accepted, newer, firstErr := m.selectSuperseding(members, replier)
	if len(accepted) > 0 {
		urgentVersion = m.updateTable(accepted, from)
	}
	if m.verifyMutex.Unlock(); urgentVersion != 0 {
		m.views.publishVersion(urgentVersion)
	}
	return newer, firstErr
}

func (m *recordMerger) isSuperseding(member identity.Member) bool {
	known := m.directory.FindMember(member.Position())
	return known == nil || identity.CompareMembers(&member, known) > 0
}

// selectSuperseding is merge, but returns the records in place of storing them.
func (m *recordMerger) selectSuperseding(members []identity.Member, replier *identity.Member) (accepted []*identity.Member, newer []identity.Member, firstErr error) {
	generation, hasEarlierGeneration := m.directory.GetGeneration(), false
	for _, member := range members {
		known, order := m.directory.FindMember(member.Position()), 1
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
				firstErr = m.generations.noteLaterGeneration(&member, replier)
			}
			continue
		}
		localState := m.publisher.GetLocalState()
		err := localState.CheckNotRetired(&member, known)
		if err == nil || known == nil && lifecycle.MayKeepRetired(&member, localState.IsSelfCurrent()) {
			err = cmp.Or(member.VerifyUpdate(m.network.Authority, known), m.checkReturn(&member, known), m.checkNotVoid(&member, known))
		}
		if err == nil && member.State != identity.StateRevoked { // The holder of a certificate can strip its ring prefixes.
			err = m.network.CheckRingCount(member.Certificate)
		}
		if err == nil && member.Position() == m.position && member.Certificate.PublicKey != m.key.Public() {
			m.conflictingKey.Store(&member.Certificate.PublicKey)
			err = errors.New(describePositionConflict(m.position, member.Certificate.PublicKey))
		}
		if err == nil && len(member.Evictions) > 0 {
			if err = m.disputes.checkEviction(&member, known); err != nil && replier != nil {
				m.disputes.disputeEviction(&member, replier)
			}
		}
		if err == nil {
			accepted = append(accepted, &member)
		} else if firstErr == nil {
			firstErr = err
			m.logger.Debug("rejected a member record", "error", err)
		}
	}
	if hasEarlierGeneration && len(newer) == 0 {
		newer = append(newer, *m.publisher.GetLocalState().Self)
	}
	return accepted, newer, firstErr
}

// storeMembers returns once the view has those of members that are near the node, apart from pushed arrivals.
func (m *recordMerger) storeMembers(members []*identity.Member, from origin) {
	if urgentVersion := m.updateTable(members, from); urgentVersion != 0 {
		m.views.publishVersion(urgentVersion)
	}
}

// updateTable returns the version that the caller must publish, or zero if the changes may wait for the view delay.
func (m *recordMerger) updateTable(members []*identity.Member, from origin) tableVersion {
	m.updateMutex.Lock()
	defer m.updateMutex.Unlock()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var relayed []*identity.Member
	isChanged, isUrgent, mayWait := false, from == originLocal, from == originPushed
	for _, member := range members {
		if member.Position() == m.position {
			member = lifecycle.AdoptRecord(m.directory.getSelf(), member)
		}
		previous := m.directory.table.FindMember(member.Position())
		if !m.storeMember(member) {
			continue
		}
		if lifecycle.IsActivation(member, previous) && m.publisher.GetLocalState().missesActivations(m.runtime.Now()) {
			m.publisher.updateLocalState(func(localState *LocalState) { localState.addMissedActivation(member.Position()) })
		}
		// No verdict relies on an old eviction as a former holder, because a pull can be late by any time.
		isUnseen := from == originHistory && len(member.Evictions) > 0 && (previous == nil || !previous.IsPresent())
		isNear := m.publisher.GetLocalState().IsInNeighborhood(member)
		if isUnseen {
			m.views.noteUnseenEviction(member, isNear)
		} else if isNear && member.State == identity.StateDeparted {
			m.views.noteFinishedLeave(member, previous)
		}
		isChanged, isUrgent = true, isUrgent || isNear && (from != originHistory || previous != nil && previous.IsPresent())
		mayWait = mayWait && (!isNear || isArrival(member, previous))
		if m.directory.findOtherPosition() == member {
			m.logger.Error(describeSharedKey(member.Position()))
			m.leases.dropLease()
		}
		switch {
		case member.Position() == m.position:
			// The node was evicted or has an old disk. Neither its lease nor its comparisons apply to the adopted record.
			m.leases.holder.NoteAdoptedRecord(previous, member)
			m.own.repairSelf()
			if m.leases.dropLease(); !lifecycle.IsEvictionOf(previous, member) {
				m.publisher.updateLocalState(func(localState *LocalState) { localState.hasLostTable = true })
			}
		case from == originLocal:
			m.gossip.Announce(member)
		case from == originPushed || from == originPulled && len(members) <= memberrpc.SampleSize: // A few pulled records are news that overtook its gossip.
			relayed = append(relayed, member)
		}
	}
	if !isChanged {
		return 0
	}
	// With several rings, the targets of a relay are no nearer to a record's member than any others.
	if m.gossip.Relay(relayed, isUrgent && m.network.GetRingCount() == 1); !isUrgent {
		m.views.deferChange()
		return 0
	}
	return m.views.addUrgentChange(mayWait)
}

// isArrival reports whether member, which supersedes previous unless that is nil, removes its member from no group by itself.
func isArrival(member, previous *identity.Member) bool {
	state := member.GetState()
	return (state == identity.StateJoining || state == identity.StateActive) && (previous == nil || !previous.IsPresent() || previous.Incarnation == member.Incarnation)
}

// checkReturn returns an error if member, which supersedes known, would bring a revoked key back at another position.
func (m *recordMerger) checkReturn(member, known *identity.Member) error {
	if known != nil && !known.IsPresent() && member.IsPresent() && m.directory.IsKeyRevoked(member.Certificate.PublicKey) {
		return fmt.Errorf("member %s cannot return, because its public key %s is revoked", member.Position(), member.Certificate.PublicKey)
	}
	return nil
}
