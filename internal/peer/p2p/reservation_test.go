package p2p

import (
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	blankhost "github.com/libp2p/go-libp2p/p2p/host/blank"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/client"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
)

func TestReservationIsAcceptedWithAnyWallClock(t *testing.T) {
	member, server := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	server.config.NATTraversal = true // After the start, this only admits streams: no port mapping runs.
	expectError(t, callPeer(member, getPeer(server), testTimeout), nil)
	service, err := relay.New(blankhost.NewBlankHost(server.swarm), relay.WithResources(relayResources))
	expectError(t, err, nil)
	defer func() { expectError(t, service.Close(), nil) }()
	reservation, err := client.Reserve(t.Context(), blankhost.NewBlankHost(member.swarm), peer.AddrInfo{ID: server.swarm.LocalPeer()})
	if err != nil {
		t.Fatal(err)
	}
	for _, relayOffsetYears := range []int{-100, 0, 100} {
		expiry := reservation.Expiration.AddDate(relayOffsetYears, 0, 0)
		if expiry.Before(time.Now()) {
			t.Errorf("relay clock offset of %d years: expiry %v, expected one after the local time", relayOffsetYears, expiry)
		}
	}
}
