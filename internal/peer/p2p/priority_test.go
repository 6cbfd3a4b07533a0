package p2p

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"
	basichost "github.com/libp2p/go-libp2p/p2p/host/basic"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// blockingRelay is a relay.ACLFilter that answers each request for a reservation with the next value of answers.
type blockingRelay struct {
	ctx                      context.Context
	server                   *Transport
	answers                  chan bool
	isRequested, hasPriority atomic.Bool
}

func (b *blockingRelay) AllowReserve(id peer.ID, _ multiaddr.Multiaddr) bool {
	key, _ := extractPublicKey(id)
	b.hasPriority.Store(b.server.findRemote(key).hasNoOtherRelay.Swap(false))
	b.isRequested.Store(true)
	select {
	case isGranted := <-b.answers:
		return isGranted
	case <-b.ctx.Done():
		return false
	}
}

func (b *blockingRelay) AllowConnect(peer.ID, multiaddr.Multiaddr, peer.ID) bool { return false }

// startBlockingRelays returns the NAT traversal of a node that is connected to count relays. Only the last has an IPv4 address in its record.
func startBlockingRelays(t *testing.T, count int) (n *natTraversal, relays []*blockingRelay) {
	member := startNode(t, 1, Config{})
	member.config.NATTraversal = true // After the start, this only admits streams: no port mapping runs.
	memberHost, err := basichost.NewHost(member.swarm, nil)
	expectError(t, err, nil)
	memberHost.Start()
	t.Cleanup(func() { _ = memberHost.Close() })
	addresses := map[identity.PublicKey][]multiaddr.Multiaddr{}
	for index := range count {
		server, serverHost := startStreamNode(t, 2+index)
		relays = append(relays, &blockingRelay{ctx: t.Context(), server: server, answers: make(chan bool, 1)})
		service, err := relay.New(serverHost, relay.WithResources(relayResources), relay.WithACL(relays[index]))
		expectError(t, err, nil)
		t.Cleanup(func() { _ = service.Close() })
		expectError(t, callPeer(member, getPeer(server), testTimeout), nil)
		addresses[server.publicKey] = []multiaddr.Multiaddr{multiaddr.StringCast("/ip6/::1/tcp/1")} // The existing connection is used.
		if index == count-1 {
			addresses[server.publicKey] = []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/tcp/1")}
		}
	}
	state := reachability{reservations: map[identity.PublicKey][]multiaddr.Multiaddr{}}
	return &natTraversal{transport: member, host: memberHost, members: newFixedMemberCache(addresses), state: state}, relays
}

func TestOnlyOnePendingReservationHasPriority(t *testing.T) {
	t.Parallel()
	n, relays := startBlockingRelays(t, 2)
	ipv6Relay, ipv4Relay := relays[0], relays[1]
	requestReservation := func(description string, target *blockingRelay, isPriorityExpected bool) {
		t.Helper()
		go n.useRelay(t.Context(), target.server.publicKey, renewalInterval)
		waitUntil(t, "the request has arrived", func() bool { return target.isRequested.Swap(false) })
		if hasPriority := target.hasPriority.Load(); hasPriority != isPriorityExpected {
			t.Fatalf("%s: hasPriority is %t, expected %t", description, hasPriority, isPriorityExpected)
		}
	}
	answerRequest := func(target *blockingRelay, isGranted bool) {
		t.Helper()
		target.answers <- isGranted
		waitUntil(t, "the answer is recorded", func() bool {
			circuits, isInUse := n.getState().reservations[target.server.publicKey]
			return isInUse == isGranted && len(circuits) > 0 == isGranted
		})
	}

	requestReservation("first request", ipv4Relay, true)
	requestReservation("concurrent request", ipv6Relay, false)
	answerRequest(ipv6Relay, false)
	requestReservation("concurrent request after the refusal of one without priority", ipv6Relay, false)
	answerRequest(ipv6Relay, false)
	answerRequest(ipv4Relay, false)
	requestReservation("request after the refusal of the one with priority", ipv6Relay, true)
	answerRequest(ipv6Relay, true)
	requestReservation("request for IPv4 after a grant without IPv4", ipv4Relay, true)

	state := n.getState()
	if key := ipv6Relay.server.publicKey; !state.claimPriority(key, n.members.getPublicAddresses(key)) {
		t.Error("claimPriority is false for the renewal of the only reservation during another request, expected true")
	}
}
