package registrar

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestLateStartersTakeDistinctGaps(t *testing.T) {
	for _, domain := range []string{"", "town-hall"} {
		f := newFixture(t, 20, 100)
		delegation := identity.Delegation{
			Role: identity.RoleRegistrar, PublicKey: deriveRegistrarKey(0).Public(), ExpiresAt: f.now.Add(2 * maxPendingAge).Unix(), FirstSerial: 1, LastSerial: 100,
		}
		f.grant.Domain, f.statements = domain, identity.NewStatementSet([]identity.Statement{delegation.Sign(testAuthority).ToStatement()})
		registrar := f.startRegistrar(0, memfs.New(1))
		var issued []string
		for index := range byte(3) {
			certificate := f.redeem(registrar, index+1, f.createRequest(registrar), "")
			for ringIndex, prefix := range slices.Collect(slices.Chunk([]byte(certificate.RingPrefixes), 4)) {
				point := fmt.Sprintf("prefix %x on ring %d", prefix, ringIndex)
				if slices.Contains(issued, point) {
					t.Fatalf("with domain %q, two nodes that have not started have %s", domain, point)
				}
				issued = append(issued, point)
			}
			f.now = f.now.Add(placement.PendingPeriod + time.Hour)
		}
		countPending := func(newcomerDomain string) int {
			next, err := registrar.prepareIssuance()
			f.requireOutcome(err, "")
			return len(registrar.listExpectedMembers(next, newcomerDomain)) - len(f.members)
		}
		if count := countPending("library"); count != 0 {
			t.Errorf("%d overdue certificates separate the nodes of another domain, expected none", count)
		}
		if f.now = f.now.Add(maxPendingAge); countPending(domain) != 0 {
			t.Errorf("%d certificates count although their members may be retired, expected none", countPending(domain))
		}
	}
}
