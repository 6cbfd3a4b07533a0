package voting

import (
	"testing"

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
		{"restart after a comparison", Report{HasHistory: true, Nearby: later}, later, PresenceEvicted, OutcomeComplete},
		{"complete source", Report{Disk: DiskComplete}, later, PresenceEvicted, OutcomeComplete},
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

func TestTwoSourcesWithAHistoryAccountForNoEviction(t *testing.T) {
	nearby := NearbyEvictions{Evicted: []Tenure{{Position: placement.Position{8}}}}
	for historyCount, expected := range map[int]Outcome{quorum.MaxMissing: OutcomeIncomplete, quorum.Intersecting: OutcomeComplete} {
		survey := Survey{Keys: record.FullRange, IsNearbyCovered: true, FindPresence: func(Tenure) Presence { return PresenceEvicted }}
		for index := range quorum.GroupSize {
			position := placement.Position{byte(index)}
			survey.Group, survey.Sources = append(survey.Group, position), append(survey.Sources, Source{position, Report{HasHistory: index < historyCount, Nearby: nearby}})
		}
		if actual := survey.Evaluate().Outcome; actual != expected {
			t.Errorf("with historyCount = %d, the outcome is %d, expected %d", historyCount, actual, expected)
		}
	}
}

// Every member of the group has a history, and only the first knows of the eviction.
func TestSourceWithALostRecordAccountsForNoEviction(t *testing.T) {
	for hasLostRecord, expected := range map[bool]Outcome{false: OutcomeComplete, true: OutcomeIncomplete} {
		survey := Survey{Keys: record.FullRange, IsNearbyCovered: true, FindPresence: func(Tenure) Presence { return PresenceEvicted }}
		for index := range byte(quorum.GroupSize) {
			survey.Group, survey.Sources = append(survey.Group, placement.Position{index}), append(survey.Sources, Source{placement.Position{index}, Report{HasHistory: true}})
		}
		survey.Sources[0].Report.Nearby.Evicted = []Tenure{{Position: placement.Position{8}}}
		if hasLostRecord {
			survey.Sources[0].Report.MarkLostRecord()
		}
		if actual := survey.Evaluate().Outcome; actual != expected {
			t.Errorf("with hasLostRecord = %v, the outcome is %d, expected %d", hasLostRecord, actual, expected)
		}
	}
}

// Only the first member knows of the eviction, and the others have a history.
func TestSourceWithoutAHistoryAccountsForNoEviction(t *testing.T) {
	for hasHistory, expected := range map[bool]Outcome{true: OutcomeComplete, false: OutcomeIncomplete} {
		survey := Survey{Keys: record.FullRange, IsNearbyCovered: true, FindPresence: func(Tenure) Presence { return PresenceEvicted }}
		for index := range byte(quorum.GroupSize) {
			survey.Group, survey.Sources = append(survey.Group, placement.Position{index}), append(survey.Sources, Source{placement.Position{index}, Report{HasHistory: hasHistory || index > 0}})
		}
		survey.Sources[0].Report.Nearby.Evicted = []Tenure{{Position: placement.Position{8}}}
		if actual := survey.Evaluate().Outcome; actual != expected {
			t.Errorf("with hasHistory = %v, the outcome is %d, expected %d", hasHistory, actual, expected)
		}
	}
}
