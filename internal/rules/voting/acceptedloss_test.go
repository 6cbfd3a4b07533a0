package voting

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestLimitSearchRadius(t *testing.T) {
	earlier := slices.Repeat([]*identity.Member{{State: identity.StateActive, Incarnation: 1}}, 100)
	later := slices.Repeat([]*identity.Member{{State: identity.StateActive, Incarnation: 2}}, 100)
	joining := []*identity.Member{{State: identity.StateJoining, Incarnation: 1}}
	recovered := slices.Repeat([]*identity.Member{{State: identity.StateActive, Incarnation: identity.Generation(1).GetFounderIncarnation()}}, 100)
	for name, testCase := range map[string]struct {
		nearest          []*identity.Member
		radius, expected int
		isLimited        bool
	}{
		"earlier members":    {earlier, 101, FallbackSearchRadius, true},
		"a smaller radius":   {earlier, FallbackSearchRadius - 1, FallbackSearchRadius - 1, false},
		"an equal radius":    {earlier, FallbackSearchRadius, FallbackSearchRadius, true},
		"only later members": {later, 101, 101, false},
		"behind later ones":  {slices.Concat(later, earlier), 201, 100 + FallbackSearchRadius, true},
		"recovered founders": {slices.Concat(later, recovered), 201, 100 + FallbackSearchRadius, true},
		"a joining member":   {slices.Concat(joining, earlier), 102, 1 + FallbackSearchRadius, true},
	} {
		actual, isLimited := LimitSearchRadius(slices.Values(testCase.nearest), func(tenure Tenure) bool { return tenure.Incarnation == 1 }, testCase.radius)
		if actual != testCase.expected || isLimited != testCase.isLimited {
			t.Errorf("%s: LimitSearchRadius() = %d, %t, expected %d, %t", name, actual, isLimited, testCase.expected, testCase.isLimited)
		}
	}
}

// A second acceptance of the same marker would not end the alarm.
func TestAcceptedMarkerStandsForNoLaterEviction(t *testing.T) {
	survey := Survey{Keys: record.FullRange, Marker: cellreport.NewMarker([32]byte{1}), FindPresence: func(tenure Tenure) Presence {
		if tenure.IsMarker() {
			return PresenceGone
		}
		return PresenceEvicted
	}}
	for index := range maxNamedDistantCount + 1 {
		survey.DistantEvicted = append(survey.DistantEvicted, Tenure{Position: placement.Position{byte(index)}})
	}
	if actual := survey.appendDistantEvictions(nil); !slices.Equal(actual, survey.DistantEvicted[:maxNamedDistantCount]) {
		t.Errorf("appendDistantEvictions() = %v, expected the first %d evictions", actual, maxNamedDistantCount)
	}
}
