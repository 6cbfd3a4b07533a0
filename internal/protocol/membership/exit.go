package membership

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// This file orders a step back against the leaves and evictions that would leave a ring short together with it.

// ReserveLeave reports whether every ring keeps a group of active members without this node and the announced exits.
// The node then refuses the steps back that its leave excludes.
func (s *Service) ReserveLeave() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.GetStanding().Ring.HasFullGroups(append(s.leases.exits.ListSubjects(), s.position)...) {
		return false
	}
	if s.getSelf().State == identity.StateActive {
		s.leases.exits[s.position] = s.runtime.Now()
	}
	return true
}

// CancelLeaveReservation follows ReserveLeave, once the leave has begun or failed.
func (s *Service) CancelLeaveReservation() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.leases.exits, s.position)
}

// ReserveStepBack reports whether the node's panel has reserved its exit. A network that is larger than a panel needs no reservation.
func (s *Service) ReserveStepBack() bool {
	view := s.GetStanding().View
	if view.ActiveCount > quorum.PanelSize+1 {
		return true
	}
	panel, fanout := view.findPanel(s.position, 1), s.client.NewFanout(transport.ClassControl, controlTimeout)
	tally := lease.ExitTally{PanelSize: len(panel)}
	s.sendToAll(fanout, panel, wire.Encode(wire.MethodReserveExit, &wire.ReserveExit{}))
	for reply, ok := fanout.ReceiveUnlessStalled(controlTimeout); ok; reply, ok = fanout.ReceiveUnlessStalled(controlTimeout) {
		switch reply.GetStatus() {
		case wire.StatusOK:
			tally.GrantCount++
		case wire.StatusRefused:
			tally.RefusalCount++
		}
	}
	if !tally.IsQuorum() {
		s.sendToAll(s.client.NewFanout(transport.ClassControl, controlTimeout), panel, wire.Encode(wire.MethodReserveExit, &wire.ReserveExit{IsCanceled: true}))
	}
	return tally.IsQuorum()
}

// handleReserveExit answers wire.MethodReserveExit from the member with senderKey.
func (s *Service) handleReserveExit(senderKey identity.PublicKey, request *wire.ReserveExit) transport.Message {
	sender := s.FindSender(senderKey)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.flushView()
	switch {
	case sender == nil || sender.GetState() != identity.StateActive:
		return wire.StatusViewMismatch.NewReply()
	case request.IsCanceled:
		delete(s.leases.exits, sender.Position())
	case !s.keepsGroupsFull(sender):
		return wire.StatusRefused.NewReply()
	default:
		s.leases.exits[sender.Position()] = s.runtime.Now().Add(reservationTimeout)
	}
	return wire.StatusOK.NewReply()
}
