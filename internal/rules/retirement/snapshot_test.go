package retirement

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func mustParse(t testing.TB, draft Draft) *Snapshot {
	snapshot, err := ParseSnapshot(draft.Floor, draft.Body)
	if err != nil {
		t.Fatal(err)
	}
	return snapshot
}

func mustPlan(t testing.TB, table Table, nowUnix int64) Draft {
	draft, err := table.PlanSnapshot(time.Unix(nowUnix, 0))
	if err != nil {
		t.Fatal(err)
	}
	return draft
}

func newTenure(index byte, incarnation uint64) Tenure {
	return Tenure{Position: placement.Position{index}, Incarnation: incarnation}
}

func TestTwoOmissionsRetireATenure(t *testing.T) {
	staying, recent, old, late, unknown := newTenure(1, 0), newTenure(2, 1), newTenure(3, 1), newTenure(4, 1), newTenure(5, 1)
	newcomer := newTenure(6, identity.EraLength)
	first := mustParse(t, mustPlan(t, Table{Latest: &Snapshot{}, Present: []Tenure{staying, recent}}, 100))
	draft := mustPlan(t, Table{Latest: first, Present: []Tenure{staying}, Tombstones: []Tombstone{
		{recent, time.Unix(150, 0)}, {old, time.Unix(99, 0)}, {late, time.Unix(100, 0)}, {newcomer, time.Unix(150, 0)},
	}}, 200)
	second := mustParse(t, draft)
	for tenure, expected := range map[Tenure]bool{
		staying: false, recent: false, late: false, newcomer: false, old: true, unknown: true, newTenure(1, 1): true,
		newTenure(3, math.MaxUint64): false,
	} {
		if first.Retires(tenure) || second.Retires(tenure) != expected {
			t.Errorf("%v is retired by the snapshots: %t and %t, expected false and %t", tenure, first.Retires(tenure), second.Retires(tenure), expected)
		}
	}
	if second.Previous.Marker != first.Marker || second.Marker == first.Marker || draft.RetiredCount != 1 {
		t.Errorf("markers %v, %v and %v with %d retired, expected the first two equal and 1", first.Marker, second.Previous.Marker, second.Marker, draft.RetiredCount)
	}
	fork := mustParse(t, mustPlan(t, Table{Latest: &Snapshot{}, Present: []Tenure{staying}}, 100))
	if fork.Marker == first.Marker {
		t.Error("two snapshots that omit different tenures have one marker")
	}
}

func TestPlanRefusesWhatAStatementCannotHold(t *testing.T) {
	crowded := Table{Latest: &Snapshot{}}
	for incarnation := range uint64(identity.MaxStatementBodySize / entrySize) {
		crowded.Present = append(crowded.Present, newTenure(1, incarnation))
	}
	last := Table{Latest: &Snapshot{Listing: Listing{Floor: 1<<32 - identity.EraLength}}}
	for name, table := range map[string]Table{"too many tenures": crowded, "the last era": last} {
		if _, err := table.PlanSnapshot(time.Unix(1, 0)); err == nil {
			t.Errorf("%s: PlanSnapshot() returned no error", name)
		}
	}
}

func TestParseRefusesMalformedSnapshots(t *testing.T) {
	for name, draft := range map[string]Draft{
		"no body":              {Floor: identity.EraLength},
		"floor within an era":  {Floor: identity.EraLength + 1, Body: codec.Encode(&body{})},
		"floor of founders":    {Floor: 1 << 32, Body: codec.Encode(&body{})},
		"equal previous floor": {Floor: identity.EraLength, Body: codec.Encode(&body{PreviousFloor: identity.EraLength})},
		"partial entry":        {Floor: identity.EraLength, Body: codec.Encode(&body{Entries: make([]byte, 7)})},
		"repeated hash":        {Floor: identity.EraLength, Body: codec.Encode(&body{Entries: []byte{7: 1, 15: 2}})},
	} {
		if _, err := ParseSnapshot(draft.Floor, draft.Body); !errors.Is(err, ErrInvalidSnapshot) {
			t.Errorf("%s: ParseSnapshot() = %v, expected %v", name, err, ErrInvalidSnapshot)
		}
	}
}

