package voting

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestHistoryHintResolvesNoEviction(t *testing.T) {
	completed, evicted := buildRange(0, 99), Tenure{Position: placement.Position{1}}
	ledger := RestoreLedger(Saved{PreviouslyComplete: record.RangeSet{completed}}, wholeCell, Clock{}, 0)
	ledger.NoteEviction(evicted)
	checkKeys := func(event string, expected record.Range) {
		if actual := ledger.ListInterruptedCompleteKeys(); !slices.Equal(actual, record.RangeSet{expected}) {
			t.Errorf("after %s, ListInterruptedCompleteKeys = %v, expected %v", event, actual, expected)
		}
	}
	for _, event := range []string{"one restart", "two restarts"} {
		ledger = RestoreLedger(ledger.Export(wholeCell, Clock{}), wholeCell, Clock{}, 0)
		checkKeys(event, completed)
		report, isResolved := ledger.BuildReport(completed, true), ledger.HasResolved(completed, evicted.Position)
		if isResolved || report.HasHistory || len(report.PartialHistory) > 0 {
			t.Errorf("after %s, HasResolved = %t and BuildReport = %+v, expected no history", event, isResolved, report)
		}
	}
	ledger.LoseRecords(record.RangeSet{buildRange(0, 9)})
	checkKeys("a loss", buildRange(10, 99))
	ledger.SetResponsibility(record.RangeSet{buildRange(20, 255)}, nil, 0)
	ledger.SetResponsibility(wholeCell, nil, 0)
	checkKeys("an exit and an entry", buildRange(20, 99))
}
