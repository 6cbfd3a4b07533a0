package p2p

import (
	"fmt"
	"net/netip"
	"sync"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/fenwick-commons/fenwick/internal/transport"
)

const (
	// maxSourceSocketCount covers one node's main, bulk and parallel connections, and their replacements.
	maxSourceSocketCount = 2*transport.MaxExtraConnectionCount + 4
	// ipv6SourceBits is the prefix that a provider gives one site.
	ipv6SourceBits = 48
)

// source is an IPv4 address or an IPv6 site. The circuits through a relay count apart from its own connections.
type source struct {
	prefix    netip.Prefix
	isRelayed bool
}

func findSource(address multiaddr.Multiaddr) source {
	ip, _ := manet.ToIP(address) // All addresses without an IP address are one source.
	host, _ := netip.AddrFromSlice(ip)
	prefix, _ := host.Unmap().Prefix(min(host.Unmap().BitLen(), ipv6SourceBits))
	return source{prefix, isRelayAddress(address)}
}

// isAdmitted reports whether s, which holds heldCount sockets, gets another while usedCount of limit are in use.
// Many nodes can share an address, so the first half is open to any source. Loopback may be a proxy, or a whole local network.
func (s source) isAdmitted(heldCount int, usedCount, limit int64) bool {
	allowedCount := maxSourceSocketCount
	if s.isRelayed {
		allowedCount = maxTunnelStreamCount
	}
	return usedCount < limit/2 || heldCount < allowedCount || s.prefix.Addr().IsLoopback()
}

// socketCounter counts inbound sockets, in total and by source, so that one host cannot use them all.
type socketCounter struct {
	counter
	// mutex protects heldCounts.
	mutex      sync.Mutex
	heldCounts map[source]int
}

// socketSpan holds one inbound socket until Done.
type socketSpan struct {
	span
	release func()
}

func (s *socketSpan) Done() { s.release() }

func (c *socketCounter) reserveSocket(from source) (network.ConnManagementScope, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !from.isAdmitted(c.heldCounts[from], c.used.Load(), c.limit) {
		return nil, fmt.Errorf("%w: %v holds %d inbound sockets", network.ErrResourceLimitExceeded, from.prefix, c.heldCounts[from])
	}
	scope := &socketSpan{span: span{counter: &c.counter}}
	if err := scope.reserve(1); err != nil {
		return nil, err
	}
	c.heldCounts[from]++
	scope.release = sync.OnceFunc(func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		scope.span.Done()
		if c.heldCounts[from]--; c.heldCounts[from] == 0 {
			delete(c.heldCounts, from)
		}
	})
	return scope, nil
}

func (m *resourceManager) OpenConnection(direction network.Direction, _ bool, address multiaddr.Multiaddr) (network.ConnManagementScope, error) {
	if direction != network.DirInbound {
		return &network.NullScope{}, nil
	}
	return m.sockets.reserveSocket(findSource(address))
}
