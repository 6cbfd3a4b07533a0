package membership

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/exchange"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/gossip"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/revoked"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
)

// pushHandler stores the records that peers push, and confirms that they are saved.
type pushHandler struct {
	*nodeContext
	state     *statestore.Store
	directory *memberDirectory
	publisher *localStatePublisher
	views     *viewBuilder
	merger    *recordMerger
	sealer    *Sealer
	gossip    *gossip.Spreader
	exchanger *exchange.Exchanger
	handOver  *revoked.HandOver
}

// handleGossip answers wire.MethodGossip.
func (h *pushHandler) handleGossip(senderKey identity.PublicKey, request *wire.Gossip) transport.Message {
	if max(len(request.Members)+len(request.Changes), len(request.Requested), len(request.Offered)) > memberrpc.PageSize {
		return wire.StatusMalformed.NewReply()
	}
	reply := wire.Gossip{AcceptsChanges: true}
	members, isMember, err := h.merger.mergePushed(senderKey, request.Members)
	h.handOver.NoteContact(senderKey, request.Members)
	if isMember {
		expanded, incomplete := memberrpc.ExpandChanges(request.Changes, h.directory.FindMember)
		if request.IsRelay && len(expanded) > 0 {
			expanded = h.gossip.DeferDistant(expanded)
		}
		newer, _ := h.merger.merge(expanded, originPushed, nil) // An invalid record is ignored.
		members, reply.Requested = append(members, newer...), append(h.exchanger.AcceptOffers(request.Offered), incomplete...)
	}
	if request.IsSaveRequired {
		if err != nil || len(request.Changes) > 0 || !h.mayConfirm(senderKey, request.Members) {
			return wire.StatusRefused.NewReply()
		}
		h.views.refreshView() // The sender may have entered the node's groups, and an earlier save may take long.
		if err := h.state.SaveChanges(); err != nil {
			h.logger.Warn("cannot save the member table", "error", err)
			return wire.StatusDiskFailed.NewReply()
		}
		localState := h.publisher.GetLocalState()
		reply.Unconfirmed, reply.IsActivationUnconfirmed = localState.Unconfirmed, localState.IsActivationUnconfirmed
		if len(request.Members) > 0 && request.Members[0].State == identity.StateActive {
			members = append(members, memberrpc.CopyMembers(h.views.refreshView().ListPanel(h.position))...) // The newcomer learns of others that have entered it.
			h.sealer.updatePanels()
		}
	}
	reply.Members = members
	h.exchanger.AddRequested(&reply, request)
	return wire.Encode(wire.StatusOK, &reply)
}

// mayConfirm reports whether the node may confirm to the peer with senderKey that it has saved pushed.
func (h *pushHandler) mayConfirm(senderKey identity.PublicKey, pushed []identity.Member) bool {
	if len(pushed) > 0 && pushed[0].State == identity.StateRevoked {
		return h.publisher.GetLocalState().Self.IsPresent()
	}
	// A checkpoint that covers the marker of the snapshot may not list the records of an omitted tenure that enters a group later.
	sender := h.directory.FindSender(senderKey)
	return sender != nil && (!sender.IsPresent() || !h.publisher.GetLocalState().GetSnapshot().Omits(membertable.GetTenure(sender)))
}
