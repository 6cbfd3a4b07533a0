package p2p

import (
	"cmp"
	"context"
	"encoding/binary"
	"net"
	"slices"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
)

// A connection that is older than a router's new address can keep showing the old one. A node whose dials all fail gets no newer main connection,
// so it asks a member for its address on a connection of its own. The answer is only a candidate for the next dial-backs.

// runObservations observes the node's address after a failed dial, at most once in maxRoundRetryInterval, until the transport is closed.
func (n *natTraversal) runObservations() {
	for isOpen := true; isOpen; isOpen = waitUnlessDone(n.ctx.Done(), maxRoundRetryInterval) {
		select {
		case <-n.dialFailed:
		case <-n.ctx.Done():
			return
		}
		host := n.observeOnNewConnection()
		n.mutex.Lock()
		if isPublicDirectAddress(host) && !multiaddr.Contains(n.observedHosts, host) {
			n.untestedHost = host
			notify(n.newHostObserved)
		}
		n.mutex.Unlock()
	}
}

func (n *natTraversal) hasUntestedHost() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.untestedHost != nil
}

// observeOnNewConnection returns the IP address from which the first tester to answer sees a new connection of this node, or nil.
func (n *natTraversal) observeOnNewConnection() multiaddr.Multiaddr {
	ctx, cancel := context.WithTimeout(n.ctx, dialBackTimeout)
	defer cancel()
	testers := n.listRecentTesters()
	hosts := make(chan multiaddr.Multiaddr, len(testers))
	for _, tester := range testers {
		go func() {
			key, _ := extractPublicKey(tester) // drawTesters has extracted it.
			c, err := n.transport.dialProbe(ctx, key, n.members.getSnapshot().publicAddresses[key])
			if err != nil {
				hosts <- nil
				return
			}
			defer c.retire()
			hosts <- c.requestObservedHost(ctx)
		}()
	}
	for range testers {
		if host := <-hosts; host != nil {
			return host
		}
	}
	return nil
}

// listRecentTesters returns the testers from which the node has last received a frame. After a change of address, idle connections can be lost unnoticed.
func (n *natTraversal) listRecentTesters() []peer.ID {
	conns, receivedAt := n.shufflePublicConns(), map[network.Conn]int64{}
	for _, conn := range conns {
		if c := (*connection)(nil); conn.As(&c) {
			receivedAt[conn] = c.lastReceivedAt.Load()
		}
	}
	slices.SortFunc(conns, func(a, b network.Conn) int { return cmp.Compare(receivedAt[b], receivedAt[a]) })
	return n.selectTesters(conns)
}

// requestObservedHost returns nil if ctx ends before the answer.
func (c *connection) requestObservedHost(ctx context.Context) (host multiaddr.Multiaddr) {
	replies := make(chan frameHeader, 1)
	c.addressReplies.Store(&replies)
	c.sendSignal(frameHeader{frameType: frameAddressRequest})
	select {
	case reply := <-replies:
		var ip net.IP
		for _, field := range reply.listAddressFields() {
			ip = binary.BigEndian.AppendUint32(ip, *field)
		}
		host, _ = manet.FromIP(ip) // It fails only for another length.
	case <-ctx.Done():
	}
	return host
}

// listAddressFields returns the fields of a frameAddressReply that hold its IPv6 or IPv4-mapped address.
func (h *frameHeader) listAddressFields() [4]*uint32 {
	return [...]*uint32{&h.callID, &h.timeoutMillis, &h.headerSize, &h.bodySize}
}

// receiveAddressRequest gives no answer on a circuit.
func (c *connection) receiveAddressRequest() {
	if address, isTCP := c.socket.RemoteAddr().(*net.TCPAddr); isTCP {
		reply, ip := frameHeader{frameType: frameAddressReply}, address.AddrPort().Addr().As16()
		for index, field := range reply.listAddressFields() {
			*field = binary.BigEndian.Uint32(ip[4*index:])
		}
		c.sendSignal(reply)
	}
}

func (c *connection) receiveAddressReply(header frameHeader) {
	if replies := c.addressReplies.Swap(nil); replies != nil {
		*replies <- header
	}
}