func FuzzParseSnapshot(f *testing.F) {
	first := mustParse(f, mustPlan(f, Table{Latest: &Snapshot{}, Present: []Tenure{newTenure(1, 1), newTenure(2, 1)}}, 1))
	f.Add(uint64(2*identity.EraLength), mustPlan(f, Table{Latest: first, Present: []Tenure{newTenure(1, 1)}}, 2).Body)
	f.Fuzz(func(t *testing.T, floor uint64, encoded []byte) {
		snapshot, err := ParseSnapshot(floor, encoded)
		for index := range byte(4) {
			if tenure := newTenure(index, 1); err == nil && snapshot.Retires(tenure) && !snapshot.Previous.Omits(tenure) {
				t.Errorf("%v is retired, but not among the tenures of the marker", tenure)
			}
		}
	})
}

func TestSelectSnapshot(t *testing.T) {
	authority, registrarKey := identity.NewRootIssuer(identity.DeriveKey(identity.Seed{1})), identity.DeriveKey(identity.Seed{2})
	registrar := identity.Issuer{Authority: authority.Authority, Key: registrarKey, Delegation: identity.Delegation{PublicKey: registrarKey.Public()}}
	sign := func(issuer identity.Issuer, floor uint64, preparedAt int64) identity.Statement {
		return Draft{Floor: floor, Body: codec.Encode(&body{PreparedAtUnix: preparedAt})}.Sign(issuer)
	}
	revocation := authority.SignStatement(identity.KindRegistrarRevocation, registrarKey.Public(), 50, nil)
	voiding := authority.SignStatement(identity.KindRegistrarRevocation, registrarKey.Public(), identity.ComputeStolenSequence(50), nil)
	const era = identity.EraLength
	for name, testCase := range map[string]struct {
		statements    []identity.Statement
		expectedFloor uint64
	}{
		"none":                            {nil, 0},
		"the highest floor":               {[]identity.Statement{sign(authority, era, 20), sign(registrar, 2*era, 10)}, 2 * era},
		"a malformed one":                 {[]identity.Statement{sign(authority, era, 10), sign(registrar, 2*era+1, 20)}, era},
		"another generation":              {[]identity.Statement{sign(authority, era, 10), sign(registrar, 1<<32+era, 20)}, era},
		"a revoked registrar's is latest": {[]identity.Statement{sign(authority, era, 49), sign(registrar, 9*era, 60), revocation}, 9 * era},
		"a void registrar's is latest":    {[]identity.Statement{sign(authority, era, 49), sign(registrar, 9*era, 60), voiding}, 9 * era},
		"another follows the voiding":     {[]identity.Statement{sign(authority, era, 50), sign(registrar, 9*era, 60), voiding}, era},
		"another follows the revocation":  {[]identity.Statement{sign(authority, era, 50), sign(registrar, 9*era, 60), revocation}, era},
	} {
		if actual := SelectSnapshot(identity.NewStatementSet(testCase.statements), 0).Floor; actual != testCase.expectedFloor {
			t.Errorf("%s: the floor is %d, expected %d", name, actual, testCase.expectedFloor)
		}
	}
}

func TestRemovalNeedsThreeMembersThatOutnumberTheObjectors(t *testing.T) {
	for _, testCase := range []struct {
		agreeingCount, leasedCount, unleasedCount int
		expected                                  bool
	}{{2, 0, 0, false}, {3, 2, 0, true}, {3, 3, 0, false}, {3, 0, 13, true}} {
		var tally RemovalTally
		for index := range testCase.agreeingCount + testCase.leasedCount + testCase.unleasedCount {
			tally.AddAnswer(index < testCase.agreeingCount, index < testCase.agreeingCount+testCase.leasedCount)
		}
		if tally.IsConfirmed() != testCase.expected {
			t.Errorf("%+v: IsConfirmed() = %t", testCase, !testCase.expected)
		}
	}
}

func TestBacklog(t *testing.T) {
	for backlog, expected := range map[Backlog][2]bool{
		{63, 1000 * day}: {false, false}, {64, 30 * day}: {true, false}, {2047, 29 * day}: {false, false}, {2048, day}: {true, false},
		{100_000, day - 1}: {false, false}, {8192, 4 * day}: {true, true}, {256, 120 * day}: {true, true},
	} {
		if actual := [2]bool{backlog.IsDue(), backlog.IsOverdue()}; actual != expected {
			t.Errorf("%+v is due and overdue: %v, expected %v", backlog, actual, expected)
		}
	}
}
