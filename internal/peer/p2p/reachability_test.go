package p2p

import (
	"slices"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// These tests dial nothing. libp2p counts 192.0.0.64/26, which is reserved, as public.
var (
	oldAddress     = multiaddr.StringCast("/ip4/192.0.0.65/tcp/7420")
	newAddress     = multiaddr.StringCast("/ip4/192.0.0.66/tcp/7420")
	relayedAddress = multiaddr.StringCast("/ip4/192.0.0.67/tcp/7420/p2p/" + derivePeerID(deriveTestKey(1).Public()).String() + "/p2p-circuit")
)

func TestPublicAddressIsWithdrawnOnlyForAReplacement(t *testing.T) {
	type addresses = []multiaddr.Multiaddr
	type change func(*reachability)
	failRound := func(state *reachability) { state.addRound(nil) }
	confirmNew := func(state *reachability) { state.addRound(addresses{newAddress}) }
	addRelay := func(state *reachability) { state.reservations[identity.PublicKey{}] = addresses{relayedAddress} }
	loseRelay := func(state *reachability) { clear(state.reservations) }
	for _, testCase := range []struct {
		name        string
		previous    multiaddr.Multiaddr
		changes     []change
		expected    multiaddr.Multiaddr
		needsRelays bool
	}{
		{"start", oldAddress, nil, oldAddress, false},
		{"start with a relay", relayedAddress, nil, relayedAddress, true},
		{"new address", oldAddress, []change{confirmNew}, newAddress, false},
		{"one failed round", oldAddress, []change{confirmNew, failRound}, newAddress, false},
		{"failed rounds that are not consecutive", oldAddress, []change{failRound, confirmNew, failRound}, newAddress, false},
		{"private without a relay", oldAddress, []change{confirmNew, failRound, failRound}, newAddress, true},
		{"private with a relay", oldAddress, []change{failRound, failRound, addRelay}, relayedAddress, true},
		{"last relay lost", oldAddress, []change{failRound, failRound, addRelay, loseRelay}, relayedAddress, true},
		{"port forwarded later", relayedAddress, []change{failRound, failRound, addRelay, confirmNew}, newAddress, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			state := reachability{previous: addresses{testCase.previous}, reservations: map[identity.PublicKey]addresses{}}
			state.updateAdvertised()
			for _, applyChange := range testCase.changes {
				applyChange(&state)
				state.updateAdvertised()
			}
			if !slices.EqualFunc(state.advertised, addresses{testCase.expected}, multiaddr.Multiaddr.Equal) || state.needsRelays() != testCase.needsRelays {
				t.Errorf("advertised %v, needsRelays %t; expected %v and %t", state.advertised, state.needsRelays(), testCase.expected, testCase.needsRelays)
			}
		})
	}
}

func TestEvaluateRound(t *testing.T) {
	for _, testCase := range []struct {
		name           string
		votes          []dialBackVotes
		confirmedCount int
		isConclusive   bool
	}{
		{"one tester suffices", []dialBackVotes{{1, 0, 0}, {0, 0, 0}}, 1, true},
		{"a tie confirms", []dialBackVotes{{1, 1, 0}, {0, 2, 0}}, 1, true},
		{"one wrong success is outvoted", []dialBackVotes{{1, 2, 0}, {0, 3, 0}}, 0, true},
		{"testers without a route abstain", []dialBackVotes{{1, 0, 2}, {0, 1, 2}}, 1, true},
		{"testers without a route have answered", []dialBackVotes{{0, 3, 0}, {0, 0, 3}}, 0, true},
		{"a candidate without an answer", []dialBackVotes{{0, 1, 0}, {0, 0, 0}}, 0, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			confirmed, isConclusive := evaluateRound([]multiaddr.Multiaddr{oldAddress, newAddress}, testCase.votes)
			if len(confirmed) != testCase.confirmedCount || isConclusive != testCase.isConclusive {
				t.Errorf("confirmed %v, isConclusive %t; expected %d addresses and %t", confirmed, isConclusive, testCase.confirmedCount, testCase.isConclusive)
			}
		})
	}
}

// See journal/bugs/testers-without-ipv4-outvote-an-address.md.
func TestRoundHasATesterWithIPv4(t *testing.T) {
	candidates := []multiaddr.Multiaddr{oldAddress}
	if confirmed, _ := evaluateRound(candidates, []dialBackVotes{{successCount: 1, noRouteCount: 2}}); len(confirmed) == 0 {
		t.Fatal("2 abstentions outvoted a successful dial-back")
	}
	for name, test := range map[string]struct{ ipv4Testers, expected []peer.ID }{
		"none drawn":     {[]peer.ID{"d", "e"}, []peer.ID{"a", "b", "d"}},
		"one drawn":      {[]peer.ID{"b", "e"}, []peer.ID{"a", "b", "c"}},
		"none connected": {nil, []peer.ID{"a", "b", "c"}},
	} {
		if actual := includeIPv4Tester([]peer.ID{"a", "b", "c"}, test.ipv4Testers); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the testers are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestDialBackTargetsAreLimited(t *testing.T) {
	for _, testCase := range []struct {
		name               string
		address, observed  multiaddr.Multiaddr
		isMember, expected bool
	}{
		{"own host", oldAddress, multiaddr.StringCast("/ip4/192.0.0.65/tcp/50000"), false, true},
		{"other host", newAddress, oldAddress, false, false},
		{"host of the requester's relay", relayedAddress[:2], relayedAddress, false, false},
		{"other host for a member", newAddress, oldAddress, true, true},
		{"private address for a member", multiaddr.StringCast("/ip4/192.168.1.1/tcp/80"), oldAddress, true, false},
		{"circuit for a member", relayedAddress, oldAddress, true, false},
	} {
		if actual := isDialBackAllowed(testCase.address, testCase.observed, testCase.isMember); actual != testCase.expected {
			t.Errorf("%s: isDialBackAllowed is %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}
