package replication

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

func TestKeptAnswerDatesTheComparisonBack(t *testing.T) {
	keys, ledger := record.RangeSet{record.FullRange}, voting.NewLedger()
	ledger.SetResponsibility(keys, nil, 0)
	beforeLoss := sourceAnswer{member: &identity.Member{}, epoch: ledger.GetEpoch()}
	ledger.LoseRecords(keys)
	afterLoss := sourceAnswer{member: &identity.Member{}, epoch: ledger.GetEpoch()}
	ledger.InterruptKeys(keys)
	c := comparison{localState: &membership.LocalState{Ledger: ledger}, epoch: ledger.GetEpoch()}
	c.adoptAnswers([]sourceAnswer{beforeLoss, afterLoss}, func(*identity.Member) bool { return true })
	if len(c.answers) != 1 || c.answers[0] != afterLoss || c.epoch != afterLoss.epoch {
		t.Errorf("answers = %v and epoch = %d, expected only %v and its epoch", c.answers, c.epoch, afterLoss)
	}
}

func TestOnlyFetchedAnswersFromOutsideTheGroupAreKept(t *testing.T) {
	newAnswer := func(position placement.Position) sourceAnswer {
		return sourceAnswer{member: &identity.Member{Certificate: identity.Certificate{Position: position}}}
	}
	inside, outside := newAnswer(placement.Position{1}), newAnswer(placement.Position{2})
	for name, testCase := range map[string]struct {
		change        func(*comparison)
		expectedCount int
	}{
		"control":     {func(*comparison) {}, 1},
		"copy":        {func(c *comparison) { c.isCopy = true }, 0},
		"full":        {func(c *comparison) { c.fetcher.isFull = true }, 0},
		"unfetched":   {func(c *comparison) { c.fetcher.unfetched = []record.Key{{}} }, 0},
		"unconfirmed": {func(c *comparison) { c.localState.Unconfirmed = record.RangeSet{record.FullRange} }, 0},
	} {
		c := comparison{
			localState: &membership.LocalState{}, fetcher: &fetcher{}, answers: []sourceAnswer{inside, outside},
			cell: placement.Cell{Range: record.FullRange, Group: placement.Group{inside.member.Position()}},
		}
		testCase.change(&c)
		if kept := c.listKeptAnswers(nil); len(kept) != testCase.expectedCount || len(kept) > 0 && kept[0] != outside {
			t.Errorf("%s: kept %v, expected %d answers from outside the group", name, kept, testCase.expectedCount)
		}
	}
}
