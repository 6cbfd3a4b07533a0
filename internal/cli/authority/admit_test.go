package authority

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestFixedPositionAddsNoRing(t *testing.T) {
	directory, network := createNetwork(t)
	for index := range 8 {
		position, capacityBytes := placement.Position{byte(index * 32), 1}, int64(standardBytes/32*(1+index%2))
		admission := mustAdmitKey(t, directory, Applicant{PublicKey: derivePublicKey(20 + index), Position: &position, CapacityBytes: capacityBytes}, nil)
		prefixes, expected := admission.RingPrefixes, network.CountAffordableRings(capacityBytes)
		if actual := prefixes.CountAssigned(); actual != expected || !prefixes.HasRing(placement.FindRingIndex(record.Key(position), network.GetRingCount())) {
			t.Errorf("position %s is on %d rings, expected %d with its own among them", position, actual, expected)
		}
	}
}
