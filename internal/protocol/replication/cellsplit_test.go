package replication

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

func TestHistoryOfASourceSplitsACellAfterTheCatchUp(t *testing.T) {
	answer := wire.SummaryAnswer{Report: voting.Report{PartialHistory: record.RangeSet{record.Span(record.Key{3}, record.Key{4})}}}
	c := cellSync{
		standing: &membership.Standing{Ledger: voting.NewLedger()}, cell: placement.Cell{Range: record.FullRange},
		maySplit: true, asked: make([]*identity.Member, 1), answers: []sourceAnswer{{answer: &answer}},
	}
	checkPartCount := func(moment string, expected int) {
		if parts := c.splitUndecidedCell(voting.Verdict{Outcome: voting.OutcomeIncomplete, Evicted: make([]voting.Tenure, 1)}); len(parts) != expected {
			t.Errorf("%s: splitUndecidedCell returned %d parts, expected %d", moment, len(parts), expected)
		}
	}
	ledger := &c.standing.Ledger
	ledger.SetResponsibility(record.RangeSet{record.FullRange}, nil, 0)
	checkPartCount("during the catch-up", 0)
	ledger.ApplyComparison(voting.Comparison{Keys: record.FullRange, Epoch: ledger.GetEpoch(), Outcome: voting.OutcomeIncomplete})
	checkPartCount("after the catch-up", 3)
	c.asked = make([]*identity.Member, 2)
	checkPartCount("with a silent member", 0)
}

func TestOwnHistorySplitsACellDuringTheCatchUp(t *testing.T) {
	c := cellSync{
		standing: &membership.Standing{Ledger: voting.NewLedger()}, cell: placement.Cell{Range: record.FullRange},
		maySplit: true, ownReport: voting.Report{PartialHistory: record.RangeSet{record.Span(record.Key{3}, record.Key{4})}},
	}
	c.standing.Ledger.SetResponsibility(record.RangeSet{record.FullRange}, nil, 0)
	if parts := c.splitUndecidedCell(voting.Verdict{Outcome: voting.OutcomeIncomplete, Evicted: make([]voting.Tenure, 1)}); len(parts) != 3 {
		t.Errorf("splitUndecidedCell returned %d parts, expected 3", len(parts))
	}
}

func TestCopiesOfAJoinSplitACellDuringTheCatchUp(t *testing.T) {
	c := cellSync{standing: &membership.Standing{Ledger: voting.NewLedger()}, cell: placement.Cell{Range: record.FullRange}, maySplit: true}
	ledger, copied := &c.standing.Ledger, record.Span(record.Key{3}, record.Key{4})
	ledger.ApplyComparison(voting.Comparison{Keys: copied, Epoch: ledger.GetEpoch(), Outcome: voting.OutcomeComplete})
	ledger.SetResponsibility(record.RangeSet{record.FullRange}, nil, 0)
	parts := c.splitUndecidedCell(voting.Verdict{Outcome: voting.OutcomeIncomplete, Evicted: make([]voting.Tenure, 1)})
	if len(parts) != 3 || !slices.Contains(parts, copied) {
		t.Errorf("splitUndecidedCell returned %v, expected 3 parts that include %v", parts, copied)
	}
}
