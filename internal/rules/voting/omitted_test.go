package voting

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func createEvictions(count int, returned ...placement.Position) NearbyEvictions {
	nearby := NearbyEvictions{Returned: returned}
	for index := range count {
		nearby.Evicted = append(nearby.Evicted, Tenure{Position: placement.Position{100, byte(index >> 8), byte(index)}})
	}
	return nearby
}

// evaluateNearby evaluates a suspect group whose asker has a checkpoint of the first coveredCount evictions.
func evaluateNearby(own, peer NearbyEvictions, coveredCount int) Outcome {
	survey := Survey{Keys: record.FullRange, IsNearbyCovered: true, FindPresence: func(Tenure) Presence { return PresenceEvicted }}
	survey.Checkpoints.Own = cellreport.CoverageList{{Keys: record.FullRange, Evicted: createEvictions(coveredCount).Evicted}}
	survey.Checkpoints.ResolveTenure = func(tenure Tenure) Tenure { return tenure }
	for index := range byte(quorum.GroupSize) {
		survey.Group = append(survey.Group, placement.Position{index})
		survey.Sources = append(survey.Sources, Source{placement.Position{index}, Report{Nearby: peer}})
	}
	survey.Sources[0].Report.Nearby = own
	return survey.Evaluate().Outcome
}

func TestOmittedEvictionsHideNoHolder(t *testing.T) {
	reevicted := createEvictions(300)
	reevicted.Evicted[299].Incarnation++
	for _, testCase := range []struct {
		name                   string
		ownCount, coveredCount int
		peer                   NearbyEvictions
		expected               Outcome
	}{
		{"all covered at the limit", 256, 256, createEvictions(256), OutcomeComplete},
		{"all covered above the limit", 300, 300, createEvictions(300), OutcomeComplete},
		{"only the asker exceeds the limit", 300, 300, createEvictions(255), OutcomeComplete},
		{"the asker knows and covers one more", 301, 301, createEvictions(300), OutcomeComplete},
		{"omitted eviction is not covered", 257, 256, createEvictions(257), OutcomeIncomplete},
		{"omitted eviction is unknown", 256, 256, createEvictions(257), OutcomeIncomplete},
		{"omitted incarnation is unknown", 300, 300, reevicted, OutcomeIncomplete},
		{"omitted returner is unknown", 300, 300, createEvictions(300, placement.Position{200}), OutcomeIncomplete},
		{"listed returner is silent", 300, 300, createEvictions(300, placement.Position{50}), OutcomeIncomplete},
		{"listed returner is a source", 300, 300, createEvictions(300, placement.Position{1}), OutcomeComplete},
	} {
		own, limited := createEvictions(testCase.ownCount), testCase.peer.Limit(MaxFormerHolderCount)
		if actual := evaluateNearby(own, testCase.peer, testCase.coveredCount); actual != testCase.expected {
			t.Errorf("%s: the outcome is %d, expected %d", testCase.name, actual, testCase.expected)
		}
		expected := testCase.expected
		if len(testCase.peer.Evicted) > MaxFormerHolderCount {
			expected = OutcomeIncomplete
		}
		if actual := evaluateNearby(own, limited, testCase.coveredCount); actual != expected {
			t.Errorf("%s: the outcome with a limited list is %d, expected %d", testCase.name, actual, expected)
		}
	}
}
