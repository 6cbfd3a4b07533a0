package comparison

import (
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// catalogRecords must succeed before finished is applied. The saved ledger outlasts a crash, and vouches for the records that the node has there now.
// Without their catalog entries, the next start could take their loss for a torn write.
func (s *Service) catalogRecords(finished voting.Comparison) error {
	ledger := s.Membership.GetLocalState().Ledger // It is a copy.
	if finished.Outcome != voting.OutcomeComplete || !ledger.ApplyComparison(finished) {
		return nil
	}
	return s.Store.FlushCatalogFor(finished.Keys)
}
