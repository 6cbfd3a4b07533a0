package authority

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

func TestRevokeCountsOnlyActiveAndJoiningMembers(t *testing.T) {
	// The network has 8 founders, and the first is revoked.
	for _, testCase := range []struct {
		targetState, otherState identity.State
		isRefused               bool
	}{
		{identity.StateActive, identity.StateDeparted, true},
		{identity.StateActive, identity.StateLeaving, true},
		{identity.StateActive, identity.StateJoining, false},
		{identity.StateDeparted, identity.StateDeparted, false},
	} {
		directory, network := createNetwork(t)
		authority, err := Open(directory)
		if err != nil {
			t.Fatal(err)
		}
		var members []api.Member
		for _, founder := range network.Founders {
			members = append(members, api.Member{Position: founder.Position(), PublicKey: founder.Certificate.PublicKey, Certificate: founder.Certificate, State: identity.StateActive})
		}
		members[0].State, members[1].State = testCase.targetState, testCase.otherState
		if _, err := authority.ImportMembers(members); err != nil {
			t.Fatal(err)
		}
		authority.SetForced(true)
		authority.SetSurvey(buildSurvey(members[1].Position, health.CodeJoining))
		if _, err := authority.Revoke([]string{members[0].Position.String()}, identity.RevocationPlain); testCase.isRefused {
			requireError(t, err, "would leave 6 active or joining members")
		} else if err != nil {
			t.Errorf("%+v: Revoke returned %v, expected no error", testCase, err)
		}
		authority.Close()
	}
}

func TestUndeliveredRevocationsCount(t *testing.T) {
	directory, network := createNetwork(t)
	if _, err := admitKey(t, directory, Applicant{PublicKey: derivePublicKey(8)}, nil); err != nil {
		t.Fatal(err)
	}
	authority, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer authority.Close()
	if _, err := authority.Revoke([]string{derivePublicKey(0).String()}, identity.RevocationPlain); err != nil {
		t.Fatal(err)
	}
	for _, founder := range network.Founders {
		authority.members = append(authority.members, api.Member{Position: founder.Position(), Certificate: founder.Certificate, State: identity.StateActive})
	}
	authority.SetProbe(buildProbe())
	_, err = authority.Revoke([]string{derivePublicKey(1).String()}, identity.RevocationPlain)
	requireError(t, err, "would leave 6 active or joining members")

	authority.ledger.Certificates = authority.ledger.Certificates[1:] // The ledger is older than the network file.
	_, err = authority.Admit(t.Context(), []Applicant{{PublicKey: derivePublicKey(0)}})
	requireError(t, err, "is revoked")
}
