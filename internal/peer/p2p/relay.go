package p2p

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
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
	MaxReservations:       math.MaxInt, // reservationSlots has the limit.
	MaxReservationsPerIP:  math.MaxInt,
	MaxReservationsPerASN: math.MaxInt,
	MaxCircuits:           maxTunnelStreamCount - freeTunnelStreamCount,
	BufferSize:            16 << 10,
}

type memberSnapshot struct {
	keys map[identity.PublicKey]bool
	// publicKeys are the other members that have publicAddresses of their own.
	publicKeys      []identity.PublicKey
	publicAddresses map[identity.PublicKey][]multiaddr.Multiaddr
	// hasSeveralRelays has the members that advertise more than one relay.
	hasSeveralRelays map[identity.PublicKey]bool
}

func (s memberSnapshot) hasPublicAddress(isMatch func(multiaddr.Multiaddr) bool) bool {
	return slices.ContainsFunc(s.publicKeys, func(key identity.PublicKey) bool { return slices.ContainsFunc(s.publicAddresses[key], isMatch) })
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
	// The list is empty until the node has loaded its table.
	if now := readClock(); now >= m.expiresAt || len(m.snapshot.keys) == 0 {
		m.snapshot = memberSnapshot{
			keys: map[identity.PublicKey]bool{}, publicAddresses: map[identity.PublicKey][]multiaddr.Multiaddr{}, hasSeveralRelays: map[identity.PublicKey]bool{},
		}
		m.expiresAt = now + memberCacheLifetime
		for _, member := range m.listPeers() {
			m.snapshot.keys[member.PublicKey] = true
			addresses, _ := parseAddresses(member.Addresses)
			if countRelays(addresses) > 1 {
				m.snapshot.hasSeveralRelays[member.PublicKey] = true
			}
			if addresses = multiaddr.FilterAddrs(addresses, isPublicDirectAddress); member.PublicKey != m.localKey && len(addresses) > 0 {
				m.snapshot.publicKeys, m.snapshot.publicAddresses[member.PublicKey] = append(m.snapshot.publicKeys, member.PublicKey), addresses
			}
		}
	}
	return m.snapshot
}

// countRelays counts the distinct relays in addresses. One without IPv4 counts only if all are such, because it cannot replace another.
func countRelays(addresses []multiaddr.Multiaddr) int {
	circuits := multiaddr.FilterAddrs(addresses, isRelayAddress)
	if slices.ContainsFunc(circuits, mayUseIPv4) {
		circuits = multiaddr.FilterAddrs(circuits, mayUseIPv4)
	}
	relays := map[string]bool{}
	for _, circuit := range circuits {
		if index := slices.IndexFunc(circuit, func(component multiaddr.Component) bool { return component.Code() == multiaddr.P_P2P }); index >= 0 {
			relays[string(circuit[index].RawValue())] = true
		}
	}
	return len(relays)
}

func (m *memberCache) isMember(key identity.PublicKey) bool { return m.getSnapshot().keys[key] }

// isPrivateNetwork reports whether other members are known and none of them has a public address.
func (m *memberCache) isPrivateNetwork() bool {
	snapshot := m.getSnapshot()
	return len(snapshot.keys) > 1 && len(snapshot.publicKeys) == 0
}

// relayFilter implements relay.ACLFilter.
type relayFilter struct{ transport *Transport }

// AllowReserve lets only members use this node as their relay, while it has a slot.
func (f relayFilter) AllowReserve(id peer.ID, _ multiaddr.Multiaddr) bool {
	key, err := extractPublicKey(id)
	if err != nil || !f.transport.nat.members.isMember(key) {
		return false
	}
	isGranted, freed := f.transport.nat.slots.claimSlot(key, readClock(), f.transport.IsConnected)
	if r := f.transport.findRemote(key); r != nil && r.hasNoOtherRelay.Swap(false) && !isGranted {
		isGranted, freed = f.transport.nat.slots.transferSlot(key, readClock(), f.transport.nat.members.getSnapshot().hasSeveralRelays)
	}
	for _, holder := range freed {
		f.transport.setPinned(holder, false)
	}
	return isGranted
}

// AllowConnect lets any key reach a member that has a reservation, as it could directly, while isCircuitAllowed.
func (f relayFilter) AllowConnect(source peer.ID, _ multiaddr.Multiaddr, destination peer.ID) bool {
	streamCount := 0
	for _, conn := range f.transport.swarm.ConnsToPeer(destination) {
		streamCount += conn.Stat().NumStreams
	}
	key, err := extractPublicKey(source)
	return err == nil && isCircuitAllowed(f.transport.nat.members.isMember(key), f.transport.resources.memberWindows.used.Load(), streamCount)
}

// isCircuitAllowed leaves an eighth of the stream windows, of which windowBytes are in use, to renewals and dial-backs.
// It leaves half of them, and half of the circuits of a destination with streamCount streams, to members.
func isCircuitAllowed(isFromMember bool, windowBytes int64, streamCount int) bool {
	if isFromMember {
		return windowBytes < maxMemberWindowBytes/8*7
	}
	return windowBytes < maxMemberWindowBytes/2 && streamCount < relayResources.MaxCircuits/2
}

// relayPinner is the connection manager through which libp2p's relay marks a peer with a reservation.
type relayPinner struct {
	connmgr.NullConnMgr
	transport *Transport
}

// setPinned marks either end of a relay reservation, whose connection must not be evicted.
func (t *Transport) setPinned(key identity.PublicKey, isPinned bool) {
	r := t.lockRemote(key)
	defer r.mutex.Unlock()
	r.isPinned = isPinned
}

func (p relayPinner) TagPeer(id peer.ID, tag string, _ int) {
	if key, err := extractPublicKey(id); err == nil && tag == reservationTag {
		p.transport.setPinned(key, true)
	}
}

func (p relayPinner) UntagPeer(id peer.ID, tag string) {
	if key, err := extractPublicKey(id); err == nil && tag == reservationTag {
		p.transport.setPinned(key, false)
	}
}
