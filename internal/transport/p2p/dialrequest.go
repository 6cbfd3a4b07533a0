package p2p

import "context"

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
		ctx, cancel := context.WithTimeout(context.Background(), dialBackTimeout)
		defer cancel()
		_ = t.probeAddresses(ctx, c.remote.key, t.members.getSnapshot().publicAddresses[c.remote.key]) // The peer sees a success as an inbound connection.
	}()
}
