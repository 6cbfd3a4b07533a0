package voting

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Four faulty holders are nearer than 3 continuous sources, of which one is an entrant. The fifth is behind them.
func TestEntrantDismissesNoHolder(t *testing.T) {
	cell, fifth := buildRange(100, 119), placement.Position{200}
	for _, isSource := range []bool{false, true} {
		survey, faulty := Survey{Keys: cell, IsNearer: placement.IsNearer}, []faultyHolder{{fifth, cell}}
		for index := range byte(quorum.Write - 1) {
			faulty = append(faulty, faultyHolder{placement.Position{100, index}, cell})
		}
		for index := range byte(quorum.Intersecting) {
			position, report := placement.Position{90 + index}, Report{Disk: DiskIntact, HasHistory: true, Entrants: []placement.Position{{90}}}
			survey.Group, survey.Sources = append(survey.Group, position), append(survey.Sources, Source{position, report})
		}
		if isSource {
			survey.Sources = append(survey.Sources, Source{Position: fifth})
		}
		if !survey.containsWriteQuorum(faulty) {
			t.Errorf("with isSource = %v, containsWriteQuorum = false, expected true", isSource)
		}
	}
}

func TestEntrantIsReportedUntilALaterCompleteComparison(t *testing.T) {
	ledger, position := NewLedger(), placement.Position{1}
	ledger.SetResponsibility(wholeCell, nil, 0)
	earlierEpoch := ledger.GetEpoch()
	ledger.AddEntrant(position, wholeCell)
	for _, step := range []struct {
		epoch    Epoch
		outcome  Outcome
		expected bool
	}{{earlierEpoch, OutcomeComplete, true}, {ledger.GetEpoch(), OutcomeIncomplete, true}, {ledger.GetEpoch(), OutcomeComplete, false}} {
		ledger.ApplyComparison(Comparison{Keys: record.FullRange, Epoch: step.epoch, Outcome: step.outcome})
		if actual := slices.Contains(ledger.BuildReport(record.FullRange, true).Entrants, position); actual != step.expected {
			t.Errorf("after %+v, the entrant is reported = %v", step, actual)
		}
	}
}
