package p2p

import (
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	blankhost "github.com/libp2p/go-libp2p/p2p/host/blank"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/client"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
)

func TestReservationIsAcceptedAndRenewedWithAnyWallClock(t *testing.T) {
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
		if renewalTime := (renewalClock{}).Now(); expiry.Before(time.Now()) || expiry.After(renewalTime) {
			t.Errorf("relay clock offset of %d years: expiry %v, expected one between the local time and the renewal clock's %v", relayOffsetYears, expiry, renewalTime)
		}
	}
}

func TestRenewalTimerReportsTheRenewalClock(t *testing.T) {
	deadline := renewalClock{}.Now().Add(time.Millisecond)
	timer := renewalClock{}.InstantTimer(deadline)
	defer timer.Stop()
	for range 2 {
		if expiredAt := <-timer.Ch(); expiredAt.Before(deadline) {
			t.Errorf("the timer reports %v, expected at least its deadline %v", expiredAt, deadline)
		}
		deadline = renewalClock{}.Now().Add(time.Millisecond)
		timer.Reset(deadline)
	}
}
