package authority

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

func buildSurvey(position placement.Position, problems ...api.ProblemCode) func() (api.NetworkStatus, error) {
	return func() (api.NetworkStatus, error) {
		return api.NetworkStatus{Nodes: []api.NodeSummary{{Position: position, Problems: problems}}}, nil
	}
}

// buildProbe returns a probe that all members but silent answer.
func buildProbe(silent ...placement.Position) ProbeFunc {
	return func(positions []placement.Position) (reports []api.ProcessReport, _ error) {
		for _, position := range positions {
			if !slices.Contains(silent, position) {
				reports = append(reports, api.ProcessReport{Position: position})
			}
		}
		return reports, nil
	}
}

// openWithActiveFounders returns an authority whose imported table has its 8 founders.
func openWithActiveFounders(t *testing.T) *Authority {
	directory, network := createNetwork(t)
	authority, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { authority.Close() })
	authority.SetProbe(buildProbe())
	for _, founder := range network.Founders {
		authority.members = append(authority.members, api.Member{Position: founder.Position(), Certificate: founder.Certificate, State: identity.StateActive})
	}
	return authority
}

func TestRevokeCountsOnlyJoinersWithoutProblems(t *testing.T) {
	authority := openWithActiveFounders(t)
	targets, joiner := []string{authority.members[0].Position.String()}, authority.members[1].Position
	authority.members[1].State = identity.StateJoining
	authority.SetForced(true)
	requireRefusal := func(expected string, survey func() (api.NetworkStatus, error)) {
		t.Helper()
		authority.SetSurvey(survey)
		_, err := authority.Revoke(targets, identity.RevocationPlain)
		requireError(t, err, expected)
	}
	for _, code := range []api.ProblemCode{health.CodeUnreachable, health.CodeNoAddress, health.CodeDiskFailed, health.CodeSmallCapacity, health.CodeFull, health.CodeAlarm, health.CodeLeaving} {
		requireRefusal("does not count ("+string(code), buildSurvey(joiner, health.CodeJoining, code))
	}
	requireRefusal("does not count (no report", buildSurvey(authority.members[2].Position, health.CodeJoining))
	requireRefusal("survey of their health failed", func() (api.NetworkStatus, error) { return api.NetworkStatus{}, errors.New("timeout") })
	authority.SetSurvey(buildSurvey(joiner, health.CodeNoLease, health.CodePossibleLoss))
	if _, err := authority.Revoke(targets, identity.RevocationPlain); err != nil {
		t.Errorf("Revoke returned %v with a joiner that lacks only a lease, expected no error", err)
	}
}

// A joiner whose filesystem is too small for its share reports only health.CodeJoining until that is full.
func TestJoinersReplaceNoWorkingMember(t *testing.T) {
	for name, testCase := range map[string]struct {
		targetProblems      []api.ProblemCode
		isForced, isRefused bool
	}{
		"healthy or not surveyed": {nil, false, true},
		"without a lease":         {[]api.ProblemCode{health.CodeNoLease}, false, true},
		"unreachable":             {[]api.ProblemCode{health.CodeUnreachable}, false, false},
		"failed disk":             {[]api.ProblemCode{health.CodeDiskFailed}, false, false},
		"forced":                  {nil, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			authority := openWithActiveFounders(t)
			target, joiner, lost := authority.members[0].Position, &authority.members[1], authority.members[2].Position
			joiner.State = identity.StateJoining
			nodes := []api.NodeSummary{{Position: joiner.Position, Problems: []api.ProblemCode{health.CodeJoining}}, {Position: lost, Problems: []api.ProblemCode{health.CodeUnreachable}}}
			if testCase.targetProblems != nil {
				nodes = append(nodes, api.NodeSummary{Position: target, Problems: testCase.targetProblems})
			}
			authority.SetSurvey(func() (api.NetworkStatus, error) { return api.NetworkStatus{Nodes: nodes}, nil })
			authority.SetForced(testCase.isForced)
			if _, err := authority.Revoke([]string{target.String()}, identity.RevocationPlain); testCase.isRefused {
				requireError(t, err, target.String()+" is not known to be lost")
			} else if err != nil {
				t.Errorf("Revoke returned %v, expected no error", err)
			}
		})
	}
}

