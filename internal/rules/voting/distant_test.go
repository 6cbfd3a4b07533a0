package voting

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestSuspectGroupNeedsDistantSources(t *testing.T) {
	for name, testCase := range map[string]struct {
		// report is that of the first reportCount members. The others have emptied disks.
		report            Report
		reportCount       byte
		hasUnaskedDistant bool
		expected          Outcome
	}{
		"emptied disks":          {Report{}, 0, true, OutcomeIncomplete},
		"no distant member":      {Report{}, 0, false, OutcomeComplete},
		"2 members that may lie": {Report{HasHistory: true}, 2, true, OutcomeIncomplete},
		"3 restored members":     {Report{HasHistory: true}, 3, true, OutcomeIncomplete},
		"3 intact disks":         {Report{Disk: DiskIntact}, 3, true, OutcomeComplete},
	} {
		survey := Survey{Keys: record.FullRange, IsNearbyCovered: true, HasUnaskedDistant: testCase.hasUnaskedDistant}
		for index := range byte(quorum.GroupSize) {
			source := Source{Position: placement.Position{index}}
			if index < testCase.reportCount {
				source.Report = testCase.report
			}
			survey.Sources, survey.Group = append(survey.Sources, source), append(survey.Group, source.Position)
		}
		if verdict := survey.Evaluate(); verdict.Outcome != testCase.expected || verdict.NeedsDistantSources != (testCase.expected == OutcomeIncomplete) {
			t.Errorf("%s: the verdict is %+v, expected the outcome %d and, if incomplete, NeedsDistantSources", name, verdict, testCase.expected)
		}
	}
}
