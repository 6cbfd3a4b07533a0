package p2p

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/client"
	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// reservationLifetime exceeds any plausible difference between two wall clocks: a relay states the expiry by its own,
	// and libp2p's client refuses a reservation that seems expired. A reservation ends with its connection, or once it is abandoned.
	reservationLifetime = 250 * 365 * 24 * time.Hour
	// renewalInterval keeps the relay's slot, restores a reservation that it has dropped while the connection stayed open, and follows its addresses.
	renewalInterval = 30 * time.Second
	// relayCount is the number of reservations of a private node, and maxRelayAddressCount that of its addresses through one relay.
	relayCount, maxRelayAddressCount = 2, 4
	// One search asks up to maxRelayCandidateCount members. A relay refuses a new member until gossip has reached it,
	// so searches are repeated with a backoff.
	maxRelayCandidateCount                     = 8
	firstRelaySearchDelay, maxRelaySearchDelay = time.Second, 8 * time.Second
	reservationCheckInterval                   = time.Second
)

// keepReservation holds a reservation at one relay after another until ctx is done.
func (n *natTraversal) keepReservation(ctx context.Context) {
	backoff := sched.Backoff{First: firstRelaySearchDelay, Max: maxRelaySearchDelay}
	for {
		for _, key := range n.drawRelayCandidates() {
			if ctx.Err() == nil && n.useRelay(ctx, key, renewalInterval) {
				backoff.Reset()
				break
			}
		}
		if !waitUnlessDone(ctx.Done(), backoff.NextDelay()) {
			return
		}
	}
}

// drawRelayCandidates returns members with a public address: the relays that peers know from this node's addresses, then connected members,
// then random ones. Each that is down, or has not yet found that it is private itself, costs a dial's timeout.
func (n *natTraversal) drawRelayCandidates() (candidates []identity.PublicKey) {
	state := n.getState()
	addCandidate := func(key identity.PublicKey, limit int) {
		if len(candidates) < limit && n.members.getAddressKinds(key) != 0 && state.mayUseRelay(key, n.members) && !slices.Contains(candidates, key) {
			candidates = append(candidates, key)
		}
	}
	for _, address := range state.advertised {
		if key, isRelayed := extractRelayKey(address); isRelayed {
			addCandidate(key, maxRelayCandidateCount)
		}
	}
	for _, conn := range n.shufflePublicConns() {
		if key, err := extractPublicKey(conn.RemotePeer()); err == nil {
			addCandidate(key, maxRelayCandidateCount*3/4)
		}
	}
	for _, key := range n.members.shufflePublicKeys() {
		addCandidate(key, maxRelayCandidateCount)
	}
	return candidates
}

// mayUseRelay keeps a reservation for a relay that members without IPv6 can dial. A node that is public by IPv6 gains nothing from any other.
func (r *reachability) mayUseRelay(key identity.PublicKey, members *memberCache) bool {
	lacksIPv4 := func(relay identity.PublicKey) bool {
		return members.getAddressKinds(relay)&mayHaveIPv4 == 0
	}
	if !lacksIPv4(key) {
		return true
	}
	for other := range r.reservations {
		if other != key && lacksIPv4(other) && members.hasPublicAddress(mayHaveIPv4) {
			return false
		}
	}
	return !r.isPublic()
}

// hasReplacementRelay reports whether another reservation can replace one at the relay with key and relayAddresses. As in countRelays, IPv6 does not replace IPv4.
func (r *reachability) hasReplacementRelay(key identity.PublicKey, relayAddresses []multiaddr.Multiaddr) bool {
	needsIPv4 := slices.ContainsFunc(relayAddresses, mayUseIPv4)
	for other, circuits := range r.reservations {
		if other != key && len(circuits) > 0 && (!needsIPv4 || slices.ContainsFunc(circuits, mayUseIPv4)) {
			return true
		}
	}
	return false
}

