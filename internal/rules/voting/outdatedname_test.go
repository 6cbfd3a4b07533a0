package voting

import (
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// The whole group is suspect, and its second member names an evicted holder, unless the case is unnamed. A lower position is nearer to every key.
func TestNamedEvictionUnderRule3(t *testing.T) {
	listed := Tenure{Position: placement.Position{9}, Incarnation: 1}
	named := Tenure{Position: listed.Position, Incarnation: 2}
	for name, testCase := range map[string]struct {
		// The first founderCount members are original founders, and the asker's checkpoint has the activations of the first coveredCount.
		founderCount, coveredCount byte
		// listerIndex is the source that lists the eviction as nearby, or -1.
		listerIndex       int
		isEvictionCovered bool
		expected          Outcome
	}{
		"behind 7 founders":             {7, 0, -1, false, OutcomeComplete},
		"behind 7 covered activations":  {0, 7, -1, false, OutcomeComplete},
		"behind 6 founders":             {6, 0, -1, false, OutcomeIncomplete},
		"behind 6 covered activations":  {0, 6, -1, false, OutcomeIncomplete},
		"behind 7 founders, but nearby": {7, 0, 0, false, OutcomeIncomplete},
		"unnamed behind 7 founders":     {7, 0, 0, false, OutcomeIncomplete},
		"unnamed behind 7 others":       {0, 7, 0, false, OutcomeIncomplete},
		"listed and not covered":        {0, 0, 1, false, OutcomeIncomplete},
		"listed and covered":            {0, 0, 1, true, OutcomeComplete},
		"listed by another source":      {0, 0, 0, true, OutcomeIncomplete},
	} {
		survey := Survey{
			Keys: record.FullRange, IsNearbyCovered: true,
			FindPresence: func(Tenure) Presence { return PresenceEvicted },
			IsNearer:     func(_ record.Key, a, b placement.Position) bool { return a.Compare(b) < 0 },
		}
		coverage := cellreport.Coverage{Keys: record.FullRange}
		for index := range byte(quorum.GroupSize) {
			member := &identity.Member{State: identity.StateActive}
			if member.Certificate.Position = (placement.Position{index}); index >= testCase.founderCount {
				member.Incarnation = 1
			}
			if index < testCase.coveredCount {
				coverage.Evicted = append(coverage.Evicted, GetActivation(member.Summarize()))
			}
			survey.Sources, survey.Group = append(survey.Sources, Source{Position: member.Position()}), append(survey.Group, member.Position())
			survey.DistantPresent = append(survey.DistantPresent, member)
		}
		if !strings.HasPrefix(name, "unnamed") {
			survey.Sources[1].Report.FormerHolders = HolderList{{Tenure: named, Keys: record.FullRange}}
		}
		if testCase.listerIndex >= 0 {
			survey.Sources[testCase.listerIndex].Report.Nearby.Evicted = []Tenure{listed}
		}
		if testCase.isEvictionCovered {
			coverage.Evicted = append(coverage.Evicted, listed)
		}
		survey.Checkpoints = Checkpoints{Own: cellreport.CoverageList{coverage}, ResolveTenure: func(tenure Tenure) Tenure { return tenure }}
		if actual := survey.Evaluate().Outcome; actual != testCase.expected {
			t.Errorf("%s: the outcome is %d, expected %d", name, actual, testCase.expected)
		}
	}
}
