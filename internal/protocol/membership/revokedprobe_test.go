package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// No table has the last address when the newcomer starts, so only its request to the panel can supply it.
func TestNewcomerFetchesTheLastAddressOfARevokedMember(t *testing.T) {
	const founderCount = 9
	n, expected := startTestNetwork(t, founderCount), []string{"/ip4/127.0.0.1/tcp/1"}
	n.admitMember(placement.Position{1})
	n.services[0].SetAddresses(expected)
	n.scheduler.RunFor(time.Second)
	n.links.Partition(n.keys[:1], n.keys[1:])
	revocation := identity.NewRevocation(n.authority, n.certificates[0], identity.RevocationPlain)
	if err := n.services[1].ApplyRevocations([]identity.Member{revocation}); err != nil {
		t.Fatal(err)
	}
	n.scheduler.RunFor(n.file.LeaseDuration())
	n.startMember(founderCount)
	n.scheduler.RunFor(3 * n.file.LeaseDuration())
	last := n.services[founderCount].table.RevokedRecords[revocation.Position()]
	if last == nil || !slices.Equal(last.Addresses, expected) {
		t.Errorf("the newcomer's last record of the revoked member is %+v, expected the addresses %v", last, expected)
	}
}
