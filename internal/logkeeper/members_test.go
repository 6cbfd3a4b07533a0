package logkeeper

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

func TestListDifferingMembers(t *testing.T) {
	buildTable := func(state identity.State, incarnation uint64) []*identity.Member {
		return []*identity.Member{{State: state, Incarnation: incarnation}}
	}
	active, named := buildTable(identity.StateActive, 2), []api.MemberID{{Incarnation: 2}}
	for name, testCase := range map[string]struct {
		own, other []*identity.Member
		expected   []api.MemberID
	}{
		"missed join":             {active, nil, named},
		"missed return":           {active, buildTable(identity.StateDeparted, 1), named},
		"missed leave and return": {active, buildTable(identity.StateActive, 1), named},
		"missed activation":       {active, buildTable(identity.StateJoining, 2), nil},
		"missed leave":            {buildTable(identity.StateDeparted, 2), active, nil},
	} {
		if actual := listDifferingMembers(testCase.own, computeBucketDigests(testCase.other)); !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: listDifferingMembers() = %v, expected %v", name, actual, testCase.expected)
		}
	}
}

func TestListingRejectsAWrongDigestCount(t *testing.T) {
	s, _ := startKeeper(t, 1<<30, 0)
	if status := wire.Status(s.HandleList(&wire.ListLog{MemberDigests: []uint64{1}}).Kind); status != wire.StatusMalformed {
		t.Errorf("the listing has status %q, expected %q", status, wire.StatusMalformed)
	}
}
