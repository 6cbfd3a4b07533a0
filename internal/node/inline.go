package node

import (
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// tryHandleRequest is the node's transport.InlineHandler. Each reply is the one that handleRequest would give.
func (n *Node) tryHandleRequest(senderKey identity.PublicKey, request transport.Message) (transport.Message, bool) {
	switch wire.Method(request.Kind) {
	case wire.MethodPing:
		return n.membership.HandleRequest(senderKey, request), true
	case wire.MethodHeartbeat:
		return n.membership.TryHandleHeartbeat(senderKey, request)
	case wire.MethodGetStoreVersion:
		return n.replication.HandleGetStoreVersion(), n.membership.FindSender(senderKey) != nil
	}
	return transport.Message{}, false
}
