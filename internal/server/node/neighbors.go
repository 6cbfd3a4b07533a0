package node

import (
	"iter"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// ListNeighbors returns the keys of the members with which the node shares a close group, or will once it is active.
func (n *Node) ListNeighbors() []identity.PublicKey {
	view := n.membership.GetStanding().View
	var keys []identity.PublicKey
	for _, member := range view.GetMembers(view.Ring.ListNeighbors(n.config.Certificate.GetRingPositions(), quorum.GroupSize-1)) {
		keys = append(keys, member.Certificate.PublicKey)
	}
	return keys
}

// IteratePeers yields the keys and addresses of the present members. The caller must not modify the addresses.
func (n *Node) IteratePeers() iter.Seq[transport.Peer] {
	return func(yield func(transport.Peer) bool) {
		for _, member := range n.membership.ListMembers() {
			if member.IsPresent() && !yield(transport.Peer{PublicKey: member.Certificate.PublicKey, Addresses: member.Addresses}) {
				return
			}
		}
	}
}
