package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// An active node abstains until every affected member has saved its record, whenever it has activated. Waiting with the activation
// only ensures that this ends. It does end if each silent member either returns and sends the node a heartbeat, or is evicted without its vote.

// mayActivateWithout reports whether each of silent has this node on its panel after the activation, and can be evicted without any newcomer.
func (a *activator) mayActivateWithout(view *View, silent []*identity.Member) bool {
	if len(silent) > maxUnreachedCount {
		return false
	}
	for _, subject := range silent {
		panel := memberview.SelectPanel(view.GetActiveRing(), subject.Position())
		if !slices.Contains(panel, a.position) { // A displaced member that accepts no connections would not dial an active node.
			return false
		}
		if !lease.IsEvictableBy(a.countPossibleSigners(view, subject), len(panel)) {
			return false
		}
	}
	return true
}

// countPossibleSigners counts the members that stay on the panel of subject once every joining member is active, are confirmed, and find subject silent too.
func (a *activator) countPossibleSigners(view *View, subject *identity.Member) (signerCount int) {
	fanout := a.client.NewFanout(transport.ClassControl, controlTimeout)
	request := wire.Encode(wire.MethodConfirmSilence, &wire.ConfirmSilence{Subject: subject.Position()})
	for _, member := range view.GetMembers(memberview.SelectPanel(view.GetFutureRing(), subject.Position())) {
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
func (a *activator) handleConfirmSilence(request *wire.ConfirmSilence) transport.Message {
	localState := a.publisher.GetLocalState()
	subject := localState.GetMember(request.Subject)
	if subject == nil || !localState.IsOnPanel(request.Subject) || !a.publisher.hasLease() || localState.IsActivationUnconfirmed {
		return wire.StatusRefused.NewReply()
	}
	if a.newPingRound(localState.View).reachAll([]*identity.Member{subject}) {
		return wire.StatusRefused.NewReply()
	}
	return wire.StatusOK.NewReply()
}
