package voting

import (
	"math"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestComputeSearchRadius(t *testing.T) {
	founder, newcomer := identity.Member{State: identity.StateActive}, identity.Member{State: identity.StateActive, Incarnation: 1, Sequence: 2}
	covered, reactivated, joining, recovered := newcomer, newcomer, founder, founder
	covered.Certificate.Position, reactivated.Certificate.Position, reactivated.Sequence = placement.Position{1}, placement.Position{1}, 4
	joining.State, recovered.Incarnation = identity.StateJoining, identity.Generation(1).GetFounderIncarnation()
	repeat := func(member identity.Member, count int) []*identity.Member {
		return slices.Repeat([]*identity.Member{&member}, count)
	}
	for name, testCase := range map[string]struct {
		nearest  []*identity.Member
		expected int
	}{
		"founders":               {repeat(founder, 20), 7},
		"newcomers":              {repeat(newcomer, 500), 501},
		"founders behind others": {slices.Concat(repeat(newcomer, 100), repeat(founder, 20)), 107},
		"covered activations":    {slices.Concat(repeat(newcomer, 2), repeat(founder, 3), repeat(covered, 20)), 9},
		"a later activation":     {slices.Concat(repeat(reactivated, 1), repeat(covered, 20)), 8},
		"a joining member":       {slices.Concat(repeat(joining, 1), repeat(founder, 20)), 8},
		"a recovered network":    {slices.Concat(repeat(newcomer, 5), repeat(recovered, 100)), 106},
	} {
		isCovered := func(activation Tenure) bool { return activation == GetActivation(covered.Summarize()) }
		if actual := ComputeSearchRadius(slices.Values(testCase.nearest), isCovered, math.MaxInt); actual != testCase.expected {
			t.Errorf("%s: ComputeSearchRadius() = %d, expected %d", name, actual, testCase.expected)
		}
	}
}

func TestActivationNeedsEveryFormerHolder(t *testing.T) {
	ledger, keys := NewLedger(), record.RangeSet{record.FullRange}
	activations := []Tenure{cellreport.NewActivation(Tenure{Position: placement.Position{1}}, 0)}
	ledger.SetRetained(keys)
	for range 2 {
		ledger.ApplyComparison(Comparison{Keys: record.FullRange, Epoch: ledger.GetEpoch(), Outcome: OutcomeComplete})
		if actual := ledger.SelectCoverable(record.FullRange, activations); len(actual) != 1 {
			t.Errorf("SelectCoverable() = %v after a comparison, expected the activation", actual)
		}
		ledger.AddFormerHolder(Tenure{Position: placement.Position{2}}, keys, 0)
		if actual := ledger.SelectCoverable(record.FullRange, activations); len(actual) > 0 {
			t.Errorf("SelectCoverable() = %v with a former holder, expected none", actual)
		}
	}
}

func TestVerdictNamesALimitedNumberOfDistantEvictions(t *testing.T) {
	survey := Survey{Keys: record.FullRange, FindPresence: func(Tenure) Presence { return PresenceEvicted }}
	for index := range maxNamedDistantCount + 1 {
		survey.DistantEvicted = append(survey.DistantEvicted, Tenure{Position: placement.Position{byte(index)}})
	}
	if actual := survey.appendDistantEvictions(nil); len(actual) != maxNamedDistantCount {
		t.Errorf("appendDistantEvictions() names %d members without a marker, expected %d", len(actual), maxNamedDistantCount)
	}
	survey.Marker = cellreport.NewMarker([32]byte{1})
	if actual := survey.appendDistantEvictions(nil); !slices.Equal(actual, []Tenure{survey.Marker}) {
		t.Errorf("appendDistantEvictions() = %v, expected only the marker", actual)
	}
}
