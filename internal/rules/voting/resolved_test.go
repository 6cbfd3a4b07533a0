package voting

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestCoverableEvictions(t *testing.T) {
	type step = func(*Ledger)
	cell := buildRange(10, 19)
	compare := func(outcome Outcome, during ...step) step {
		return func(ledger *Ledger) {
			epoch := ledger.GetEpoch()
			for _, apply := range during {
				apply(ledger)
			}
			ledger.ApplyComparison(Comparison{Keys: cell, Epoch: epoch, Outcome: outcome})
		}
	}
	retain := func(keys record.Range) step {
		return func(ledger *Ledger) { ledger.SetRetained(record.RangeSet{keys}) }
	}
	evict := func(ledger *Ledger) { ledger.AddFormerHolder(departed, record.RangeSet{cell}, 0) }
	lose := func(ledger *Ledger) { ledger.LoseRecords(record.RangeSet{buildRange(12, 12)}) }
	enter := func(ledger *Ledger) { ledger.SetResponsibility(record.RangeSet{cell}, nil, 0) }
	restart := func(ledger *Ledger) {
		*ledger = RestoreLedger(ledger.Export(wholeCell, Clock{}), wholeCell, Clock{}, 0)
	}
	upgrade := func(ledger *Ledger) { *ledger = RestoreLedger(Saved{History: wholeCell}, wholeCell, Clock{}, 0) }
	pull, complete := (*Ledger).NoteUnseenDepartures, compare(OutcomeComplete)
	for name, testCase := range map[string]struct {
		steps    []step
		expected bool
	}{
		"copy":                               {[]step{evict, complete}, true},
		"take-over after the copy":           {[]step{evict, complete, enter}, true},
		"take-over without a copy":           {[]step{enter}, false},
		"incomplete copy":                    {[]step{compare(OutcomeIncomplete)}, false},
		"eviction during the copy":           {[]step{compare(OutcomeComplete, evict)}, false},
		"second eviction after the copy":     {[]step{evict, complete, evict}, false},
		"pull before the copy":               {[]step{pull, complete}, true},
		"pull during the copy":               {[]step{compare(OutcomeComplete, pull)}, false},
		"pull by a complete member":          {[]step{enter, complete, pull}, false},
		"further comparison after that pull": {[]step{enter, complete, pull, complete}, true},
		"loss during the copy":               {[]step{compare(OutcomeComplete, lose)}, false},
		"loss after the copy":                {[]step{complete, lose}, false},
		"lapse after the copy":               {[]step{complete, (*Ledger).RestartCatchUp}, false},
		"part that is not retained":          {[]step{complete, retain(buildRange(10, 15))}, false},
		"part that was briefly not retained": {[]step{compare(OutcomeComplete, retain(buildRange(10, 15)), retain(cell))}, false},
		"restart":                            {[]step{enter, complete, restart}, false},
		"upgrade":                            {[]step{upgrade}, true},
		"upgrade with an older store":        {[]step{upgrade, lose}, false},
		"restart after the upgrade":          {[]step{upgrade, restart}, false},
	} {
		ledger := NewLedger()
		retain(cell)(&ledger)
		for _, apply := range testCase.steps {
			apply(&ledger)
		}
		if actual := len(ledger.SelectCoverable(cell, []Tenure{departed})) > 0; actual != testCase.expected {
			t.Errorf("%s: the eviction is coverable: %t, expected %t", name, actual, testCase.expected)
		}
	}
}

func TestInheritanceNeedsEveryFetchedRecord(t *testing.T) {
	cell := buildRange(10, 19)
	for name, testCase := range map[string]struct {
		during   func(*Ledger)
		expected bool
	}{
		"take-over":    {func(ledger *Ledger) { ledger.SetResponsibility(wholeCell, nil, 0) }, true},
		"loss":         {func(ledger *Ledger) { ledger.LoseRecords(record.RangeSet{buildRange(12, 12)}) }, false},
		"not retained": {func(ledger *Ledger) { ledger.SetRetained(record.RangeSet{buildRange(10, 15)}) }, false},
		"briefly not retained": {func(ledger *Ledger) {
			ledger.SetRetained(nil)
			ledger.SetRetained(wholeCell)
		}, false},
		"loss, and another comparison": {func(ledger *Ledger) {
			ledger.LoseRecords(wholeCell)
			ledger.ApplyComparison(Comparison{Keys: cell, Epoch: ledger.GetEpoch(), Outcome: OutcomeComplete})
		}, false},
	} {
		ledger := NewLedger()
		ledger.SetRetained(wholeCell)
		epoch := ledger.GetEpoch()
		if testCase.during(&ledger); ledger.MayInherit(cell, epoch) != testCase.expected {
			t.Errorf("%s: MayInherit = %t, expected %t", name, !testCase.expected, testCase.expected)
		}
	}
}
