package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// returnWithForgottenMember returns an error if member 0 revives a member whose tombstones an earlier release has dropped.
// It calls whileAbsent before member 0 returns with its old table.
func returnWithForgottenMember(t *testing.T, whileAbsent func(*testNetwork)) error {
	n := startTestNetwork(t, 12)
	certificate := identity.IssueCertificate(n.authority, deriveTestKey(99).Public(), placement.Position{1})
	forgotten := identity.Member{Certificate: certificate, Incarnation: 1, State: identity.StateActive}.Sign(n.file.Authority, deriveTestKey(99))
	heal := n.links.Partition(n.keys[:1], n.keys[1:])
	n.services[0].storeMembers([]*identity.Member{&forgotten}, originHistory)
	n.services[0].state.RequestSave()
	n.scheduler.RunFor(2 * time.Second)
	if n.restartAfterPowerLoss(0); n.services[0].FindMember(certificate.Position) == nil || n.services[5].FindMember(certificate.Position) != nil {
		t.Fatal("the forgotten member is not in exactly the old table")
	}
	whileAbsent(n)
	heal()
	n.scheduler.RunFor(5 * time.Second)
	for index, service := range n.services[1:] {
		if service.GetLocalState().GetMember(certificate.Position) != nil {
			return fmt.Errorf("member %d has the forgotten member as present", index+1)
		}
	}
	n.expectLeases("after the return", 0, 12, true)
	return nil
}

func TestOldTableRevivesNobodyAfterARecovery(t *testing.T) {
	err := returnWithForgottenMember(t, func(n *testNetwork) {
		body := identity.SnapshotBody{Others: []placement.Position{{1}}}
		n.deliverSnapshot(1, n.signSnapshot(1, body, func(index int) bool { return index > 0 }))
	})
	if err != nil {
		t.Error(err)
	}
}

func TestOldTableRevivesNobodyAfterTwoSnapshots(t *testing.T) {
	err := returnWithForgottenMember(t, func(n *testNetwork) {
		n.publishSnapshot(1, n.listAllIndexes()[1:]...)
		n.publishSnapshot(1, n.listAllIndexes()[1:]...)
	})
	if err != nil {
		t.Error(err)
	}
}

// See journal/bugs/outdated-view.md.
func TestKnownBugOldTableRevivesAForgottenMember(t *testing.T) {
	knownbug.Expect(t, "outdated-view", returnWithForgottenMember(t, func(*testNetwork) {}))
}
