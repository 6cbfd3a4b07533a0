package voting

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestCompleteCopyResolvesEarlierEvictions(t *testing.T) {
	cell := buildRange(10, 19)
	copyCell := func(outcome Outcome, during func(*Ledger)) func(*Ledger) {
		return func(ledger *Ledger) {
			epoch := ledger.GetEpoch()
			during(ledger)
			ledger.ApplyComparison(Comparison{Keys: cell, Epoch: epoch, Outcome: outcome})
		}
	}
	evict := func(ledger *Ledger) { ledger.NoteEviction(departed) }
	lose := func(ledger *Ledger) { ledger.LoseRecords(record.RangeSet{cell}) }
	enter := func(ledger *Ledger) { ledger.SetResponsibility(record.RangeSet{cell}, nil, 0) }
	complete := copyCell(OutcomeComplete, func(*Ledger) {})
	for _, testCase := range []struct {
		name     string
		steps    []func(*Ledger)
		expected bool
	}{
		{"take-over after the copy", []func(*Ledger){evict, complete, enter}, true},
		{"incomplete copy", []func(*Ledger){evict, copyCell(OutcomeIncomplete, func(*Ledger) {})}, false},
		{"eviction during the copy", []func(*Ledger){copyCell(OutcomeComplete, evict)}, false},
		{"second eviction after the copy", []func(*Ledger){evict, complete, evict}, false},
		{"loss during the copy", []func(*Ledger){evict, copyCell(OutcomeComplete, lose)}, false},
		{"loss after the copy", []func(*Ledger){evict, complete, lose}, false},
		{"part that is not retained", []func(*Ledger){evict, complete, func(ledger *Ledger) { ledger.RestrictCopies(record.RangeSet{buildRange(10, 15)}) }}, false},
		{"former holder", []func(*Ledger){evict, complete, func(ledger *Ledger) { ledger.AddFormerHolder(departed, record.RangeSet{cell}, 0) }}, false},
		{"restart", []func(*Ledger){evict, complete, func(ledger *Ledger) { *ledger = RestoreLedger(ledger.Export(wholeCell, Clock{}), nil, Clock{}, 0) }}, false},
	} {
		ledger := NewLedger()
		for _, step := range testCase.steps {
			step(&ledger)
		}
		if actual := ledger.HasResolved(cell, departed.Position); actual != testCase.expected {
			t.Errorf("%s: HasResolved = %v, expected %v", testCase.name, actual, testCase.expected)
		}
		if ledger.BuildReport(cell, true).HasHistory {
			t.Errorf("%s: the report has HasHistory, expected a copy to give none", testCase.name)
		}
	}
}
