package repair

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

func TestHeldKeysAreComparedApartFromGainedOnes(t *testing.T) {
	ring, held := placement.NewRingOf(placement.SpreadPositions(quorum.GroupSize)), record.Range{Last: record.Key{1}}
	due := record.RangeSet{{Last: record.Key{2}}}
	gained, _ := due[0].After(held.Last)
	for name, outcome := range map[string]voting.Outcome{"incomplete": voting.OutcomeIncomplete, "complete before a lapse": voting.OutcomeComplete} {
		ledger := voting.NewLedger()
		ledger.SetResponsibility(due, nil, 0)
		ledger.ApplyComparison(voting.Comparison{Keys: held, Epoch: ledger.GetEpoch(), Outcome: outcome})
		if outcome == voting.OutcomeComplete {
			ledger.RestartCatchUp()
		}
		var actual []record.Range
		for _, cell := range splitDueKeys(ring, &ledger, due) {
			actual = append(actual, cell.Range)
		}
		if expected := []record.Range{held, gained}; !slices.Equal(actual, expected) {
			t.Errorf("%s: the compared ranges are %v, expected %v", name, actual, expected)
		}
	}
}
