package authority

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

func TestKnownBugUninformedAuthorityUndoesAVoiding(t *testing.T) {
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
	var symptom error
	if !onNode.Merge([]identity.Statement{plain}).IsCertificateVoid(forged) {
		symptom = errors.New("on a node, a later plain revocation supersedes the voiding")
	}
	knownbug.Expect(t, "plain-revocation-undoes-a-voiding", symptom)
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
