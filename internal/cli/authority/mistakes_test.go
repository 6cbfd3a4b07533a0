package authority

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// addCertificate issues another certificate for the key of original, as an issuer does whose ledger lacks it.
func addCertificate(t *testing.T, authority *Authority, original identity.Certificate, position placement.Position) identity.Certificate {
	second := identity.NewRootIssuer(authority.key).IssueCertificate(original.PublicKey, position, original.RingPrefixes, identity.TermFields{Serial: 99})
	updated := authority.ledger
	updated.Certificates = append(slices.DeleteFunc(slices.Clone(updated.Certificates), func(other identity.Certificate) bool { return other.Position == position }), second)
	requireSuccess(t, authority.saveLedger(updated))
	return second
}

func TestUnusedCertificateExcludesNoRunningMember(t *testing.T) {
	authority, members, reports := openForRecovery(t)
	running := members[12].Certificate
	unused := addCertificate(t, authority, running, placement.Position{1})
	plan, _, err := authority.Recover(members, reports, RecoveryOptions{})
	if err != nil || len(plan.Silent)+len(plan.Body.Others) > 0 {
		t.Errorf("Recover returned %v, the silent members %v and the others %v, expected none", err, plan.Silent, plan.Body.Others)
	}
	authority.members = nil
	_, err = authority.Revoke([]string{unused.Position.String()}, identity.RevocationLost)
	requireError(t, err, "also the member at position "+running.Position.String())
	if revocations, err := authority.Revoke([]string{running.PublicKey.String()}, identity.RevocationLost); err != nil || len(revocations) != 2 {
		t.Errorf("Revoke of the key returned %d revocations and %v, expected 2", len(revocations), err)
	}
}

func TestSavedLedgerIsRefusedByReleasesWithoutTerms(t *testing.T) {
	directory, _ := createNetwork(t)
	path, saved := filepath.Join(directory, ledgerFile), ledger{}
	requireSuccess(t, textfile.ReadJSON(path, &saved))
	saved.Version = 1
	requireSuccess(t, textfile.WriteJSON(path, saved, 0o644))
	_, err := admitKey(t, directory, Applicant{PublicKey: derivePublicKey(8)}, nil)
	requireSuccess(t, err)
	if requireSuccess(t, textfile.ReadJSON(path, &saved)); saved.Version != 2 {
		t.Errorf("the ledger has version %d after an admission, expected 2", saved.Version)
	}
}

func TestTableRepairsTheLedger(t *testing.T) {
	for name, alter := range map[string]func(*testing.T, *Authority, identity.Certificate){
		"issued again": func(t *testing.T, authority *Authority, accepted identity.Certificate) {
			addCertificate(t, authority, accepted, accepted.Position)
		},
		"without its terms": func(t *testing.T, authority *Authority, accepted identity.Certificate) {
			authority.ledger.Certificates[12].Terms = ""
			_, err := authority.Admit(t.Context(), []Applicant{{PublicKey: accepted.PublicKey}})
			requireError(t, err, "damaged certificate")
			_, err = authority.Revoke([]string{accepted.PublicKey.String()}, identity.RevocationPlain)
			requireError(t, err, "damaged certificate")
		},
	} {
		t.Run(name, func(t *testing.T) {
			authority, members, _ := openForRecovery(t)
			accepted := members[12].Certificate
			alter(t, authority, accepted)
			_, err := authority.ImportMembers(members)
			requireSuccess(t, err)
			if admissions, err := authority.Admit(t.Context(), []Applicant{{PublicKey: accepted.PublicKey}}); err != nil || admissions[0].Certificate != accepted {
				t.Errorf("Admit returned %+v and %v, expected the certificate of the table", admissions, err)
			}
		})
	}
}

func TestImportKeepsBothFlagsOfARevocation(t *testing.T) {
	for local, delivered := range map[identity.RevocationKind]identity.RevocationKind{
		identity.RevocationStolen: identity.RevocationLost, identity.RevocationLost: identity.RevocationStolen,
	} {
		authority, members, _ := openForRecovery(t)
		target := &members[12]
		_, err := authority.Revoke([]string{target.Position.String()}, local)
		requireSuccess(t, err)
		target.State, target.RevocationSignature = identity.StateRevoked, identity.NewRevocation(authority.key, target.Certificate, delivered).Signature
		_, err = authority.ImportMembers(members)
		requireSuccess(t, err)
		if undelivered := authority.ListUndelivered(); len(undelivered) != 1 || undelivered[0].GetRevocationKind() != identity.RevocationStolenAndLost {
			t.Errorf("with kind %d here and %d in the table, the undelivered revocations are %+v, expected one with both flags", local, delivered, undelivered)
		}
	}
}

