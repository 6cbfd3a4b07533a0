package p2p

import (
	"slices"
	"testing"

	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/identity"
)

// The test dials nothing.
func TestConfirmedIPv6AddressDoesNotReplaceRelays(t *testing.T) {
	type addresses = []multiaddr.Multiaddr
	ipv6Address := multiaddr.StringCast("/ip6/2001:db8::1/tcp/7420")
	state := reachability{reservations: map[identity.PublicKey]addresses{{}: {relayedAddress}}}
	expectState := func(step string, expected addresses, needsRelays bool) {
		if state.updateAdvertised(); !slices.EqualFunc(state.advertised, expected, multiaddr.Multiaddr.Equal) || state.needsRelays() != needsRelays {
			t.Errorf("%s: advertised %v, needsRelays %t; expected %v and %t", step, state.advertised, state.needsRelays(), expected, needsRelays)
		}
	}
	state.addRound(addresses{ipv6Address})
	expectState("IPv6 confirmed", addresses{ipv6Address, relayedAddress}, true)
	clear(state.reservations)
	expectState("last relay lost", addresses{ipv6Address, relayedAddress}, true)
	state.addRound(addresses{ipv6Address, newAddress})
	expectState("both confirmed", addresses{ipv6Address, newAddress}, false)
}
