package logkeeper

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

func TestListDifferingMembers(t *testing.T) {
	buildTable := func(state identity.State, incarnation uint64) []identity.Summary {
		return []identity.Summary{{State: state, Incarnation: incarnation}}
	}
	active, named := buildTable(identity.StateActive, 2), []api.MemberID{{Incarnation: 2}}
	evicted, namedEvicted := buildTable(identity.StateActive, 2), []api.MemberID{{Incarnation: 2, IsEvicted: true}}
	evicted[0].IsEvicted = true
	for name, testCase := range map[string]struct {
		own, other []identity.Summary
		expected   []api.MemberID
	}{
		"missed join":                {active, nil, named},
		"missed return":              {active, buildTable(identity.StateDeparted, 1), named},
		"missed leave and return":    {active, buildTable(identity.StateActive, 1), named},
		"missed activation":          {active, buildTable(identity.StateJoining, 2), nil},
		"missed leave":               {buildTable(identity.StateDeparted, 2), active, nil},
		"missed join and eviction":   {evicted, nil, namedEvicted},
		"missed return and eviction": {evicted, buildTable(identity.StateDeparted, 1), namedEvicted},
		"known eviction":             {evicted, evicted, nil},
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

func TestListingComparesOnlyTheLatestEvictions(t *testing.T) {
	members := []identity.Summary{{State: identity.StateActive}}
	for index := range prunelog.MaxEvictedCount + 1 {
		members = append(members, identity.Summary{Position: placement.Position{byte(min(index, 1)), byte(index)}, State: identity.StateActive, IsEvicted: true})
	}
	s := Service{Config: Config{
		GetRecordAge: func(position placement.Position) time.Duration {
			return time.Hour - time.Duration(position[0])*time.Minute
		},
	}}
	if actual := s.selectAuditedMembers(members); !slices.Equal(actual, slices.Concat(members[:1], members[2:])) {
		t.Errorf("selectAuditedMembers returned %d of %d members, expected all but the oldest eviction", len(actual), len(members))
	}
}

// newTableConfig returns a configuration with a table in which only the first of members changes.
func newTableConfig(members []identity.Summary) Config {
	return Config{
		ListSummaries:     func() []identity.Summary { return slices.Clone(members) },
		ComputeFullDigest: func() wire.Version { return wire.Version(members[0].Incarnation + members[0].Sequence) },
	}
}

func TestMemberDigestsFollowTheTable(t *testing.T) {
	members := []identity.Summary{{State: identity.StateActive}}
	s := Service{Config: newTableConfig(members)}
	for incarnation := range uint64(2) {
		members[0] = identity.Summary{State: identity.StateActive, Incarnation: incarnation}
		if !slices.Equal(s.getMemberDigests(), computeBucketDigests(members)) {
			t.Errorf("getMemberDigests() does not match the table with incarnation %d", incarnation)
		}
	}
}

// BenchmarkDigestMembers times a gateway's work for each listing of an audit of 40,000 members, of which one changes
// after every 100 listings.
func BenchmarkDigestMembers(b *testing.B) {
	var members []identity.Summary
	for _, position := range placement.SpreadPositions(40_000) {
		members = append(members, identity.Summary{Position: position, State: identity.StateActive})
	}
	s := Service{Config: newTableConfig(members)}
	for index := 0; b.Loop(); index++ {
		if index%100 == 0 {
			members[0].Sequence++
		}
		s.getMemberDigests()
	}
}