func TestStolenRegistrarAdmitsNoFurtherMember(t *testing.T) {
	authority, members, _ := openForRecovery(t)
	key := members[0].PublicKey
	delegation, err := authority.Delegate(DelegationRequest{Role: identity.RoleRegistrar, PublicKey: key, Lifetime: time.Hour, MaxAdmissionCount: 5}, time.Now())
	requireSuccess(t, err)
	_, err = authority.RevokeDelegation(identity.RoleRegistrar, key, time.Now()) // This leaves the thief backdated certificates.
	requireSuccess(t, err)
	registrar := identity.Issuer{Authority: authority.network.Authority, Key: identity.DeriveKey(identity.Seed{}), Delegation: delegation}
	admitted := registrar.IssueCertificate(derivePublicKey(30), placement.Position{1}, members[0].Certificate.RingPrefixes, identity.TermFields{Serial: 1})
	later := registrar.IssueCertificate(derivePublicKey(31), placement.Position{2}, members[0].Certificate.RingPrefixes, identity.TermFields{Serial: 2})
	table := append(members, api.Member{Position: admitted.Position, PublicKey: admitted.PublicKey, Certificate: admitted, State: identity.StateActive})
	for _, kind := range []identity.RevocationKind{identity.RevocationLost, identity.RevocationStolen, identity.RevocationStolen} {
		_, err = authority.ImportMembers(table)
		requireSuccess(t, err)
		_, err = authority.RevokeStolenRegistrars([]identity.Member{identity.NewRevocation(authority.key, members[0].Certificate, kind)}, time.Now())
		requireSuccess(t, err)
		if statements := authority.GetStatements(); statements.IsCertificateVoid(admitted) || statements.IsCertificateVoid(later) != kind.IsStolen() {
			t.Errorf("after a revocation of kind %d, the known certificate is void = %t and the later one = %t", kind, statements.IsCertificateVoid(admitted), statements.IsCertificateVoid(later))
		}
		if kind.IsStolen() { // A repetition must not keep a certificate that a lagging gateway has accepted meanwhile.
			table = append(table, api.Member{Position: later.Position, PublicKey: later.PublicKey, Certificate: later, State: identity.StateJoining})
		}
	}
}

func TestOnlyKeysThatNeverStartedArePending(t *testing.T) {
	authority, members, _ := openForRecovery(t)
	old := addCertificate(t, authority, identity.Certificate{PublicKey: derivePublicKey(30)}, placement.Position{1})
	retired, pending := members[11], members[12]
	for _, table := range [][]api.Member{members[:12], members[:11], members[:11]} {
		_, err := authority.ImportMembers(table)
		requireSuccess(t, err)
	}
	for _, domain := range []string{"", "town-hall"} {
		counted := authority.listExpectedMembers(nil, []Applicant{{Grant: identity.Grant{Domain: domain}}})
		for position, expected := range map[placement.Position]bool{old.Position: domain == "", retired.Position: false, pending.Position: true} {
			if slices.ContainsFunc(counted, func(certificate *identity.Certificate) bool { return certificate.Position == position }) != expected {
				t.Errorf("for an applicant of domain %q, expected that position %s counts for balance = %t", domain, position, expected)
			}
		}
	}
}

func TestFoundersAtOneHostNeedADomain(t *testing.T) {
	for expected, domains := range map[string][]string{"8 founders are at /ip4/127.0.0.1": nil, `"town-hall"`: slices.Repeat([]string{"town-hall"}, 8)} {
		network, err := Create(t.TempDir(), Settings{Hour: time.Hour, FounderDomains: domains}, listFounders(8))
		requireSuccess(t, err)
		if warnings := strings.Join(ListFounderWarnings(network.Founders), " "); !strings.Contains(warnings, expected) {
			t.Errorf("with the domains %q the warnings are %q, expected %q", domains, warnings, expected)
		}
	}
}

func TestUnknownTargetGetsApplicableAdvice(t *testing.T) {
	authority, members, _ := openForRecovery(t)
	requireError(t, authority.describeUnknownTarget(derivePublicKey(30).String()), "pass --gateway")
	requireError(t, authority.describeUnknownTarget("0123456789ab"), "all 64")
	authority.members = members
	if err := authority.describeUnknownTarget(derivePublicKey(30).String()); strings.Contains(err.Error(), "--gateway") {
		t.Errorf("with a table the error is %q, expected no advice to pass a gateway", err)
	}
}

func TestUnreadableNetworkFileIsNotWritten(t *testing.T) {
	authority, _, _ := openForRecovery(t)
	updated := *authority.network
	updated.Statements = []identity.Statement{{Body: make([]byte, textfile.MaxSize)}}
	requireError(t, authority.saveNetwork(updated), "exceed the limit")
	if info, err := os.Stat(filepath.Join(authority.directory, "network.json")); err != nil || info.Size() > textfile.MaxSize {
		t.Errorf("the network file is %+v with the error %v, expected the earlier one", info, err)
	}
}

func TestRevokedMemberThatWasNotAskedIsNotSilent(t *testing.T) {
	authority, members, reports := openForRecovery(t)
	members[11].Revocation, members[12].Revocation = &api.RevocationStatus{}, &api.RevocationStatus{IsHandedOver: true}
	plan, _, err := authority.Recover(members, reports[:11], RecoveryOptions{})
	if err != nil || !slices.Equal(plan.Silent, []placement.Position{members[12].Position}) || !slices.Contains(plan.Body.Others, members[11].Position) {
		t.Errorf("Recover returned %v, the silent members %v and the others %v, expected that only the member which has handed over is silent", err, plan.Silent, plan.Body.Others)
	}
}

func TestMemberWithAnUnusedCertificateHasAPlainRevocation(t *testing.T) {
	authority, members, _ := openForRecovery(t)
	running := members[12].Certificate
	unused := addCertificate(t, authority, running, placement.Position{1})
	for index := range members {
		members[index].State = identity.StateActive
	}
	_, err := authority.ImportMembers(members)
	requireSuccess(t, err)
	authority.SetProbe(buildProbe())
	authority.SetSnapshotCheck(func() (bool, error) { return true, nil })
	_, err = authority.Revoke([]string{unused.Position.String()}, identity.RevocationLost)
	requireError(t, err, "also the member at position")
	for _, target := range []string{running.Position.String(), running.PublicKey.String()} {
		if revocations, err := authority.Revoke([]string{target}, identity.RevocationPlain); err != nil || len(revocations) != 1 || revocations[0].Certificate != running {
			t.Errorf("Revoke(%s) returned %+v and %v, expected one revocation of the running member", target, revocations, err)
		}
	}
}
