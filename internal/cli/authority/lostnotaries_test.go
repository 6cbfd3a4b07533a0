package authority

import (
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// recoverWithoutNotary returns an authority after a recovery, and a notary that was silent in it.
func recoverWithoutNotary(t *testing.T) (*Authority, identity.PublicKey) {
	t.Helper()
	authority, members, reports := openForRecovery(t)
	_, _, err := authority.Recover(members, reports[1:], RecoveryOptions{})
	requireSuccess(t, err)
	authority.members = nil // The revocations need no survey.
	if !slices.Contains(identity.ListCountersigners(authority.network), members[0].PublicKey) {
		t.Fatal("the silent notary does not count before its revocation")
	}
	return authority, members[0].PublicKey
}

func TestRestoredAuthorityRevivesNoRevokedNotary(t *testing.T) {
	for _, kind := range []identity.RevocationKind{identity.RevocationPlain, identity.RevocationStolen} {
		authority, notary := recoverWithoutNotary(t)
		for _, next := range []identity.RevocationKind{identity.RevocationLost, kind} { // The directory learns of the earlier revocation last.
			_, err := authority.Revoke([]string{notary.String()}, next)
			requireSuccess(t, err)
		}
		if slices.Contains(identity.ListCountersigners(authority.network), notary) {
			t.Errorf("a notary with a revocation of kind %v counts after it is declared lost", kind)
		}
	}
}

func TestRecoveryKeepsNotarization(t *testing.T) {
	authority, members, reports := openForRecovery(t)
	plan, snapshot, err := authority.Recover(members, reports[1:], RecoveryOptions{})
	requireSuccess(t, err)
	importRecoveredTable(authority, members[1:], snapshot)
	notary := members[0].PublicKey
	if _, err := authority.Revoke([]string{notary.String()}, identity.RevocationLost); err == nil || !strings.Contains(err.Error(), "--silent") {
		t.Errorf("the revocation of a silent notary returned %v, expected a refusal that names --silent", err)
	}
	declared, _, err := authority.AcceptSilentLoss(plan.Silent)
	requireSuccess(t, err)
	if len(declared.Loss.Indexes) != 1 || !slices.Contains(identity.ListCountersigners(authority.network), notary) {
		t.Errorf("%d members are declared lost, expected only the notary, whose countersignatures still count", len(declared.Loss.Indexes))
	}
	_, err = authority.Revoke([]string{notary.String()}, identity.RevocationStolenAndLost)
	requireSuccess(t, err)
	if slices.Contains(identity.ListCountersigners(authority.network), notary) {
		t.Error("the countersignatures of a stolen key count")
	}
}
