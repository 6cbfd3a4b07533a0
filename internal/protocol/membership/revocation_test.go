package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

func TestRevocationCountsUntilTheSubjectHasIt(t *testing.T) {
	n := startTestNetwork(t, 12)
	signer, subject := n.services[0], n.certificates[1].Position
	expectCount := func(moment string, expected int) {
		t.Helper()
		if actual := signer.grants.countRevokedGrantors(subject); actual != expected {
			t.Errorf("%s, countRevokedGrantors = %d, expected %d", moment, actual, expected)
		}
	}
	n.processes[2].Crash()
	if err := signer.ApplyRevocations([]identity.Member{identity.NewRevocation(n.authority, n.certificates[2], identity.RevocationLost)}); err != nil {
		t.Fatal(err)
	}
	signer.grants.revocations.NoteHeartbeat(subject, n.services[1].grants.getRevocationDigest())
	expectCount("after a heartbeat without the revocation", 1)
	n.scheduler.RunFor(8 * time.Second)
	expectCount("after heartbeats with it", 0)
	n.processes[1].Crash()
	if err := signer.ApplyRevocations([]identity.Member{identity.NewRevocation(n.authority, n.certificates[3], identity.RevocationLost)}); err != nil {
		t.Fatal(err)
	}
	n.scheduler.RunFor(2 * time.Second)
	n.restartAfterPowerLoss(0)
	signer = n.services[0]
	expectCount("after a second revocation and a restart", 1)
	if actual := signer.grants.revocations.ListUnacknowledged(subject); actual[0] != n.certificates[3].Position {
		t.Errorf("the subject may lack the revocation of %v, expected the second", actual)
	}
}

func TestRevocationExcludesEveryPositionOfAKey(t *testing.T) {
	n := startTestNetwork(t, 10)
	second := identity.IssueCertificate(n.authority, n.keys[0], placement.Position{7})
	if err := n.services[5].ApplyRevocations([]identity.Member{identity.NewRevocation(n.authority, second, identity.RevocationLost)}); err != nil {
		t.Fatal(err)
	}
	if n.services[5].FindSender(n.keys[0]) != nil {
		t.Error("the revoked key is a sender, expected it not to be")
	}
	n.scheduler.RunFor(8 * time.Second)
	n.expectMissingLease(0, "revoked this node's key")
	n.scheduler.RunFor(15 * time.Second)
	for range 30 {
		if n.scheduler.RunFor(time.Second); n.getState(9, 0) != identity.StateDeparted {
			t.Fatalf("the first position is %s, expected departed", n.getState(9, 0))
		}
	}
}

// A newcomer has displaced the node, which learns only of its revocation.
func TestUnseenRevokedNewcomerEndsCompleteness(t *testing.T) {
	n := startTestNetwork(t, 20)
	service := n.services[0]
	completeRange(service, service.GetLocalState())
	keys := record.Span(record.Key(n.certificates[3].Position))
	keys.First[0]++ // The node is now the seventh nearest.
	keys.Last = keys.First
	newcomer := identity.IssueCertificate(n.authority, deriveTestKey(99).Public(), placement.Position(keys.First))
	if state := service.GetLocalState().Ledger.GetState(keys); state != voting.StateComplete {
		t.Fatalf("the key has state %d before the revocation, expected complete", state)
	}
	if err := service.ApplyRevocations([]identity.Member{identity.NewRevocation(n.authority, newcomer, identity.RevocationLost)}); err != nil {
		t.Fatal(err)
	}
	ledger := service.GetLocalState().Ledger
	if state, holder := ledger.GetState(keys), ledger.ListFormerHolders(keys).FindHolder(newcomer.Position); state != voting.StateFetching || holder == nil {
		t.Errorf("the key has state %d and the former holder %v, expected fetching and the newcomer", state, holder)
	}
}

func TestUnseenLeaversDisplaceTogether(t *testing.T) {
	n := startTestNetwork(t, 20)
	service := n.services[0]
	completeRange(service, service.GetLocalState())
	key := record.Key(n.certificates[3].Position)
	key[0]-- // The node is now the sixth nearest.
	var leavers []*identity.Member
	for index := range 2 {
		position := placement.Position(key)
		position[1] += byte(index)
		leavers = append(leavers, &identity.Member{Certificate: identity.IssueCertificate(n.authority, deriveTestKey(98+index).Public(), position), Incarnation: 1, State: identity.StateLeaving})
	}
	service.storeMembers(leavers, originPulled)
	if state := service.GetLocalState().Ledger.GetState(record.Span(key)); state != voting.StateFetching {
		t.Errorf("the key has state %d, expected fetching", state)
	}
}
