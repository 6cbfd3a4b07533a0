package voting

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// newLedgerWithHolders returns a complete ledger that has since gained holderCount former holders.
func newLedgerWithHolders(holderCount int) Ledger {
	ledger, cell := NewLedger(), record.RangeSet{record.FullRange}
	ledger.SetResponsibility(cell, nil, 0)
	ledger.ApplyComparison(Comparison{Keys: record.FullRange, Epoch: ledger.GetEpoch(), Outcome: OutcomeComplete})
	for index := range holderCount {
		ledger.AddFormerHolder(Tenure{Position: placement.Position{byte(index >> 8), byte(index)}}, cell, 0)
	}
	return ledger
}

func TestOnlyAFullNodeDropsExcessFormerHolders(t *testing.T) {
	for _, testCase := range []struct {
		holderCount    int
		lacksOnlySpace bool
		expectedCount  int
	}{{MaxFormerHolderCount, true, MaxFormerHolderCount}, {MaxFormerHolderCount + 1, false, MaxFormerHolderCount + 1}, {MaxFormerHolderCount + 1, true, 0}} {
		ledger := newLedgerWithHolders(testCase.holderCount)
		ledger.ApplyComparison(Comparison{Keys: record.FullRange, Epoch: ledger.GetEpoch(), Outcome: OutcomeIncomplete, LacksOnlySpace: testCase.lacksOnlySpace})
		if actual := len(ledger.formerHolders); actual != testCase.expectedCount {
			t.Errorf("%+v: the ledger has %d former holders", testCase, actual)
		}
	}
}

func TestDroppedFormerHoldersLeaveNoHistory(t *testing.T) {
	ledger, cell := newLedgerWithHolders(MaxFormerHolderCount+1), record.RangeSet{record.FullRange}
	ledger.SetRetained(cell)
	epoch := ledger.GetEpoch()
	for _, step := range []struct {
		finished     Comparison
		expectedDisk Disk
	}{
		{Comparison{Keys: record.FullRange, Epoch: epoch, Outcome: OutcomeIncomplete, LacksOnlySpace: true}, DiskSuspect},
		{Comparison{Keys: record.FullRange, Epoch: epoch - 1, Outcome: OutcomeComplete}, DiskSuspect},
		{Comparison{Keys: record.FullRange, Epoch: epoch, Outcome: OutcomeComplete}, DiskComplete},
	} {
		ledger.ApplyComparison(step.finished)
		report, expected := ledger.BuildReport(record.FullRange, true), step.expectedDisk == DiskComplete
		if report.Disk != step.expectedDisk || !ledger.IsComplete() {
			t.Errorf("after %+v: Disk = %d and IsComplete = %t, expected %d and true", step.finished, report.Disk, ledger.IsComplete(), step.expectedDisk)
		}
		for name, actual := range map[string]bool{
			"HasHistory": report.HasHistory, "coverable": len(ledger.SelectCoverable(record.FullRange, []Tenure{{}})) > 0,
			"saved history": len(ledger.Export(cell, Clock{}).PreviouslyComplete) > 0,
		} {
			if actual != expected {
				t.Errorf("after %+v: %s = %t, expected %t", step.finished, name, actual, expected)
			}
		}
	}
}
