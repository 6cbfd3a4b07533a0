package p2p

import (
	"context"

	"github.com/multiformats/go-multiaddr"
)

// A member without NAT traversal accepts no streams, and so serves no dial-backs. It keeps using the connection that a joiner has dialed,
// which tells the joiner nothing about its own reachability. So every node answers frameDialRequest with a dial of the sender's advertised addresses.

// maxRequestedDialCount bounds the dials in progress for frameDialRequest.
const maxRequestedDialCount = 32

// requestDials asks up to testerCount peers to dial this node, unless one has done so before.
func (n *natTraversal) requestDials() {
	if n.hasPublicInbound.Load() {
		return
	}
	conns := n.shufflePublicConns()
	for _, conn := range conns[:min(len(conns), testerCount)] {
		if c := (*connection)(nil); conn.As(&c) {
			c.sendSignal(frameHeader{frameType: frameDialRequest})
		}
	}
}

// receiveDialRequest dials the public addresses in the member record of the peer, at most once at a time.
func (c *connection) receiveDialRequest() {
	if c.remote.isDialRequested.Swap(true) {
		return
	}
	go func() {
		defer c.remote.isDialRequested.Store(false)
		t := c.transport
		slot := &span{counter: &t.requestedDials}
		if t.config.ListPeers == nil || slot.reserve(1) != nil {
			return
		}
		defer slot.Done()
		// The peer sees a success as an inbound connection.
		probeUntilSuccess(t.members.getPublicAddresses(c.remote.key), func(ctx context.Context, address multiaddr.Multiaddr) error {
			return t.probeAddresses(ctx, c.remote.key, []multiaddr.Multiaddr{address})
		})
	}()
}

// probeUntilSuccess gives each of addresses its own timeout, so that those that drop packets do not use up the time of later ones.
func probeUntilSuccess(addresses []multiaddr.Multiaddr, probe func(context.Context, multiaddr.Multiaddr) error) {
	for _, address := range addresses {
		ctx, cancel := context.WithTimeout(context.Background(), dialBackTimeout)
		err := probe(ctx, address)
		if cancel(); err == nil {
			return
		}
	}
}
