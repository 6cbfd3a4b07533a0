package membership

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// Without its prefixes, the member would be on the first ring at a position that the authority has not assigned to it there.
func TestRecordWithoutItsRingPrefixesIsRejected(t *testing.T) {
	n := newTestNetwork(t, placement.SpreadPositions(8))
	n.file.RingCount = 2
	for index := range n.certificates {
		prefix := uint32(index+1) << 28
		n.certificates[index] = n.certificates[index].AssignRings(n.authority, placement.NewRingPrefixes([]uint32{prefix, prefix}))
		n.file.Founders[index] = identity.NewFounder(n.authority, n.certificates[index], nil)
	}
	n.startMember(0)
	for incarnation, certificate := range []identity.Certificate{n.certificates[1], n.certificates[1].WithoutRings()} {
		member := identity.Member{Certificate: certificate, Incarnation: uint64(incarnation + 1), State: identity.StateActive}.Sign(n.file.Authority, deriveTestKey(1))
		_, err := n.services[0].merge([]identity.Member{member}, originPushed, nil)
		if isExpected := certificate == n.certificates[1]; (err == nil) != isExpected {
			t.Errorf("merge of a record with %d rings returned %v, expected success = %v", certificate.RingPrefixes.GetRingCount(), err, isExpected)
		}
	}
}
