package voting

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// restartCleanly is a restart whose seal awaits ConfirmSeal.
func (member *modelMember) restartCleanly() {
	sealed := member.ledger.Seal(member.getResponsibility(), nil)
	member.restart(member.readDisk())
	member.ledger.RestoreSealed(sealed, 0)
}

func TestConfirmedRestartReportsWhatALapseDoes(t *testing.T) {
	other := Tenure{Position: placement.Position{99}}
	exitIncomplete := func(l *Ledger) {
		l.SetResponsibility(nil, nil, 0)
		l.SetResponsibility(wholeCell, nil, 0)
		l.AddFormerHolder(other, wholeCell, 0)
		l.SetResponsibility(nil, nil, 0)
	}
	noChange := func(*Ledger) {}
	for name, testCase := range map[string]struct{ beforeStop, beforeConfirmation func(*Ledger) }{
		"complete":       {noChange, noChange},
		"suspect":        {func(l *Ledger) { l.DistrustDisk(wholeCell) }, noChange},
		"entrant":        {func(l *Ledger) { l.AddEntrant(other.Position, wholeCell) }, noChange},
		"outside holder": {exitIncomplete, noChange},
		"expiry":         {exitIncomplete, func(l *Ledger) { l.ExpireOutside(nil, 0) }},
		"later loss":     {noChange, func(l *Ledger) { l.LoseRecords(wholeCell) }},
	} {
		lapsed := *newModel().members[0]
		testCase.beforeStop(&lapsed.ledger)
		if lapsed.ledger.GetState(record.FullRange) == StateOutside {
			lapsed.table.group = nil
		}
		restarted := lapsed
		restarted.restartCleanly()
		if actual := restarted.ledger.BuildReport(record.FullRange, true).Disk; actual != DiskSuspect {
			t.Errorf("%s: Disk = %d before the confirmation, expected %d", name, actual, DiskSuspect)
		}
		lapsed.ledger.RestartCatchUp()
		testCase.beforeConfirmation(&lapsed.ledger)
		testCase.beforeConfirmation(&restarted.ledger)
		restarted.ledger.ConfirmSeal()
		actual, expected := restarted.ledger.BuildReport(record.FullRange, true), lapsed.ledger.BuildReport(record.FullRange, true)
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: the report is %+v, expected %+v", name, actual, expected)
		}
	}
}

func TestSealKeepsACellWithAnUnfetchableKeySuspect(t *testing.T) {
	member := newModel().members[0]
	sealed := member.ledger.Seal(wholeCell, wholeCell)
	member.restart(member.readDisk())
	member.ledger.RestoreSealed(sealed, 0)
	member.ledger.ConfirmSeal()
	if actual := member.ledger.BuildReport(record.FullRange, true).Disk; actual != DiskSuspect {
		t.Errorf("Disk = %d, expected %d", actual, DiskSuspect)
	}
}

// Package cleanstop confirms a seal only on the disk of the last process. A rollback to any snapshot discards it here.
func TestRandomHistoriesWithCleanStops(t *testing.T) {
	t.Parallel()
	initial, historyCount := newModel(), *randomHistoryCount
	if testing.Short() {
		historyCount /= 50
	}
	for seed := range historyCount {
		m, random := initial.clone(), rand.New(rand.NewPCG(seed, 2))
		for stepIndex, comparisonWeight := 0, 1+random.IntN(16); stepIndex < 50; stepIndex++ {
			for _, member := range m.listReachable() {
				switch random.IntN(12) {
				case 0:
					member.restartCleanly()
				case 1, 2, 3, 4, 5, 6:
					member.ledger.ConfirmSeal()
				}
			}
			if m.runRandomStep(random, comparisonWeight); m.violation != "" {
				t.Fatalf("seed %d, step %d: %s", seed, stepIndex, m.violation)
			}
		}
	}
}
