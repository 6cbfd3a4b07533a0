package voting

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// evaluateRestoredGroup returns the outcome for a group that is restored to snapshots from before an evicted holder joined.
// Only the 2 sources outside the group know that eviction. The source at liarIndex claims to be complete.
func evaluateRestoredGroup(t *testing.T, liarIndex int) Outcome {
	survey := Survey{Keys: record.FullRange, IsNearbyCovered: true, FindPresence: func(Tenure) Presence { return PresenceEvicted }}
	for index := range byte(quorum.GroupSize + 2) {
		source := Source{placement.Position{index}, Report{Disk: DiskIntact, Nearby: NearbyEvictions{Evicted: []Tenure{{Position: placement.Position{100}}}}}}
		if index < quorum.GroupSize {
			survey.Group, source.Report = append(survey.Group, source.Position), Report{HasHistory: true}
		}
		survey.Sources = append(survey.Sources, source)
	}
	if actual := survey.Evaluate().Outcome; actual != OutcomeIncomplete {
		t.Fatalf("without a liar the outcome is %d, expected %d", actual, OutcomeIncomplete)
	}
	survey.Sources[liarIndex].Report = Report{Disk: DiskComplete, HasHistory: true}
	return survey.Evaluate().Outcome
}

func TestSourceOutsideTheGroupAccountsForNoEviction(t *testing.T) {
	if actual := evaluateRestoredGroup(t, quorum.GroupSize); actual != OutcomeIncomplete {
		t.Errorf("the outcome is %d, expected %d", actual, OutcomeIncomplete)
	}
}

// See journal/bugs/liar-accounts-for-evictions.md.
func TestLiarInARestoredGroupHidesNoRecord(t *testing.T) {
	if actual := evaluateRestoredGroup(t, 1); actual != OutcomeIncomplete {
		t.Errorf("the outcome is %d, expected %d", actual, OutcomeIncomplete)
	}
}
