package voting

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestHistoryOutlastsRestartsButNoLossOrExit(t *testing.T) {
	completed := buildRange(0, 99)
	ledger := RestoreLedger(Saved{PreviouslyComplete: record.RangeSet{completed}}, wholeCell, Clock{}, 0)
	checkKeys := func(event string, expected record.Range) {
		if actual := ledger.ListInterruptedCompleteKeys(); !slices.Equal(actual, record.RangeSet{expected}) {
			t.Errorf("after %s, ListInterruptedCompleteKeys = %v, expected %v", event, actual, expected)
		}
	}
	for _, event := range []string{"one restart", "two restarts"} {
		ledger = RestoreLedger(ledger.Export(wholeCell, Clock{}), wholeCell, Clock{}, 0)
		checkKeys(event, completed)
	}
	ledger.LoseRecords(record.RangeSet{buildRange(0, 9)})
	checkKeys("a loss", buildRange(10, 99))
	ledger.SetResponsibility(record.RangeSet{buildRange(20, 255)}, nil, 0)
	ledger.SetResponsibility(wholeCell, nil, 0)
	ledger.RestartCatchUp()
	checkKeys("an exit, an entry and an interruption", buildRange(20, 99))
}
