package node

import (
	"iter"
	"weak"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// neighborSet has the result of GetNeighbors for ring.
type neighborSet struct {
	ring weak.Pointer[placement.Ring]
	keys map[identity.PublicKey]bool
}

// GetNeighbors returns the keys of the members with which the node can share a close group. The caller must not modify the set.
func (n *Node) GetNeighbors() map[identity.PublicKey]bool {
	view := n.membership.GetLocalState().View
	if cached := n.neighbors.Load(); cached != nil && cached.ring.Value() == view.Ring {
		return cached.keys
	}
	positions := view.Ring.ListNeighbors(n.config.Certificate.GetRingPositions(), quorum.GroupSize-1)
	keys := make(map[identity.PublicKey]bool, len(positions))
	for _, member := range view.GetMembers(positions) {
		keys[member.Certificate.PublicKey] = true
	}
	n.neighbors.Store(&neighborSet{ring: weak.Make(view.Ring), keys: keys})
	return keys
}

// IteratePeers yields the keys and addresses of the present members. The caller must not modify the addresses.
func (n *Node) IteratePeers() iter.Seq[transport.Peer] {
	return func(yield func(transport.Peer) bool) {
		for member := range n.membership.WalkPresentCopies(placement.Position{}) {
			if !yield(transport.Peer{PublicKey: member.Certificate.PublicKey, Addresses: member.Addresses}) {
				return
			}
		}
	}
}

// FindPeerAddresses returns those of the present member with key, or nil. The caller must not modify them.
func (n *Node) FindPeerAddresses(key identity.PublicKey) []string {
	if member := n.membership.FindSender(key); member != nil && member.IsPresent() {
		return member.Addresses
	}
	return nil
}

// ListPeerChanges returns what has changed in IteratePeers since the previous call, or false if it cannot tell. Calls must not overlap.
func (n *Node) ListPeerChanges() (changes transport.PeerChanges, isComplete bool) {
	keys, isComplete := n.membership.ListChangedKeys(&n.listedPeers)
	for _, key := range keys {
		if member := n.membership.FindSender(key); member != nil && member.IsPresent() {
			changes.Present = append(changes.Present, transport.Peer{PublicKey: key, Addresses: member.Addresses})
		} else {
			changes.Absent = append(changes.Absent, key)
		}
	}
	return changes, isComplete
}
