package membership

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// This file orders a step back against the leaves and evictions that would leave a ring short together with it.

// ReserveLeave reports whether every ring keeps a group of active members without this node, the announced exits and the pending evictions.
// The node then refuses the steps back that its leave excludes.
func (v *evictionVoter) ReserveLeave() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.hasFullGroupsWithout(v.position) {
		return false
	}
	if v.directory.getSelf().State == identity.StateActive {
		v.exits[v.position] = v.runtime.Now()
	}
	return true
}

// CancelLeaveReservation follows ReserveLeave, once the leave has begun or failed.
func (v *evictionVoter) CancelLeaveReservation() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	delete(v.exits, v.position)
}

// maxPingedCount is the number of members of each ring that confirmFullRings asks. With a third of the network silent, 7 of them still answer.
const maxPingedCount = 2 * quorum.PanelSize

// confirmFullRings applies lease.RingTally to the exit of subject, which is an eviction unless that is this node.
func (n *nodeContext) confirmFullRings(view *View, subject *identity.Member) bool {
	prefixes, fanout := subject.Certificate.RingPrefixes, n.client.NewFanout(transport.ClassControl, controlTimeout)
	staying, pinged := lease.NewRingTally(prefixes, quorum.GroupSize), lease.NewRingTally(prefixes, maxPingedCount)
	for member := range view.WalkMembersBackward() {
		if staying.IsFull() || pinged.IsFull() {
			break
		}
		switch {
		case member.State != identity.StateActive || member.Position() == subject.Position():
		case member.Position() == n.position || subject.Position() != n.position && member.Position().Compare(subject.Position()) > 0:
			staying.AddMember(member.Certificate.RingPrefixes)
		case pinged.AddMember(member.Certificate.RingPrefixes):
			fanout.Send(member, wire.MethodPing.NewRequest())
		}
	}
	for !staying.IsFull() {
		reply, ok := fanout.ReceiveUnlessStalled(controlTimeout)
		if !ok {
			return false
		}
		if reply.GetStatus() == wire.StatusOK {
			staying.AddMember(reply.Peer.Certificate.RingPrefixes)
		}
	}
	return true
}

// hasOnePanel reports whether each panel of view has every other active member, so that reservations order all exits.
func hasOnePanel(view *View) bool { return view.ActiveCount <= quorum.PanelSize+1 }

// ReserveStepBack reports whether the node's panel has reserved its exit or, in a larger network, whether its rings stay full.
func (v *evictionVoter) ReserveStepBack() bool {
	view := v.publisher.GetLocalState().View
	if !hasOnePanel(view) {
		return v.confirmFullRings(view, view.Self)
	}
	panel, fanout := view.ListPanel(v.position), v.client.NewFanout(transport.ClassControl, controlTimeout)
	tally := lease.ExitTally{PanelSize: len(panel)}
	v.client.SendToAll(fanout, panel, wire.Encode(wire.MethodReserveExit, &wire.ReserveExit{}))
	for reply, ok := fanout.ReceiveUnlessStalled(controlTimeout); ok; reply, ok = fanout.ReceiveUnlessStalled(controlTimeout) {
		switch reply.GetStatus() {
		case wire.StatusOK:
			tally.GrantCount++
		case wire.StatusRefused:
			tally.RefusalCount++
		}
	}
	if !tally.IsQuorum() {
		v.client.SendToAll(v.client.NewFanout(transport.ClassControl, controlTimeout), panel, wire.Encode(wire.MethodReserveExit, &wire.ReserveExit{IsCanceled: true}))
	}
	return tally.IsQuorum()
}

// handleReserveExit answers wire.MethodReserveExit from the member with senderKey.
func (v *evictionVoter) handleReserveExit(senderKey identity.PublicKey, request *wire.ReserveExit) transport.Message {
	sender := v.directory.FindSender(senderKey)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.views.flushView()
	switch {
	case sender == nil || sender.GetState() != identity.StateActive:
		return wire.StatusViewMismatch.NewReply()
	case request.IsCanceled:
		delete(v.exits, sender.Position())
	case !v.keepsGroupsFull(sender):
		return wire.StatusRefused.NewReply()
	default:
		v.exits[sender.Position()] = v.runtime.Now().Add(reservationTimeout)
	}
	return wire.StatusOK.NewReply()
}
