package node

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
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
