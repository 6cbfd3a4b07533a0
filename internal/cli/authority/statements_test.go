package authority

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// useAuthority opens directory for one call of use, as a command does.
func useAuthority[Result any](t *testing.T, directory string, use func(*Authority) (Result, error)) (Result, error) {
	t.Helper()
	authority, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer authority.Close()
	return use(authority)
}

func TestDelegationIsRenewedAndRevoked(t *testing.T) {
	directory, _ := createNetwork(t)
	now := time.Now()
	request := DelegationRequest{Role: identity.RoleRegistrar, PublicKey: derivePublicKey(1), Lifetime: time.Hour, MaxAdmissionCount: 5}
	delegate := func(a *Authority) (identity.Delegation, error) { return a.Delegate(request, now) }
	revoke := func(a *Authority) (identity.Statement, error) {
		return a.RevokeDelegation(request.Role, request.PublicKey, now)
	}
	_, err := useAuthority(t, directory, revoke)
	requireError(t, err, "is not a registrar")
	var previous identity.Delegation
	for _, expectedSerial := range []uint64{1, 6} {
		actual, err := useAuthority(t, directory, delegate)
		if err != nil || actual.FirstSerial != expectedSerial || actual.LastSerial != expectedSerial+4 || actual.IssuedAt <= previous.IssuedAt {
			t.Fatalf("Delegate() = %+v, %v, expected 5 serials from %d that supersede %+v", actual, err, expectedSerial, previous)
		}
		previous = actual
	}
	if _, err := useAuthority(t, directory, revoke); err != nil {
		t.Fatal(err)
	}
	_, err = useAuthority(t, directory, delegate)
	requireError(t, err, "was revoked as a registrar")
	request.PublicKey = derivePublicKey(99)
	_, err = useAuthority(t, directory, delegate)
	requireError(t, err, "not the public key of a member")
}

func TestCheckUpgrade(t *testing.T) {
	for _, testCase := range []struct {
		memberCount, readyCount, outdatedCount, unsurveyedCount int
		isAllowed                                               bool
	}{
		{7, 7, 0, 0, true},
		{7, 5, 0, 0, true},
		{7, 4, 0, 0, false},
		{7, 6, 0, 1, false},
		{99, 98, 1, 0, false},
		{40_000, 37_600, 400, 0, true},
		{40_000, 37_600, 401, 0, false},
	} {
		err := CheckUpgrade(api.NetworkStatus{
			MemberCount: testCase.memberCount, UnsurveyedCount: testCase.unsurveyedCount,
			MaxFeatureLevelCounts: map[identity.FeatureLevel]int{1: testCase.outdatedCount, 2: testCase.readyCount - 1, 3: 1},
		}, 2)
		if (err == nil) != testCase.isAllowed {
			t.Errorf("CheckUpgrade(%+v) = %v", testCase, err)
		}
	}
}
