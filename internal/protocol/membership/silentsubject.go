package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// An active node abstains until every affected member has saved its record, whenever it has activated. Waiting with the activation
// only ensures that this ends. It does end if each silent member either returns and sends the node a heartbeat, or is evicted without its vote.

// mayActivateWithout reports whether each of silent has this node on its panel after the activation, and can be evicted without any newcomer.
func (s *Service) mayActivateWithout(view *View, silent []*identity.Member) bool {
	if len(silent) > maxUnreachedCount {
		return false
	}
	for _, subject := range silent {
		panel := selectPanel(view.getActiveRing(), subject.Position(), 1, nil)
		if !slices.Contains(panel, s.position) { // A displaced member that accepts no connections would not dial an active node.
			return false
		}
		if !lease.IsEvictableBy(s.countPossibleSigners(view, subject), len(panel)) {
			return false
		}
	}
	return true
}

// countPossibleSigners counts the members that stay on the panel of subject once every joining member is active, are confirmed, and find subject silent too.
func (s *Service) countPossibleSigners(view *View, subject *identity.Member) (signerCount int) {
	fanout := s.client.NewFanout(transport.ClassControl, controlTimeout)
	request := wire.Encode(wire.MethodConfirmSilence, &wire.ConfirmSilence{Subject: subject.Position()})
	for _, member := range view.GetMembers(selectPanel(view.GetFutureRing(), subject.Position(), 1, nil)) {
		if member.State == identity.StateActive {
			fanout.Send(member, request)
		}
	}
	for {
		reply, ok := fanout.ReceiveUnlessStalled(controlTimeout)
		if !ok {
			return signerCount
		}
		if reply.GetStatus() == wire.StatusOK {
			signerCount++
		}
	}
}

// handleConfirmSilence answers wire.MethodConfirmSilence.
func (s *Service) handleConfirmSilence(request *wire.ConfirmSilence) transport.Message {
	standing := s.GetStanding()
	subject := standing.GetMember(request.Subject)
	if subject == nil || !standing.isOnPanel(request.Subject) || !s.hasLease() || standing.IsActivationUnconfirmed {
		return wire.StatusRefused.NewReply()
	}
	if s.newPingRound(standing.View).reachAll([]*identity.Member{subject}) {
		return wire.StatusRefused.NewReply()
	}
	return wire.StatusOK.NewReply()
}
