package p2p

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/peer"
	libp2ptransport "github.com/libp2p/go-libp2p/core/transport"
	blankhost "github.com/libp2p/go-libp2p/p2p/host/blank"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/client"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/transport"
)

const (
	memberCacheLifetime = 5 * time.Second
	// reservationTag is the tag that libp2p's relay gives a peer that has a reservation.
	reservationTag = "relay-reservation"
)

// relayResources sets no limit on a circuit's duration or bytes (libp2p's defaults are 2 minutes and 128 KiB),
// because a circuit carries all traffic of a pair for which hole punching fails. The upload limit applies to it.
var relayResources = relay.Resources{
	ReservationTTL:        reservationLifetime,
	MaxReservations:       32,
	MaxReservationsPerIP:  32,
	MaxReservationsPerASN: 32,
	MaxCircuits:           maxTunnelStreamCount - freeTunnelStreamCount,
	BufferSize:            16 << 10,
}

// enableRelayDialing lets a node without NATTraversal dial members through their relays. It starts no service.
func (t *Transport) enableRelayDialing(upgrader libp2ptransport.Upgrader) error {
	relayClient, err := client.New(blankhost.NewBlankHost(t.swarm), upgrader)
	if err != nil {
		return err
	}
	return t.swarm.AddTransport(relayClient)
}

type memberSnapshot struct {
	keys map[identity.PublicKey]bool
	// publicPeers are the other members that have a public address of their own.
	publicPeers []transport.Peer
}

// memberCache limits how often requests of peers can cause a scan of the member table.
type memberCache struct {
	listPeers func() []transport.Peer
	localKey  identity.PublicKey

	mutex     sync.Mutex
	snapshot  memberSnapshot
	expiresAt instant
}

func (m *memberCache) getSnapshot() memberSnapshot {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now := readClock(); now >= m.expiresAt {
		m.snapshot, m.expiresAt = memberSnapshot{keys: map[identity.PublicKey]bool{}}, now+memberCacheLifetime
		for _, member := range m.listPeers() {
			m.snapshot.keys[member.PublicKey] = true
			if member.PublicKey != m.localKey && len(listPublicAddresses(member)) > 0 {
				m.snapshot.publicPeers = append(m.snapshot.publicPeers, member)
			}
		}
	}
	return m.snapshot
}

// isPrivateNetwork reports whether other members are known and none of them has a public address.
func (m *memberCache) isPrivateNetwork() bool {
	snapshot := m.getSnapshot()
	return len(snapshot.keys) > 1 && len(snapshot.publicPeers) == 0
}

func listPublicAddresses(member transport.Peer) []multiaddr.Multiaddr {
	addresses, _ := parseAddresses(member.Addresses)
	return multiaddr.FilterAddrs(addresses, func(address multiaddr.Multiaddr) bool { return manet.IsPublicAddr(address) && !isRelayAddress(address) })
}

// drawRelayCandidates returns up to count random members with a public address.
func (m *memberCache) drawRelayCandidates(_ context.Context, count int) <-chan peer.AddrInfo {
	members := m.getSnapshot().publicPeers
	candidates := make(chan peer.AddrInfo, count)
	for _, index := range rand.Perm(len(members))[:min(count, len(members))] {
		candidates <- peer.AddrInfo{ID: derivePeerID(members[index].PublicKey), Addrs: listPublicAddresses(members[index])}
	}
	close(candidates)
	return candidates
}

// AllowReserve implements relay.ACLFilter: only members may use this node as their relay.
func (m *memberCache) AllowReserve(id peer.ID, _ multiaddr.Multiaddr) bool {
	key, err := extractPublicKey(id)
	return err == nil && m.getSnapshot().keys[key]
}

// AllowConnect implements relay.ACLFilter: any key may reach a member that has a reservation, as it could directly.
func (m *memberCache) AllowConnect(peer.ID, multiaddr.Multiaddr, peer.ID) bool { return true }

// relayPinner is the connection manager through which libp2p marks both ends of a relay reservation, which must not be evicted.
type relayPinner struct {
	connmgr.NullConnMgr
	transport *Transport
}

func (p relayPinner) setPinned(id peer.ID, isPinned bool) {
	if key, err := extractPublicKey(id); err == nil {
		r := p.transport.lockRemote(key)
		r.isPinned = isPinned
		r.mutex.Unlock()
	}
}

func (p relayPinner) Protect(id peer.ID, _ string) { p.setPinned(id, true) }

func (p relayPinner) Unprotect(id peer.ID, _ string) bool {
	p.setPinned(id, false)
	return false
}

func (p relayPinner) TagPeer(id peer.ID, tag string, _ int) {
	if tag == reservationTag {
		p.setPinned(id, true)
	}
}

func (p relayPinner) UntagPeer(id peer.ID, tag string) {
	if tag == reservationTag {
		p.setPinned(id, false)
	}
}
