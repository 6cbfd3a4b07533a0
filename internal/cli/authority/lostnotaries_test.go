package authority

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func TestRecoveryKeepsTheCountersignaturesOfLostNotaries(t *testing.T) {
	const lost, plain, stolen = identity.RevocationLost, identity.RevocationPlain, identity.RevocationStolen
	for _, testCase := range []struct {
		name                             string
		kinds                            []identity.RevocationKind
		isSilent, revokesRole, isCounted bool
	}{
		{name: "silent and lost", kinds: []identity.RevocationKind{lost, lost}, isSilent: true, isCounted: true},
		{name: "lost after the recovery", kinds: []identity.RevocationKind{lost}},
		{name: "revoked before it is lost", kinds: []identity.RevocationKind{plain, lost}, isSilent: true},
		{name: "stolen later", kinds: []identity.RevocationKind{lost, stolen}, isSilent: true},
		{name: "role revoked later", kinds: []identity.RevocationKind{lost}, isSilent: true, revokesRole: true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			authority, members, reports := openForRecovery(t)
			notary := members[0].PublicKey
			if testCase.isSilent {
				reports = reports[1:]
			}
			_, _, err := authority.Recover(members, reports, RecoveryOptions{})
			requireSuccess(t, err)
			authority.members = nil // The revocations need no survey.
			var revocations []identity.Member
			for _, kind := range testCase.kinds {
				revocations, err = authority.Revoke([]string{notary.String()}, kind)
				requireSuccess(t, err)
			}
			if testCase.revokesRole {
				_, err = authority.RevokeDelegation(identity.RoleNotary, notary, time.Now())
				requireSuccess(t, err)
			}
			isCounted, isReported := slices.Contains(identity.ListCountersigners(authority.network), notary), len(authority.ListLostNotaries(revocations)) == 1
			if isCounted != testCase.isCounted || isReported != testCase.isCounted {
				t.Errorf("the notary counts = %t and is reported = %t, expected %t", isCounted, isReported, testCase.isCounted)
			}
		})
	}
}
