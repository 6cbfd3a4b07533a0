package authority

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestRestoredAuthorityUndoesNoVoiding(t *testing.T) {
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
	if onNode := identity.NewStatementSet([]identity.Statement{voiding}); !onNode.Covers(&plain) || !onNode.Merge([]identity.Statement{plain}).IsCertificateVoid(forged) {
		t.Error("on a node, a later plain revocation supersedes the voiding")
	}
	requireSuccess(t, authority.SaveStatements(voiding))
	if !authority.GetStatements().IsCertificateVoid(forged) {
		t.Error("the authority does not import the voiding")
	}
}