// claimPriority reports whether the request to the relay with key and relayAddresses is sent with frameNoOtherRelay. releasePriority must follow its result.
// Only one request for a new reservation has priority at a time. Otherwise two relays that accept no connections
// would both grant one, both refuse its renewal, and be asked again, and the node would never ask a third.
func (r *reachability) claimPriority(key identity.PublicKey, relayAddresses []multiaddr.Multiaddr) bool {
	if r.hasReplacementRelay(key, relayAddresses) {
		return false
	}
	isRenewal := len(r.reservations[key]) > 0
	if !isRenewal && r.priorityRelay == (identity.PublicKey{}) {
		r.priorityRelay = key
	}
	return isRenewal || r.priorityRelay == key
}

func (r *reachability) releasePriority(key identity.PublicKey) {
	if r.priorityRelay == key {
		r.priorityRelay = identity.PublicKey{}
	}
}

// useRelay returns once the relay with key has no reservation for this node, and reports whether it has had one. It renews it once per interval.
func (n *natTraversal) useRelay(ctx context.Context, key identity.PublicKey, interval time.Duration) (wasReserved bool) {
	var isInUse bool
	n.changeState(func(state *reachability) {
		if _, isInUse = state.reservations[key]; !isInUse {
			state.reservations[key] = nil
		}
	})
	if isInUse {
		return false
	}
	defer n.changeState(func(state *reachability) {
		delete(state.reservations, key)
		state.releasePriority(key)
	})
	defer n.transport.setPinned(key, false)
	for ; !n.transport.isSilentRelay(key); wasReserved = true {
		// The other reservation and the relays' addresses may have changed since the draw.
		if state := n.getState(); !state.mayUseRelay(key, n.members) {
			break
		}
		c, addresses, err := n.reserve(ctx, key, wasReserved)
		if err != nil {
			n.transport.logger.Debug("no reservation at a relay", "relay", key, "error", err)
			break
		}
		n.changeState(func(state *reachability) {
			state.reservations[key] = addresses
			state.releasePriority(key)
		})
		n.transport.setPinned(key, true)
		n.transport.watchRelay(key)
		for renewAt := readClock() + interval; readClock() < renewAt; {
			if !waitUnlessDone(ctx.Done(), reservationCheckInterval) {
				if c.streamCount.Load() == 0 {
					c.retire() // That frees the slot before abandonmentTimeout.
				}
				return true
			}
			if c.isRetired.Load() || c.isSilent() {
				break
			}
		}
	}
	return wasReserved
}

// reserve returns the connection that holds a new or renewed reservation at the relay with key, and this node's addresses through it.
func (n *natTraversal) reserve(ctx context.Context, key identity.PublicKey, isRenewal bool) (c *connection, addresses []multiaddr.Multiaddr, err error) {
	id, relayAddresses := derivePeerID(key), n.members.getPublicAddresses(key)
	if len(relayAddresses) == 0 {
		return nil, nil, errors.New("it is no member with a public address")
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	n.host.Peerstore().AddAddrs(id, relayAddresses, peerstore.TempAddrTTL)
	conn, err := n.host.Network().DialPeer(network.WithForceDirectDial(ctx, "reservation"), id) // A forced dial ignores libp2p's backoff.
	if err != nil || !conn.As(&c) {
		return nil, nil, cmp.Or(err, errClosed)
	}
	// Only a dial from a new port shows that other members can reach the relay.
	if !isRenewal && (conn.Stat().Direction == network.DirInbound || n.isPunched(conn)) {
		if err := n.transport.probeAddresses(ctx, key, relayAddresses); err != nil {
			return nil, nil, err
		}
	}
	n.mutex.Lock()
	hasPriority := n.state.claimPriority(key, relayAddresses)
	n.mutex.Unlock()
	if hasPriority {
		c.sendSignal(frameHeader{frameType: frameNoOtherRelay})
	}
	if _, err := client.Reserve(ctx, n.host, peer.AddrInfo{ID: id}); err != nil {
		return nil, nil, err
	}
	circuit := multiaddr.StringCast("/p2p/" + id.String() + "/p2p-circuit")
	for _, address := range relayAddresses[:min(len(relayAddresses), maxRelayAddressCount)] {
		addresses = append(addresses, address.Encapsulate(circuit))
	}
	return c, addresses, nil
}
