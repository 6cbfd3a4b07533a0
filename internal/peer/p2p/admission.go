package p2p

import (
	"container/list"
	"fmt"
	"io"
	"net/netip"
	"sync"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	libp2ptransport "github.com/libp2p/go-libp2p/core/transport"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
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

func (s source) getAllowedCount() int {
	if s.isRelayed {
		return maxTunnelStreamCount
	}
	return maxSourceSocketCount
}

// isAdmitted reports whether s, which holds heldCount sockets, gets another while usedCount of limit are in use.
// Many nodes can share an address, so the first half is open to any source. Loopback may be a proxy, or a whole local network.
func (s source) isAdmitted(heldCount int, usedCount, limit int64) bool {
	return usedCount < limit/2 || heldCount < s.getAllowedCount() || s.prefix.Addr().IsLoopback()
}

// socketCounter counts inbound sockets, in total and by source, so that neither one host nor many can keep members out.
type socketCounter struct {
	counter
	// findRemote returns the state of an authenticated peer, with its membership checked.
	findRemote func(peer.ID) *remote
	// mutex protects the fields below and those of the spans.
	mutex      sync.Mutex
	heldCounts map[source]int
	// spans has each *socketSpan, oldest first.
	spans list.List
}

// socketSpan holds one inbound socket until Done.
type socketSpan struct {
	span
	sockets  *socketCounter
	from     source
	openedAt instant
	// element is nil once the span has ended, and remote until the handshake has.
	element *list.Element
	remote  *remote
	conn    io.Closer
}

func (s *socketSpan) Done() {
	s.sockets.mutex.Lock()
	defer s.sockets.mutex.Unlock()
	s.releaseLocked()
}

func (s *socketSpan) releaseLocked() {
	if s.element == nil {
		return
	}
	c := s.sockets
	s.span.Done()
	c.spans.Remove(s.element)
	s.element = nil
	if c.heldCounts[s.from]--; c.heldCounts[s.from] == 0 {
		delete(c.heldCounts, s.from)
	}
}

// PeerScope returns nil, which makes libp2p call SetPeer after the handshake.
func (*socketSpan) PeerScope() network.PeerScope { return nil }

func (s *socketSpan) SetPeer(id peer.ID) error {
	r := s.sockets.findRemote(id)
	s.sockets.mutex.Lock()
	defer s.sockets.mutex.Unlock()
	s.remote = r
	return nil
}

func (s *socketSpan) isMemberLocked() bool { return s.remote != nil && s.remote.isMember.Load() }

// findEvictableLocked returns the socket that gives way at now to a new one of from, or nil. Of the sockets that no member has authenticated,
// that is the oldest of the source with the most. A handshake has firstUseTimeout, unless its source has more than from will have.
func (c *socketCounter) findEvictableLocked(from source, now instant) (evictable *socketSpan) {
	var candidates []*socketSpan
	counts := map[source]int{}
	for element := c.spans.Front(); element != nil; element = element.Next() {
		if s := element.Value.(*socketSpan); !s.isMemberLocked() {
			candidates = append(candidates, s)
			counts[s.from]++
		}
	}
	highestCount := counts[from]
	for _, s := range candidates {
		if count := counts[s.from]; count > highestCount && (count > counts[from]+1 || now-s.openedAt > firstUseTimeout) {
			evictable, highestCount = s, count
		}
	}
	return evictable
}

func (c *socketCounter) reserveSocket(from source, now instant) (network.ConnManagementScope, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !from.isAdmitted(c.heldCounts[from], c.used.Load(), c.limit) {
		return nil, fmt.Errorf("%w: %v holds %d inbound sockets", network.ErrResourceLimitExceeded, from.prefix, c.heldCounts[from])
	}
	if c.used.Load() >= c.limit && c.heldCounts[from] < from.getAllowedCount() {
		if evicted := c.findEvictableLocked(from, now); evicted != nil {
			if evicted.releaseLocked(); evicted.conn != nil {
				go evicted.conn.Close() // Closing a circuit can wait for the relay.
			}
		}
	}
	scope := &socketSpan{span: span{counter: &c.counter}, sockets: c, from: from, openedAt: now}
	if err := scope.reserve(1); err != nil {
		return nil, err
	}
	c.heldCounts[from]++
	scope.element = c.spans.PushBack(scope)
	return scope, nil
}

func (m *resourceManager) OpenConnection(direction network.Direction, _ bool, address multiaddr.Multiaddr) (network.ConnManagementScope, error) {
	if direction != network.DirInbound {
		return &network.NullScope{}, nil
	}
	return m.sockets.reserveSocket(findSource(address), readClock())
}

func (t *Transport) findAuthenticatedRemote(id peer.ID) *remote {
	key, err := extractPublicKey(id)
	if err != nil {
		return nil
	}
	r := t.lockRemote(key)
	r.mutex.Unlock()
	t.checkMembership(r)
	return r
}

// evictingUpgrader gives each socketSpan its connection, which libp2p does not pass to a resource manager.
type evictingUpgrader struct{ libp2ptransport.Upgrader }

func (u evictingUpgrader) GateMaListener(listener manet.Listener) libp2ptransport.GatedMaListener {
	return evictingListener{u.Upgrader.GateMaListener(listener)}
}

type evictingListener struct {
	libp2ptransport.GatedMaListener
}

func (l evictingListener) Accept() (manet.Conn, network.ConnManagementScope, error) {
	conn, scope, err := l.GatedMaListener.Accept()
	if s, isSpan := scope.(*socketSpan); isSpan {
		s.sockets.mutex.Lock()
		defer s.sockets.mutex.Unlock()
		if s.conn = conn; s.element == nil {
			go conn.Close() // Another listener has evicted it already.
		}
	}
	return conn, scope, err
}
