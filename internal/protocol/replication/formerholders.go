package replication

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// incompleteStatuses are the replies to a read from a member that can have unresolved former holders.
var incompleteStatuses = []wire.Status{wire.StatusNotHeld, wire.StatusListed}

// listFormerHolders returns the present former holders of the key, other than asked, according to the members of the group that could not vote.
// While those are full, the holders keep their copies, however far from the key the growth of the network puts them.
func (r *readAttempt) listFormerHolders(asked []*identity.Member) (holders []*identity.Member) {
	s, results, pendingCount := r.service, sched.NewQueue[summaryResult](r.service.Runtime), 0
	query := wire.SummaryQuery{Range: record.Span(r.key), Group: r.group.ComputeID()}
	for index, position := range r.group {
		if slices.Contains(incompleteStatuses, r.statuses[index]) {
			s.summaries.requestImmediately(r.view.GetMember(position), query, results.Push)
			pendingCount++
		}
	}
	deadline := min(r.deadline, s.Runtime.Now().Add(stragglerDelay+dialRoundTripCount*s.Client.GetBaseRoundTrip()))
	for range pendingCount {
		result, ok := results.Pop(deadline.Sub(s.Runtime.Now()))
		if !ok {
			break
		} else if result.answer == nil {
			continue
		}
		for _, named := range result.answer.Report.FormerHolders {
			if member := r.view.GetMember(named.Tenure.Position); member != nil && !slices.Contains(asked, member) && !slices.Contains(holders, member) {
				holders = append(holders, member)
			}
		}
	}
	return holders
}
