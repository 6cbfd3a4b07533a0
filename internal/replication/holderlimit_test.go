package replication

import (
	"fmt"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/voting"
	"github.com/fenwick-commons/fenwick/internal/wire"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// The comparisons of this member lack more than space. See journal/full-member-names-too-many-holders.md.
func TestKnownBugIncompleteMemberNamesTooManyFormerHolders(t *testing.T) {
	ledger, cell := voting.NewLedger(), record.RangeSet{record.FullRange}
	ledger.SetResponsibility(cell, nil, 0)
	for index := range wire.MaxTenureCount + 1 {
		ledger.AddFormerHolder(voting.Tenure{Position: placement.Position{byte(index >> 8), byte(index)}}, cell, 0)
		ledger.ApplyComparison(voting.Comparison{Keys: record.FullRange, Epoch: ledger.GetEpoch(), Outcome: voting.OutcomeIncomplete})
	}
	var symptom error
	if holderCount := len(ledger.BuildReport(record.FullRange, true).FormerHolders); holderCount > wire.MaxTenureCount {
		symptom = fmt.Errorf("the report names %d former holders, and peers reject more than %d", holderCount, wire.MaxTenureCount)
	}
	knownbug.Expect(t, "full-member-names-too-many-holders", symptom)
}
