package authority

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestUninformedAuthorityUndoesNoVoiding(t *testing.T) {
	authority, members, _ := openForRecovery(t)
	key, now := members[0].PublicKey, time.Now()
	delegation, err := authority.Delegate(DelegationRequest{Role: identity.RoleRegistrar, PublicKey: key, Lifetime: time.Hour, MaxAdmissionCount: 5}, now)
	requireSuccess(t, err)
	voiding, _, err := authority.PlanRegistrarRevocation(key, nil, now) // The directory lacks it, as after a restore.
	requireSuccess(t, err)
	plain, err := authority.RevokeDelegation(identity.RoleRegistrar, key, now.Add(time.Hour))
	requireSuccess(t, err)
	thief := identity.Issuer{Authority: authority.network.Authority, Key: identity.DeriveKey(identity.Seed{}), Delegation: delegation}
	forged := thief.IssueCertificate(derivePublicKey(30), placement.Position{1}, members[0].Certificate.RingPrefixes, identity.TermFields{Serial: 1})
	onNode := identity.NewStatementSet([]identity.Statement{voiding})
	if !onNode.IsCertificateVoid(forged) {
		t.Fatal("the voiding does not cover the forged certificate")
	}
	if !onNode.Merge([]identity.Statement{plain}).IsCertificateVoid(forged) {
		t.Error("on a node, a later plain revocation supersedes the voiding")
	}
	revokeAsStolen := func(at time.Time) []identity.Statement {
		authority.network.Statements, authority.members = []identity.Statement{delegation.ToStatement()}, members
		statements, err := authority.RevokeStolenRegistrars([]identity.Member{identity.NewRevocation(authority.key, members[0].Certificate, identity.RevocationStolen)}, at)
		requireSuccess(t, err)
		return statements
	}
	first := revokeAsStolen(now)
	authority.ledger.Certificates = append(authority.ledger.Certificates, forged) // From a gateway that lacks every voiding.
	later := revokeAsStolen(now.Add(time.Hour))
	if identity.NewStatementSet(later).IsCertificateVoid(forged) {
		t.Fatal("the later voiding does not keep the forged certificate")
	}
	for name, earlier := range map[string]*identity.StatementSet{"--admitted-by": onNode, "--stolen": identity.NewStatementSet(first)} {
		if !earlier.Merge(append(later, plain)).IsCertificateVoid(forged) {
			t.Errorf("a later revocation supersedes the voiding of %s", name)
		}
	}
	if voiding.GetRevocationTime() != now.Unix() || first[0].GetRevocationTime() != now.Unix() {
		t.Errorf("the voidings have the times %d and %d, expected %d", voiding.GetRevocationTime(), first[0].GetRevocationTime(), now.Unix())
	}
}

// Nodes of every release must select the same statement, or their member tables differ.
func TestRegistrarRevocationsAreOrderedBySequence(t *testing.T) {
	issuer := identity.NewRootIssuer(identity.DeriveKey(identity.Seed{}))
	voiding := issuer.SignStatement(identity.KindRegistrarRevocation, identity.PublicKey{1}, 1, identity.EncodeKeptCertificates(nil))
	plain := issuer.SignStatement(identity.KindRegistrarRevocation, identity.PublicKey{1}, 2, nil)
	if actual := identity.NewStatementSet([]identity.Statement{voiding, plain}).Find(plain.Kind, plain.Subject); actual.Sequence != plain.Sequence {
		t.Errorf("the statement with sequence %d applies, expected %d as in aa26e3ce", actual.Sequence, plain.Sequence)
	}
}
