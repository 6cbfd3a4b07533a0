package authority

import (
	"errors"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/test/knownbug"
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

func TestKnownBugRecoveryEndsNotarization(t *testing.T) {
	authority, notary := recoverWithoutNotary(t)
	_, err := authority.Revoke([]string{notary.String()}, identity.RevocationLost)
	requireSuccess(t, err)
	var symptom error
	if !slices.Contains(identity.ListCountersigners(authority.network), notary) {
		symptom = errors.New("the countersignatures of a notary that has only lost its disk do not count")
	}
	knownbug.Expect(t, "recovery-ends-notarization", symptom)
}
