package p2p

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	basichost "github.com/libp2p/go-libp2p/p2p/host/basic"
	"github.com/multiformats/go-multiaddr"
	madns "github.com/multiformats/go-multiaddr-dns"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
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

func TestOneReservationIsKeptForARelayWithIPv4(t *testing.T) {
	type addresses = []multiaddr.Multiaddr
	ipv6Address := multiaddr.StringCast("/ip6/2001:db8::1/tcp/7420")
	first, second, dualStack := identity.PublicKey{1}, identity.PublicKey{2}, identity.PublicKey{3}
	publicAddresses := map[identity.PublicKey]addresses{first: {ipv6Address}, second: {ipv6Address}, dualStack: {ipv6Address, newAddress}}
	allKeys := []identity.PublicKey{first, second, dualStack}
	for name, test := range map[string]struct {
		members         []identity.PublicKey
		held, candidate identity.PublicKey
		confirmed       addresses
		isExpected      bool
	}{
		"first relay without IPv4":  {allKeys, dualStack, first, nil, true},
		"its renewal":               {allKeys, first, first, nil, true},
		"second relay without IPv4": {allKeys, first, second, nil, false},
		"second relay with IPv4":    {allKeys, first, dualStack, nil, true},
		"network without IPv4":      {allKeys[:2], first, second, nil, true},
		"node with public IPv6":     {allKeys, dualStack, first, addresses{ipv6Address}, false},
	} {
		state := reachability{confirmed: test.confirmed, reservations: map[identity.PublicKey]addresses{test.held: nil}}
		members := map[identity.PublicKey]addresses{}
		for _, key := range test.members {
			members[key] = publicAddresses[key]
		}
		if state.mayUseRelay(test.candidate, newFixedMemberCache(members)) != test.isExpected {
			t.Errorf("%s: mayUseRelay is %t", name, !test.isExpected)
		}
	}
}

func TestRelayWithoutIPv4DoesNotCostThePriorityForOneWithIt(t *testing.T) {
	type addresses = []multiaddr.Multiaddr
	ipv6Address, asked, other := multiaddr.StringCast("/ip6/2001:db8::1/tcp/7420"), identity.PublicKey{1}, identity.PublicKey{2}
	ipv6Circuit := ipv6Address.Encapsulate(relayedAddress[2:])
	for name, test := range map[string]struct {
		otherCircuits, askedAddresses addresses
		isExpected                    bool
	}{
		"no other relay":            {nil, addresses{ipv6Address}, false},
		"only the other lacks IPv4": {addresses{ipv6Circuit}, addresses{ipv6Address, newAddress}, false},
		"both lack IPv4":            {addresses{ipv6Circuit}, addresses{ipv6Address}, true},
		"both have IPv4":            {addresses{ipv6Circuit, relayedAddress}, addresses{newAddress}, true},
	} {
		state := reachability{reservations: map[identity.PublicKey]addresses{asked: {relayedAddress}, other: test.otherCircuits}}
		if state.hasReplacementRelay(asked, test.askedAddresses) != test.isExpected {
			t.Errorf("%s: hasReplacementRelay is %t", name, !test.isExpected)
		}
	}
}

// The test dials nothing.
func TestNodeWithOnlyAnIPv6RelayRaisesAnAlarm(t *testing.T) {
	ipv6Address, relay := multiaddr.StringCast("/ip6/2001:db8::1/tcp/7420"), identity.PublicKey{1}
	ipv6Circuit := ipv6Address.Encapsulate(relayedAddress[2:])
	members := newFixedMemberCache(map[identity.PublicKey][]multiaddr.Multiaddr{relay: nil})
	n := &natTraversal{transport: &Transport{}, members: members, stopRelays: func() {}, state: reachability{failureCount: privateFailureCount}}
	n.transport.nat = n
	for _, step := range []struct {
		name                   string
		circuit, memberAddress multiaddr.Multiaddr
		elapsed                time.Duration
		expectedError          error
	}{
		{"in the grace period", ipv6Circuit, newAddress, 0, nil},
		{"after the grace period", ipv6Circuit, newAddress, alarmGracePeriod, ErrNotReachable},
		{"network without IPv4", ipv6Circuit, ipv6Address, alarmGracePeriod, nil},
		{"relay with IPv4", relayedAddress, newAddress, alarmGracePeriod, nil},
	} {
		n.members = newFixedMemberCache(map[identity.PublicKey][]multiaddr.Multiaddr{relay: {step.memberAddress}})
		n.changeState(func(state *reachability) {
			state.reservations = map[identity.PublicKey][]multiaddr.Multiaddr{{2}: {step.circuit}}
		})
		if n.ipv6OnlySince != 0 {
			n.ipv6OnlySince -= step.elapsed
		}
		if err := n.transport.GetReachabilityAlarm(); !errors.Is(err, step.expectedError) {
			t.Errorf("%s: the alarm is %v, expected %v", step.name, err, step.expectedError)
		}
	}
}

