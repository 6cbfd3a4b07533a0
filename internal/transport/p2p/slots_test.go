package p2p

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/identity"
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
