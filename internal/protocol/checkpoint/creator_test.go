package checkpoint

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// fakeNode is a complete member with one record. duringScan, unless nil, changes its ledger while the index is read.
type fakeNode struct {
	localState        membership.LocalState
	entry             record.Entry
	hasUnfetchableKey bool
	duringScan        func(*voting.Ledger)
}

func (n *fakeNode) GetLocalState() *membership.LocalState { return new(n.localState) }
func (n *fakeNode) HasEstablishedTable() bool             { return true }
func (n *fakeNode) HasUnreadableData() bool               { return false }
func (n *fakeNode) GetCoverageSignal() sched.Signal       { return nil }
func (n *fakeNode) HasUnfetchableKey(record.Range) bool   { return n.hasUnfetchableKey }
func (n *fakeNode) CompareCompleteCells(record.RangeSet)  {}

func (n *fakeNode) AppendEntries(entries []record.Entry, _ record.Range, _ int) []record.Entry {
	if n.duringScan != nil {
		n.duringScan(&n.localState.Ledger)
	}
	return append(entries, n.entry)
}

func TestCheckpointNeedsAWholeKeyList(t *testing.T) {
	wholeRange := record.RangeSet{record.FullRange}
	for name, testCase := range map[string]struct {
		prepare  func(*fakeNode)
		expected bool
	}{
		"complete":        {func(*fakeNode) {}, true},
		"no lease":        {func(n *fakeNode) { n.localState.LeaseExpiry = 0 }, false},
		"unfetchable key": {func(n *fakeNode) { n.hasUnfetchableKey = true }, false},
		"damaged record":  {func(n *fakeNode) { n.entry.Damaged = true }, false},
		"loss during the scan": {func(n *fakeNode) {
			n.duringScan = func(ledger *voting.Ledger) { ledger.LoseRecords(wholeRange) }
		}, false},
		"exit during the scan": {func(n *fakeNode) {
			n.duringScan = func(ledger *voting.Ledger) { ledger.SetResponsibility(nil, nil, 0) }
		}, false},
	} {
		runtime, ledger := sched.System{}, voting.NewLedger()
		ledger.SetResponsibility(wholeRange, nil, 0)
		ledger.ApplyComparison(voting.Comparison{Keys: record.FullRange, Epoch: ledger.GetEpoch(), Outcome: voting.OutcomeComplete})
		expiry := runtime.Now().Add(time.Hour)
		node := &fakeNode{localState: membership.LocalState{Ledger: ledger, LeaseExpiry: expiry, SupportExpiry: expiry}}
		testCase.prepare(node)
		c := creator{Service: &Service{Config: Config{Runtime: runtime, Membership: node, Store: node}}, replicator: node}
		if _, actual := c.listKeys(node.GetLocalState(), record.FullRange); actual != testCase.expected {
			t.Errorf("%s: isWhole = %t, expected %t", name, actual, testCase.expected)
		}
	}
}
