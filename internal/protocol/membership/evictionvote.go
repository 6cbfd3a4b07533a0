package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// evictionVoter votes on the evictions and exits of the members on whose panel the node is.
type evictionVoter struct {
	*nodeContext
	state        *statestore.Store
	confirmation *confirmationState
	directory    *memberDirectory
	publisher    *localStatePublisher
	views        *viewBuilder
	leases       *leaseHolder
	grants       *leaseGrantor
	disputes     *disputeResolver

	voterState // protected by mutex
}

// voterState lasts for one generation of the network.
type voterState struct {
	// polled has the members that other collectors have tried to evict since the last round of heartbeats.
	polled       []placement.Position
	reservations lease.Reservations
	exits        lease.ExitReservations
}

func newVoterState() voterState { return voterState{exits: lease.ExitReservations{}} }

// noteMember must be called with every record that the table stores. The caller holds mutex.
func (v *evictionVoter) noteMember(member *identity.Member) {
	if member.GetState() != identity.StateActive {
		delete(v.exits, member.Position())
	}
}

// takePolled returns and clears polled. The caller holds mutex.
func (v *evictionVoter) takePolled() (polled []placement.Position) {
	polled, v.polled = v.polled, nil
	return polled
}

// handleEvict answers wire.MethodEvict from the member with collectorKey.
func (v *evictionVoter) handleEvict(collectorKey identity.PublicKey, request *wire.Evict) transport.Message {
	if request.Position == v.position {
		v.disputes.supersedeEviction(request.Incarnation)
	}
	subject, reply := v.decideEviction(collectorKey, request)
	if subject == nil {
		return wire.StatusRefused.NewReply()
	}
	if request.IsPoll {
		return wire.Encode(wire.StatusOK, &reply)
	}
	if subject.IsPresent() {
		if err := v.state.SaveVotes(); err != nil {
			v.logger.Warn("cannot save an eviction vote", "error", err)
			return wire.StatusDiskFailed.NewReply()
		}
	}
	reply.Signature = v.key.Sign(subject.BuildEvictionMessage(v.network.Authority))
	return wire.Encode(wire.StatusOK, &reply)
}

// decideEviction returns the member to vote against, or nil, and the unsigned vote. Unless request is a poll,
// that incarnation gets no lease from this node from then on.
func (v *evictionVoter) decideEviction(collectorKey identity.PublicKey, request *wire.Evict) (subject *identity.Member, vote wire.EvictReply) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	known := v.directory.table.FindEntry(request.Position)
	switch {
	case request.IsCanceled:
		v.reservations.Cancel(collectorKey, request.Position)
		return nil, vote
	case known == nil || known.Member.Incarnation != request.Incarnation || request.Position == v.position:
		return nil, vote
	case !known.Member.IsPresent():
		return known.Member, wire.EvictReply{IsWitness: true}
	}
	if request.IsPoll && collectorKey != v.key.Public() && len(v.polled) < maxDisputedCount {
		v.polled = append(v.polled, request.Position)
	}
	v.views.flushView() // A vote must not be forgotten because the view lacks its subject.
	localState, now, grantor := v.publisher.GetLocalState(), v.runtime.Now(), &v.grants.grantor
	signer := lease.Signer{
		HasLease: localState.HasLease(now), IsOnPanel: localState.IsOnPanel(request.Position), Silence: v.leases.measureSilence(known, now),
		IsAbstaining: localState.IsActivationUnconfirmed || now < v.confirmation.abstainingUntil,
	}
	hasVoted := grantor.HasVoted(getMemberID(known.Member))
	if !signer.MaySign(v.network.DepartureTimeout()) || !v.keepsGroupsFull(known.Member) {
		return nil, vote
	}
	if request.IsPoll {
		v.reservations.Add(lease.Reservation{Collector: collectorKey, Subject: request.Position, ExpiresAt: now.Add(reservationTimeout)})
	} else if !hasVoted {
		grantor.Votes = append(grantor.Votes, getMemberID(known.Member))
	}
	return known.Member, v.grants.buildVote(known.Member)
}

// keepsGroupsFull reports whether subject is in no group, or hasFullGroupsWithout it. The caller holds mutex.
func (v *evictionVoter) keepsGroupsFull(subject *identity.Member) bool {
	return v.hasFullGroupsWithout(subject.Position()) || subject.State != identity.StateActive
}

// hasFullGroupsWithout drops the votes that have been decided, and reports whether every ring keeps a group of active members
// if the others, the reserved ones and the announced exits succeed together with the exit of position. The caller holds mutex.
func (v *evictionVoter) hasFullGroupsWithout(position placement.Position) bool {
	view, grantor := v.publisher.GetLocalState().View, &v.grants.grantor
	grantor.Votes = slices.DeleteFunc(grantor.Votes, func(vote lease.MemberID) bool {
		member := view.GetMember(vote.Position)
		return member == nil || member.Incarnation > vote.Incarnation
	})
	excluded := append(v.reservations.ListSubjects(v.runtime.Now()), position)
	excluded = append(excluded, v.exits.ListSubjects()...)
	for _, vote := range grantor.Votes {
		excluded = append(excluded, vote.Position)
	}
	return view.Ring.HasFullGroups(excluded...)
}
