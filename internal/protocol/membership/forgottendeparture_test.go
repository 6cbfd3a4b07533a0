package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// An earlier release has dropped every tombstone of a member that an old table has as active. See journal/bugs/outdated-view.md.
func TestKnownBugOldTableRevivesAForgottenMember(t *testing.T) {
	n := startTestNetwork(t, 12)
	certificate := identity.IssueCertificate(n.authority, deriveTestKey(99).Public(), placement.Position{1})
	forgotten := identity.Member{Certificate: certificate, Incarnation: 1, State: identity.StateActive}.Sign(n.file.Authority, deriveTestKey(99))
	heal := n.links.Partition(n.keys[:1], n.keys[1:])
	n.services[0].storeMembers([]*identity.Member{&forgotten}, originHistory)
	n.services[0].state.requestSave()
	n.scheduler.RunFor(2 * time.Second)
	if n.restartAfterPowerLoss(0); n.services[0].FindMember(certificate.Position) == nil || n.services[5].FindMember(certificate.Position) != nil {
		t.Fatal("the forgotten member is not in exactly the old table")
	}
	heal()
	n.scheduler.RunFor(5 * time.Second)
	var symptom error
	if count := n.services[5].GetStanding().ActiveCount; count > 12 {
		symptom = fmt.Errorf("member 5 has %d active members, expected 12", count)
	}
	knownbug.Expect(t, "outdated-view", symptom)
}
