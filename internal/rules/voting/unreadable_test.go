package voting

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// The group names no former holder, and the last source is outside it.
func TestUnreadableDataOfAnUnnamedSource(t *testing.T) {
	const outsider = quorum.GroupSize
	complete, restarted := Report{Disk: DiskComplete, HasHistory: true}, Report{HasHistory: true}
	unreadable := Report{Disk: DiskUnverified, HasUnreadableData: true}
	for name, testCase := range map[string]struct {
		reports  map[byte]Report
		expected Outcome
	}{
		"readable":                   {map[byte]Report{outsider: {Disk: DiskUnverified}}, OutcomeComplete},
		"empty disks":                {map[byte]Report{outsider: unreadable}, OutcomeIncomplete},
		"snapshots":                  {map[byte]Report{0: restarted, 1: restarted, 2: restarted, outsider: unreadable}, OutcomeIncomplete},
		"entrant":                    {map[byte]Report{1: {Disk: DiskIntact, HasUnreadableData: true}}, OutcomeIncomplete},
		"completed since its start":  {map[byte]Report{1: {Disk: DiskIntact, HasHistory: true, HasUnreadableData: true}}, OutcomeComplete},
		"complete member":            {map[byte]Report{0: complete, 1: restarted, 2: restarted, outsider: unreadable}, OutcomeComplete},
		"2 members that may lie":     {map[byte]Report{0: complete, 1: complete, outsider: unreadable}, OutcomeIncomplete},
		"complete outside the group": {map[byte]Report{0: restarted, 1: restarted, 2: {Disk: DiskIntact, HasUnreadableData: true}, outsider: complete}, OutcomeIncomplete},
	} {
		survey := Survey{Keys: record.FullRange, IsNearbyCovered: true}
		for index := range byte(outsider + 1) {
			if survey.Sources = append(survey.Sources, Source{placement.Position{index}, testCase.reports[index]}); index < outsider {
				survey.Group = append(survey.Group, placement.Position{index})
			}
		}
		if verdict := survey.Evaluate(); verdict.Outcome != testCase.expected || (len(verdict.Unreadable) > 0) != (testCase.expected == OutcomeIncomplete) {
			t.Errorf("%s: the verdict is %+v, expected the outcome %d and, if incomplete, the unreadable source", name, verdict, testCase.expected)
		}
	}
}

func TestLedgerSavesStoreGenerationUntilALoss(t *testing.T) {
	ledger := NewLedger()
	ledger.SetResponsibility(wholeCell, nil, 0)
	for _, generation := range []uint64{7, 5} {
		ledger.ApplyComparison(Comparison{Keys: record.FullRange, Epoch: ledger.GetEpoch(), Outcome: OutcomeComplete, StoreGeneration: generation})
	}
	ledger = RestoreLedger(ledger.Export(wholeCell, Clock{}), wholeCell, Clock{}, 0)
	if actual := ledger.GetStoreGeneration(); actual != 7 {
		t.Errorf("after a restart GetStoreGeneration = %d, expected 7", actual)
	}
	if ledger.LoseRecords(wholeCell); ledger.GetStoreGeneration() != 0 {
		t.Errorf("after a loss GetStoreGeneration = %d, expected 0", ledger.GetStoreGeneration())
	}
}
