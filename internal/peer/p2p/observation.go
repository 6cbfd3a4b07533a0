package p2p

import (
	"cmp"
	"context"
	"encoding/binary"
	"net"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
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
		n.addUntestedHost(n.observeOnNewConnection(extractTesterKeys(n.listRecentTesters()), dialBackTimeout))
	}
}

// runIPv4Observations polls the router's IPv4 address while needsIPv4Observation holds, until the transport is closed.
func (n *natTraversal) runIPv4Observations() {
	for len(n.transport.config.AdvertisedAddresses) == 0 && waitUnlessDone(n.ctx.Done(), maxRoundRetryInterval) {
		n.mutex.Lock()
		hosts, confirmed := n.observedHosts, n.state.confirmed
		n.mutex.Unlock()
		if !needsIPv4Observation(hosts, confirmed, n.transport.listInterfaceAddresses()) {
			continue
		}
		host := n.observeIPv4Host(nil, 1)
		if host == nil {
			host = n.observeIPv4Host(n.listRecentTesters(), testerCount)
		}
		n.addUntestedHost(host)
	}
}

// needsIPv4Observation reports a node that has a router's IPv4 address among confirmed, and connections by IPv6, which a change of that address does not break.
func needsIPv4Observation(observedHosts, confirmed, interfaceAddresses []multiaddr.Multiaddr) bool {
	return slices.ContainsFunc(observedHosts, func(host multiaddr.Multiaddr) bool { return !mayUseIPv4(host) }) &&
		slices.ContainsFunc(confirmed, func(address multiaddr.Multiaddr) bool {
			return mayUseIPv4(address) && !multiaddr.Contains(interfaceAddresses, address)
		})
}

// observeIPv4Host is observeOnNewConnection by IPv4. It asks up to memberCount members: testers first, and then random ones.
func (n *natTraversal) observeIPv4Host(testers []peer.ID, memberCount int) multiaddr.Multiaddr {
	candidates := append(extractTesterKeys(testers), n.members.shufflePublicKeys()...)
	var keys []identity.PublicKey
	for _, key := range candidates {
		if len(keys) < memberCount && !slices.Contains(keys, key) && n.members.getAddressKinds(key)&mayHaveIPv4 != 0 {
			keys = append(keys, key)
		}
	}
	return n.observeOnNewConnection(keys, observeTimeout, mayUseIPv4)
}

func extractTesterKeys(testers []peer.ID) []identity.PublicKey {
	keys := make([]identity.PublicKey, len(testers))
	for index, tester := range testers {
		keys[index], _ = extractPublicKey(tester) // selectTesters has extracted it.
	}
	return keys
}

// addUntestedHost starts a round for host, unless it is nil or among observedHosts.
func (n *natTraversal) addUntestedHost(host multiaddr.Multiaddr) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if host != nil && !multiaddr.Contains(n.observedHosts, host) {
		n.untestedHost = host
		notify(n.newHostObserved)
	}
}

func (n *natTraversal) hasUntestedHost() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.untestedHost != nil
}

// observeOnNewConnection returns the first public IP address from which one of keys sees a new connection of this node, or nil.
// It dials only addresses that pass filters.
func (n *natTraversal) observeOnNewConnection(keys []identity.PublicKey, timeout time.Duration, filters ...func(multiaddr.Multiaddr) bool) multiaddr.Multiaddr {
	ctx, cancel := context.WithTimeout(n.ctx, timeout)
	defer cancel()
	hosts := make(chan multiaddr.Multiaddr, len(keys))
	for _, key := range keys {
		go func() {
			c, err := n.transport.dialProbe(ctx, key, n.members.getPublicAddresses(key), filters...)
			if err != nil {
				hosts <- nil
				return
			}
			defer c.retire()
			hosts <- c.requestObservedHost(ctx)
		}()
	}
	for range keys {
		if host := <-hosts; isPublicDirectAddress(host) {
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
