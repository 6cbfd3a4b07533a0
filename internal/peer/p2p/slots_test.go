package p2p

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func TestAbandonedReservationFreesItsSlot(t *testing.T) {
	var slots reservationSlots
	connectedCount := maxReservationCount + 2
	expectClaim := func(index int, now instant, isExpected bool, expectedFreed ...identity.PublicKey) {
		t.Helper()
		isGranted, freed := slots.claimSlot(identity.PublicKey{byte(index)}, now, func(key identity.PublicKey) bool { return int(key[0]) < connectedCount })
		if isGranted != isExpected || !slices.Equal(freed, expectedFreed) {
			t.Errorf("claim of key %d at %v: granted %t and freed %v, expected %t and %v", index, now, isGranted, freed, isExpected, expectedFreed)
		}
	}
	for index := range maxReservationCount {
		expectClaim(index, 0, true)
	}
	for index := 1; index < maxReservationCount; index++ {
		expectClaim(index, renewalInterval, true)
	}
	expectClaim(maxReservationCount, abandonmentTimeout, false)
	expectClaim(maxReservationCount, abandonmentTimeout+1, true, identity.PublicKey{0})
	expectClaim(0, abandonmentTimeout+1, false)
	connectedCount = maxReservationCount
	expectClaim(0, abandonmentTimeout+1, true, identity.PublicKey{maxReservationCount})
}

func TestOnlyASecondReservationIsTransferred(t *testing.T) {
	single, double, requester := identity.PublicKey{1}, identity.PublicKey{2}, identity.PublicKey{3}
	slots, hasSeveralRelays := reservationSlots{renewedAt: map[identity.PublicKey]instant{single: 0, double: 0}}, func(key identity.PublicKey) bool { return key == double }
	if isGranted, freed := slots.transferSlot(requester, 0, hasSeveralRelays); !isGranted || !slices.Equal(freed, []identity.PublicKey{double}) {
		t.Errorf("granted %t and freed %v, expected the slot of %v", isGranted, freed, double)
	}
	if isGranted, freed := slots.transferSlot(identity.PublicKey{4}, 0, hasSeveralRelays); isGranted || len(slots.renewedAt) != 2 {
		t.Errorf("granted %t and freed %v although no holder has a second relay", isGranted, freed)
	}
}

func TestRelayWithoutIPv4IsNoReplacement(t *testing.T) {
	buildCircuit := func(host string, relayIndex byte) string {
		return host + "/tcp/7420/p2p/" + derivePeerID(identity.PublicKey{relayIndex}).String() + "/p2p-circuit"
	}
	const ipv4Host, ipv6Host = "/ip4/192.0.2.1", "/ip6/2001:db8::1"
	for texts, expectedCount := range map[[2]string]int{
		{buildCircuit(ipv4Host, 1), buildCircuit(ipv4Host, 2)}:         2,
		{buildCircuit(ipv4Host, 1), buildCircuit("/ip4/192.0.2.2", 1)}: 1,
		{buildCircuit(ipv4Host, 1), buildCircuit(ipv6Host, 2)}:         1,
		{buildCircuit(ipv6Host, 1), buildCircuit(ipv6Host, 2)}:         2,
	} {
		if addresses, _ := parseAddresses(texts[:]); countRelays(addresses) != expectedCount {
			t.Errorf("countRelays is %d for %v, expected %d", countRelays(addresses), texts, expectedCount)
		}
	}
}