func TestUndeliveredRevocationsAreListedAndChecked(t *testing.T) {
	authority := openWithActiveFounders(t)
	earlier := &authority.members[0]
	if _, err := authority.Revoke([]string{earlier.Position.String()}, identity.RevocationPlain); err != nil {
		t.Fatal(err)
	}
	if undelivered := authority.ListUndelivered(); len(undelivered) != 1 || undelivered[0].Position() != earlier.Position {
		t.Errorf("ListUndelivered returned %v, expected the revocation of %s", undelivered, earlier.Position)
	}
	// The revocation of a departed member would deliver the earlier one, which now leaves 6 members.
	authority.members[1].State = identity.StateDeparted
	requireError(t, authority.checkRemainingMembers([]identity.Member{identity.NewRevocation(authority.key, authority.members[1].Certificate, identity.RevocationLost)}), "would leave 6")
	earlier.State, earlier.RevocationSignature = identity.StateRevoked, authority.network.Revocations[0].Signature
	if len(authority.ListUndelivered()) > 0 {
		t.Errorf("ListUndelivered returned %v after the delivery, expected none", authority.ListUndelivered())
	}
}

func TestRevocationOfAnUnlistedKeyIsUndelivered(t *testing.T) {
	authority := openWithActiveFounders(t)
	unlisted, table := authority.members[0].Position, authority.members[1:]
	authority.members = nil
	if _, err := authority.Revoke([]string{unlisted.String()}, identity.RevocationPlain); err != nil {
		t.Fatal(err)
	}
	if undelivered := authority.ListUndelivered(); len(undelivered) > 0 {
		t.Errorf("ListUndelivered returned %v without a table to check them against, expected none", undelivered)
	}
	authority.members = table
	if undelivered := authority.ListUndelivered(); len(undelivered) != 1 || undelivered[0].Position() != unlisted {
		t.Errorf("ListUndelivered returned %v, expected the revocation of %s", undelivered, unlisted)
	}
}

// The table may be from before a rejoin.
func TestRevocationAfterAFinishedLeaveImpliesNoLoss(t *testing.T) {
	for name, testCase := range map[string]struct {
		kind                identity.RevocationKind
		evictedSecondsAgo   *int64
		isForced, isRefused bool
	}{
		"plain":         {kind: identity.RevocationPlain, isRefused: true},
		"forced":        {kind: identity.RevocationPlain, isForced: true},
		"accepted loss": {kind: identity.RevocationLost},
		"evicted":       {kind: identity.RevocationPlain, evictedSecondsAgo: new(int64(1))},
	} {
		t.Run(name, func(t *testing.T) {
			authority := openWithActiveFounders(t)
			member := &authority.members[0]
			member.State, member.EvictedSecondsAgo = identity.StateDeparted, testCase.evictedSecondsAgo
			authority.SetForced(testCase.isForced)
			_, err := authority.Revoke([]string{member.Position.String()}, testCase.kind)
			saved := authority.GetNetwork().Revocations
			if testCase.isRefused {
				if err == nil || !strings.Contains(err.Error(), "--accept-loss") || len(saved) != 0 {
					t.Errorf("Revoke returned %v and saved %v, expected a refusal that names --accept-loss", err, saved)
				}
			} else if err != nil || len(saved) != 1 || saved[0].GetRevocationKind() != testCase.kind {
				t.Errorf("Revoke returned %v and saved %v, expected one revocation of kind %d", err, saved, testCase.kind)
			}
		})
	}
}

func TestPendingRevocationOfARetiredMemberIsRefused(t *testing.T) {
	for name, testCase := range map[string]struct {
		kind                   identity.RevocationKind
		hasSnapshot, isRefused bool
	}{
		"retired":       {kind: identity.RevocationPlain, hasSnapshot: true, isRefused: true},
		"accepted loss": {kind: identity.RevocationLost, hasSnapshot: true},
		"never joined":  {kind: identity.RevocationPlain},
	} {
		t.Run(name, func(t *testing.T) {
			authority := openWithActiveFounders(t)
			unlisted := authority.members[0]
			authority.members = authority.members[1:]
			authority.SetSnapshotCheck(func() (bool, error) { return testCase.hasSnapshot, nil })
			_, err := authority.Revoke([]string{unlisted.Position.String()}, testCase.kind)
			saved := authority.GetNetwork().Revocations
			if (err != nil) != testCase.isRefused || (len(saved) == 0) != testCase.isRefused {
				t.Errorf("Revoke returned %v and saved %v, expected isRefused = %t", err, saved, testCase.isRefused)
			}
		})
	}
}
