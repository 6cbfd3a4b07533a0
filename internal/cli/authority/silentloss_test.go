package authority

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// importRecoveredTable gives authority a table of members, which are active and answer with the header of snapshot.
func importRecoveredTable(authority *Authority, members []api.Member, snapshot []byte) {
	authority.members = slices.Clone(members)
	for index := range authority.members {
		authority.members[index].State = identity.StateActive
	}
	authority.SetProbe(func(positions []placement.Position) (reports []api.ProcessReport, _ error) {
		for _, position := range positions {
			reports = append(reports, api.ProcessReport{Position: position, SnapshotHeader: snapshot[:identity.SnapshotHeaderSize]})
		}
		return reports, nil
	})
}

// A network of the target size loses 900,000 members a year. Half of them is the selection that compresses least.
func TestOneStatementDeclaresTheFormerMembersOfAnOldNetworkLost(t *testing.T) {
	const formerMemberCount = 900_000
	var snapshot identity.Snapshot
	for index := range formerMemberCount {
		snapshot.Others = append(snapshot.Others, sha256.Sum256(binary.BigEndian.AppendUint32(nil, uint32(index))))
	}
	plan, err := PlanSilentLoss(&snapshot, nil, snapshot.Others[:formerMemberCount/2])
	requireSuccess(t, err)
	key := identity.DeriveKey(identity.Seed{})
	statement := plan.Loss.Sign(key, &snapshot.SnapshotHeader)
	requireSuccess(t, statement.Verify(key.Public()))
	loss, err := identity.ParseSilentLoss(&statement, &snapshot.SnapshotHeader, formerMemberCount)
	if err != nil || len(loss.Indexes) != formerMemberCount/2 || len(statement.Body) > formerMemberCount/7 {
		t.Errorf("the statement has %d bytes for %d members, with error %v, expected about a bit for each of the snapshot", len(statement.Body), len(loss.Indexes), err)
	}
}

func TestSilentLossDeclaresOnlySilentMembersOfTheCurrentGeneration(t *testing.T) {
	authority, members, reports := openForRecovery(t)
	targets := []placement.Position{members[0].Position, members[1].Position}
	_, earlier, err := authority.Recover(members, reports[2:], RecoveryOptions{})
	requireSuccess(t, err)
	_, snapshot, err := authority.Recover(members, reports[2:], RecoveryOptions{})
	requireSuccess(t, err)
	importRecoveredTable(authority, members[1:], earlier)
	if _, _, err := authority.AcceptSilentLoss(targets); err == nil {
		t.Error("AcceptSilentLoss succeeded with a gateway of another generation")
	}
	importRecoveredTable(authority, members[1:], snapshot)
	if _, _, err := authority.AcceptSilentLoss([]placement.Position{{1}}); err == nil {
		t.Error("AcceptSilentLoss succeeded for a position that the snapshot lacks")
	}
	plan, _, err := authority.AcceptSilentLoss(targets)
	if err != nil || len(plan.Loss.Indexes) != 1 || !slices.Equal(plan.Skipped, targets[1:]) {
		t.Errorf("AcceptSilentLoss() = %+v, %v, expected one member, without the one that has started", plan, err)
	}
}

func TestForcedRecoveryFromAnOutdatedLedgerMayOmitMembers(t *testing.T) {
	authority, members, reports := openForRecovery(t)
	authority.ledger.Certificates = authority.ledger.Certificates[:len(members)-1]
	plan, _, err := authority.Recover(members, reports, RecoveryOptions{IsForced: true, AssumesCurrentLedger: true})
	if err != nil || !plan.Body.MayOmitMembers {
		t.Errorf("Recover returned %v with MayOmitMembers = %t, expected true", err, plan.Body.MayOmitMembers)
	}
}

func TestForcedRecoveryListsLoggedMembersAndSharedKeys(t *testing.T) {
	authority, members, reports := openForRecovery(t)
	logged, unused := placement.Position{1}, members[0].Certificate
	unused.Position = placement.Position{2}
	authority.ledger.Certificates = append(authority.ledger.Certificates, unused)
	authority.AddLoggedMembers([]placement.Position{logged, members[1].Position, logged})
	plan, _, err := authority.Recover(members, reports[1:], RecoveryOptions{IsForced: true})
	requireSuccess(t, err)
	if expected := []placement.Position{members[0].Position, unused.Position, logged}; !slices.Equal(plan.Body.Others, expected) || !slices.Equal(plan.Silent, expected) {
		t.Errorf("the others are %v and the silent %v, expected %v", plan.Body.Others, plan.Silent, expected)
	}
	if len(plan.Body.SharedKeys) != 1 || !slices.Equal(plan.Body.SharedKeys[0], plan.Silent[:2]) {
		t.Errorf("the shared keys are %v, expected %v", plan.Body.SharedKeys, plan.Silent[:2])
	}
}

func TestRecoverCountsACertificateThatBothIssuersHaveSigned(t *testing.T) {
	authority, members, reports := openForRecovery(t)
	key := identity.DeriveKey(identity.Seed{})
	authority.ledger.Certificates[1].PublicKey, members[1].PublicKey = key.Public(), key.Public()
	registrar := identity.Issuer{Authority: authority.network.Authority, Key: key, Delegation: identity.Delegation{Role: identity.RoleRegistrar, PublicKey: key.Public()}.Sign(authority.key)}
	duplicate := registrar.IssueCertificate(members[9].PublicKey, members[9].Position, members[9].Certificate.RingPrefixes, identity.TermFields{Serial: 1})
	requireSuccess(t, authority.ImportCertificates([]identity.Certificate{duplicate}))
	reports[1].AdmissionCount = 1
	requireSuccess(t, authority.checkLedger(members, reports))
}
