package node

import (
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// handleRequest is the node's transport.Handler.
func (n *Node) handleRequest(senderKey identity.PublicKey, class transport.Class, request transport.Message) transport.Message {
	method := wire.Method(request.Kind)
	var sender *identity.Member
	if method > wire.MethodCompareMembers {
		if sender = n.membership.FindSender(senderKey); sender == nil {
			return wire.StatusUnknownPeer.NewReply()
		}
	}
	switch method {
	case wire.MethodPing:
		return wire.StatusOK.NewReply()
	case wire.MethodHeartbeat:
		return decodeAndHandle(request, func(header *wire.Heartbeat) transport.Message { return n.membership.HandleHeartbeat(senderKey, header) })
	case wire.MethodGossip:
		return decodeAndHandle(request, n.membership.HandleGossip)
	case wire.MethodCompareMembers:
		return decodeAndHandle(request, n.membership.HandleCompareMembers)
	case wire.MethodEvict:
		return decodeAndHandle(request, n.membership.HandleEvict)
	case wire.MethodWrite:
		return decodeAndHandle(request, func(header *wire.Write) transport.Message {
			return n.replication.HandleWrite(sender, header, request.Body)
		})
	case wire.MethodRead:
		return decodeAndHandle(request, n.replication.HandleRead)
	case wire.MethodSummarize:
		return decodeAndHandle(request, n.replication.HandleSummarize)
	case wire.MethodList:
		return decodeAndHandle(request, n.replication.HandleList)
	case wire.MethodFetch:
		return decodeAndHandle(request, func(header *wire.Fetch) transport.Message { return n.replication.HandleFetch(sender, class, header) })
	case wire.MethodPush:
		return n.replication.HandlePush(request)
	case wire.MethodChallenge:
		return decodeAndHandle(request, func(header *wire.Challenge) transport.Message { return n.prune.HandleChallenge(sender, header) })
	case wire.MethodHintRepair:
		return n.replication.HandleHintRepair()
	}
	return wire.StatusMalformed.NewReply()
}

func decodeAndHandle[Header any](request transport.Message, handle func(*Header) transport.Message) transport.Message {
	header, err := wire.Decode[Header](request)
	if err != nil {
		return wire.StatusMalformed.NewReply()
	}
	return handle(header)
}
