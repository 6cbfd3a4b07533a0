package authority

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestRecoveryAccountsForInvitedMembers(t *testing.T) {
	directory, network := createNetwork(t)
	authority, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer authority.Close()
	request := DelegationRequest{Role: identity.RoleRegistrar, PublicKey: derivePublicKey(0), Lifetime: time.Hour, MaxAdmissionCount: 5}
	delegation, err := authority.Delegate(request, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	issuer := identity.Issuer{Authority: network.Authority, Key: identity.DeriveKey(identity.Seed{}), Delegation: delegation}
	running := issuer.IssueCertificate(derivePublicKey(20), placement.Position{1}, "", identity.TermFields{Serial: 1})
	stopped := issuer.IssueCertificate(derivePublicKey(21), placement.Position{2}, "", identity.TermFields{Serial: 2})
	checkLedger := func(admissionCount int64) error {
		return authority.checkLedger([]api.Member{{Position: running.Position, PublicKey: running.PublicKey, Certificate: running}},
			[]api.ProcessReport{{Position: network.Founders[0].Position(), AdmissionCount: admissionCount}})
	}
	requireError(t, checkLedger(0), "may lack stopped ones") // The registrar has lost its ledger.
	requireError(t, checkLedger(2), "lacks 1 members that registrar")
	requireError(t, authority.checkLedger(nil, nil), "is silent")
	if err := errors.Join(checkLedger(1), authority.ImportCertificates([]identity.Certificate{running, stopped}), checkLedger(2)); err != nil {
		t.Error(err)
	}
	if err := authority.checkLedger(nil, nil); err != nil {
		t.Errorf("with the ledger of the silent registrar, checkLedger returned %v", err)
	}
}

func TestRegistrarRevocationOmitsFormerMembers(t *testing.T) {
	authority, members, _ := openForRecovery(t)
	running, evicted, left, retired := members[9].Position.String(), members[10].Position.String(), members[11].Position.String(), members[12].Position.String()
	members[10].State, members[10].EvictedSecondsAgo, members[11].State = identity.StateDeparted, new(int64(1)), identity.StateDeparted
	authority.members = members[:12]
	authority.SetSnapshotCheck(func() (bool, error) { return true, nil })
	actual, err := authority.OmitFormerMembers([]string{retired, running, left, evicted})
	if expected := []string{running, evicted}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("OmitFormerMembers() = %v, %v, expected %v", actual, err, expected)
	}
}
