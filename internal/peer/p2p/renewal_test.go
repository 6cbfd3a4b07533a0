package p2p

import (
	"sync/atomic"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"
	basichost "github.com/libp2p/go-libp2p/p2p/host/basic"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// reservationQuota is a relay.ACLFilter that grants the first allowedCount requests for a reservation.
type reservationQuota struct {
	allowedCount int32
	requestCount atomic.Int32
}

func (q *reservationQuota) AllowReserve(peer.ID, multiaddr.Multiaddr) bool {
	return q.requestCount.Add(1) <= q.allowedCount
}

func (q *reservationQuota) AllowConnect(peer.ID, multiaddr.Multiaddr, peer.ID) bool { return false }

func TestReservationIsRenewedUntilTheRelayRefuses(t *testing.T) {
	t.Parallel()
	member := startNode(t, 1, Config{})
	member.config.NATTraversal = true // After the start, this only admits streams: no port mapping runs.
	server, serverHost := startStreamNode(t, 2)
	quota := &reservationQuota{allowedCount: 2}
	service, err := relay.New(serverHost, relay.WithResources(relayResources), relay.WithACL(quota))
	expectError(t, err, nil)
	defer func() { expectError(t, service.Close(), nil) }()
	memberHost, err := basichost.NewHost(member.swarm, nil)
	expectError(t, err, nil)
	memberHost.Start()
	defer func() { expectError(t, memberHost.Close(), nil) }()
	expectError(t, callPeer(member, getPeer(server), testTimeout), nil)
	addresses, err := parseAddresses(getPeer(server).Addresses)
	expectError(t, err, nil)
	n := &natTraversal{transport: member, host: memberHost, state: reachability{reservations: map[identity.PublicKey][]multiaddr.Multiaddr{}}}
	n.members = newFixedMemberCache(map[identity.PublicKey][]multiaddr.Multiaddr{server.publicKey: addresses})
	var isFinished, wasReserved atomic.Bool
	go func() {
		wasReserved.Store(n.useRelay(t.Context(), server.publicKey, reservationCheckInterval))
		isFinished.Store(true)
	}()
	waitUntil(t, "a renewal has been refused", isFinished.Load)
	if count, reservations := quota.requestCount.Load(), n.getState().reservations; !wasReserved.Load() || count != quota.allowedCount+1 || len(reservations) > 0 {
		t.Errorf("wasReserved = %t after %d requests, with reservations %v, expected true after %d, with none", wasReserved.Load(), count, reservations, quota.allowedCount+1)
	}
}