// The test dials nothing.
func TestNodeThatIsPublicOnlyByIPv6RaisesAnAlarm(t *testing.T) {
	type addresses = []multiaddr.Multiaddr
	ipv6Address, member := multiaddr.StringCast("/ip6/2001:db8::1/tcp/7420"), identity.PublicKey{1}
	ipv6Only, dualStack := addresses{ipv6Address}, addresses{ipv6Address, newAddress}
	for name, test := range map[string]struct {
		confirmed, circuits, memberAddresses addresses
		isConfigured                         bool
		elapsed                              time.Duration
		expectedError                        error
	}{
		"in the grace period":             {ipv6Only, nil, dualStack, false, 0, nil},
		"after the grace period":          {ipv6Only, nil, dualStack, false, alarmGracePeriod, ErrNotReachable},
		"network without IPv4":            {ipv6Only, nil, ipv6Only, false, alarmGracePeriod, nil},
		"relay with IPv4":                 {ipv6Only, addresses{relayedAddress}, dualStack, false, alarmGracePeriod, nil},
		"name of either family":           {ipv6Only, nil, addresses{multiaddr.StringCast("/dns/example.org/tcp/7420")}, false, alarmGracePeriod, nil},
		"public by IPv4 too":              {dualStack, nil, dualStack, false, alarmGracePeriod, nil},
		"configured addresses, one round": {ipv6Only, nil, dualStack, true, alarmGracePeriod, nil},
		"configured addresses, later":     {ipv6Only, nil, dualStack, true, roundInterval + alarmGracePeriod, ErrNotReachable},
	} {
		members := newFixedMemberCache(map[identity.PublicKey]addresses{member: test.memberAddresses})
		n := &natTraversal{transport: &Transport{}, members: members, stopRelays: func() {}}
		if n.transport.nat = n; test.isConfigured {
			n.transport.config.AdvertisedAddresses = []string{ipv6Address.String(), newAddress.String()}
		}
		n.changeState(func(state *reachability) {
			state.addRound(test.confirmed)
			state.reservations = map[identity.PublicKey]addresses{member: test.circuits}
		})
		if n.ipv6OnlySince != 0 {
			n.ipv6OnlySince -= test.elapsed
		}
		if err := n.transport.GetReachabilityAlarm(); !errors.Is(err, test.expectedError) {
			t.Errorf("%s: the alarm is %v, expected %v", name, err, test.expectedError)
		}
	}
}

// getAlarmBesideName returns the alarm of a node whose only peer advertises a /dns/ name that resolves to hosts. It dials nothing.
func getAlarmBesideName(t *testing.T, confirmed, circuits []multiaddr.Multiaddr, hosts []string) error {
	names := &madns.MockResolver{IP: map[string][]net.IPAddr{}}
	for _, host := range hosts {
		names.IP["example.org"] = append(names.IP["example.org"], net.IPAddr{IP: net.ParseIP(host)})
	}
	resolver, err := madns.NewResolver(madns.WithDefaultResolver(names))
	if err != nil {
		t.Fatal(err)
	}
	member := identity.PublicKey{1}
	members := newFixedMemberCache(map[identity.PublicKey][]multiaddr.Multiaddr{member: {multiaddr.StringCast("/dns/example.org/tcp/7420")}})
	n := &natTraversal{transport: &Transport{}, members: members, stopRelays: func() {}, ctx: t.Context()}
	n.transport.nat = n
	n.changeState(func(state *reachability) {
		state.addRound(confirmed)
		state.addRound(confirmed)
		state.reservations = map[identity.PublicKey][]multiaddr.Multiaddr{member: circuits}
	})
	if n.updateIPv4Member(resolver); n.ipv6OnlySince != 0 {
		n.ipv6OnlySince -= alarmGracePeriod
	}
	return n.transport.GetReachabilityAlarm()
}

func TestIPv4BehindANameRaisesTheIPv6Alarm(t *testing.T) {
	ipv6Only := []multiaddr.Multiaddr{multiaddr.StringCast("/ip6/2001:db8::1/tcp/7420")}
	if err := getAlarmBesideName(t, nil, ipv6Only, nil); !errors.Is(err, ErrNotReachable) {
		t.Errorf("the alarm of a private node with only an IPv6 relay is %v, expected %v", err, ErrNotReachable)
	}
	for name, test := range map[string]struct {
		hosts         []string
		expectedError error
	}{
		"both families":        {[]string{"2a00::1", "11.0.0.1"}, ErrNotReachable},
		"only IPv6":            {[]string{"2a00::1"}, nil},
		"private IPv4 address": {[]string{"2a00::1", "10.0.0.1"}, nil},
		"no address":           {nil, nil},
	} {
		if err := getAlarmBesideName(t, ipv6Only, nil, test.hosts); !errors.Is(err, test.expectedError) {
			t.Errorf("%s: the alarm of a node that is public only by IPv6 is %v, expected %v", name, err, test.expectedError)
		}
	}
}

// The node has no peer and a closed port mapper, so the round sends nothing.
func TestRoundUpdatesTheIPv4Member(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // runRounds returns after its first round.
	node := startNode(t, 0, Config{})
	basicHost, err := basichost.NewHost(node.swarm, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = basicHost.Close() })
	n := &natTraversal{transport: node, host: basicHost, members: newFixedMemberCache(nil), ctx: ctx, ipv4Member: identity.PublicKey{1}}
	n.mapper.isClosed = true
	if n.runRounds(); n.ipv4Member != (identity.PublicKey{}) {
		t.Errorf("ipv4Member = %s after a round without members, expected the zero key", n.ipv4Member)
	}
}
