package p2p

import (
	"math"
	"slices"

	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// reservationTag is the tag that libp2p's relay gives a peer that has a reservation.
const reservationTag = "relay-reservation"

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

// relayFilter implements relay.ACLFilter.
type relayFilter struct{ transport *Transport }

// AllowReserve lets only members use this node as their relay, while it has a slot. Once its own dial-backs have failed,
// it refuses those that have another relay, so that they look for a better one. The dial-backs may be wrong, so it keeps the others.
func (f relayFilter) AllowReserve(id peer.ID, _ multiaddr.Multiaddr) bool {
	key, err := extractPublicKey(id)
	if err != nil || !f.transport.nat.members.isMember(key) {
		return false
	}
	r := f.transport.findRemote(key)
	hasNoOtherRelay := r != nil && r.hasNoOtherRelay.Swap(false)
	if state := f.transport.nat.getState(); state.isPrivate() && !hasNoOtherRelay {
		return false
	}
	isGranted, freed := f.transport.nat.slots.claimSlot(key, readClock(), f.transport.IsConnected)
	if hasNoOtherRelay && !isGranted {
		isGranted, freed = f.transport.nat.slots.transferSlot(key, readClock(), f.transport.nat.members.hasSeveralRelays)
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
