package voting

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// The whole group is suspect and names no former holder, and one source is outside it.
func TestNearbyEvictions(t *testing.T) {
	position, outsider := placement.Position{8}, placement.Position{9}
	earlier, later := NearbyEvictions{Evicted: []Tenure{{Position: position, Incarnation: 1}}}, NearbyEvictions{Evicted: []Tenure{{Position: position, Incarnation: 2}}}
	for _, testCase := range []struct {
		name            string
		ownReport       Report
		knownToOutsider NearbyEvictions
		presence        Presence
		expected        Outcome
	}{
		{"no eviction", Report{}, NearbyEvictions{}, PresenceEvicted, OutcomeComplete},
		{"empty disks", Report{Nearby: later}, later, PresenceEvicted, OutcomeIncomplete},
		{"revocation", Report{}, later, PresenceGone, OutcomeComplete},
		{"restart without a checkpoint", Report{HasHistory: true, Nearby: later}, later, PresenceEvicted, OutcomeIncomplete},
		{"complete source without a checkpoint", Report{Disk: DiskComplete}, later, PresenceEvicted, OutcomeIncomplete},
		{"snapshot from before the join", Report{HasHistory: true}, later, PresenceEvicted, OutcomeIncomplete},
		{"snapshot from before the return", Report{HasHistory: true, Nearby: earlier}, later, PresenceEvicted, OutcomeIncomplete},
		{"return during the comparison", Report{}, later, PresenceMember, OutcomeIncomplete},
		{"return that the asker has missed", Report{}, NearbyEvictions{Returned: []placement.Position{position}}, PresenceEvicted, OutcomeIncomplete},
		{"returned source", Report{}, NearbyEvictions{Returned: []placement.Position{outsider}}, PresenceMember, OutcomeComplete},
	} {
		survey := Survey{Keys: record.FullRange, IsNearbyCovered: true, FindPresence: func(Tenure) Presence { return testCase.presence }}
		for index := range byte(quorum.GroupSize) {
			survey.Group, survey.Sources = append(survey.Group, placement.Position{index}), append(survey.Sources, Source{Position: placement.Position{index}})
		}
		survey.Sources[0].Report = testCase.ownReport
		survey.Sources[1].Report.HasHistory, survey.Sources[2].Report.HasHistory = true, true
		survey.Sources = append(survey.Sources, Source{outsider, Report{Disk: DiskIntact, Nearby: testCase.knownToOutsider}})
		if actual := survey.Evaluate().Outcome; actual != testCase.expected {
			t.Errorf("%s: the outcome is %d, expected %d", testCase.name, actual, testCase.expected)
		}
	}
}

func TestOnlyACheckpointAccountsForAnEviction(t *testing.T) {
	for _, evicted := range []Tenure{{Position: placement.Position{8}}, cellreport.NewMarker([32]byte{9})} {
		survey := Survey{Keys: record.FullRange, IsNearbyCovered: true, FindPresence: func(Tenure) Presence { return PresenceEvicted }}
		for index := range byte(quorum.GroupSize) {
			source := Source{placement.Position{index}, Report{HasHistory: true, Nearby: NearbyEvictions{Evicted: []Tenure{evicted}}}}
			survey.Group, survey.Sources = append(survey.Group, source.Position), append(survey.Sources, source)
		}
		if actual := survey.Evaluate().Outcome; actual != OutcomeIncomplete {
			t.Errorf("with 7 histories of %v, the outcome is %d, expected %d", evicted, actual, OutcomeIncomplete)
		}
		survey.Checkpoints.Own = cellreport.CoverageList{{Keys: record.FullRange, Evicted: []Tenure{evicted}}}
		survey.Checkpoints.ResolveTenure = func(tenure Tenure) Tenure { return tenure }
		if actual := survey.Evaluate().Outcome; actual != OutcomeComplete {
			t.Errorf("with a checkpoint of %v, the outcome is %d, expected %d", evicted, actual, OutcomeComplete)
		}
	}
}
