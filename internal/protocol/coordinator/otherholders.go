package coordinator

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
	"github.com/fenwick-commons/fenwick/internal/protocol/surplusindex"
)

// incompleteStatuses are the replies to a read from a member that can have unresolved former holders.
var incompleteStatuses = []wire.Status{wire.StatusNotHeld, wire.StatusListed}

// listFormerHolders returns the present former holders of the key, other than asked, according to the members of the group that could not vote.
// While those are full, the holders keep their copies, however far from the key the growth of the network puts them.
func (r *readAttempt) listFormerHolders(asked []*identity.Member) (holders []*identity.Member) {
	s, results, pendingCount := r.service, sched.NewQueue[summary.Result](r.service.Runtime), 0
	query := wire.SummaryQuery{Range: record.Span(r.key), Group: r.group.ComputeID()}
	for index, position := range r.group {
		if slices.Contains(incompleteStatuses, r.statuses[index]) {
			s.Summaries.RequestImmediately(r.view.GetMember(position), query, results.Push)
			pendingCount++
		}
	}
	deadline := min(r.deadline, s.Runtime.Now().Add(summary.StragglerDelay+DialRoundTripCount*s.Client.GetBaseRoundTrip()))
	for range pendingCount {
		result, ok := results.Pop(deadline.Sub(s.Runtime.Now()))
		if !ok {
			break
		} else if result.Answer == nil {
			continue
		}
		for _, named := range result.Answer.Report.FormerHolders {
			if member := r.view.GetMember(named.Tenure.Position); member != nil && !slices.Contains(asked, member) && !slices.Contains(holders, member) {
				holders = append(holders, member)
			}
		}
	}
	return holders
}

// addDistantHolders keeps the present members that reply names. One that the view lacks cannot be asked, and so rules out "not found".
func (r *readAttempt) addDistantHolders(reply rpc.Reply) {
	const positionSize = len(placement.Position{})
	if len(reply.Body)%positionSize != 0 || len(reply.Body) > surplusindex.MaxNamedCount*positionSize {
		return
	}
	for position := range slices.Chunk(reply.Body, positionSize) {
		if member := r.view.GetMember(placement.Position(position)); member == nil {
			r.isListed = true
		} else if !slices.Contains(r.distantHolders, member) {
			r.distantHolders = append(r.distantHolders, member)
		}
	}
}

// askDistantHolders is the last step of a read. "Not found" needs a miss from each of them, because the group may lack their keys.
func (r *readAttempt) askDistantHolders() bool {
	if len(r.distantHolders) == 0 {
		return false
	}
	r.fanout = r.service.Client.NewFanout(transport.ClassRead, RequestTimeout)
	for _, member := range r.distantHolders {
		r.send(member)
	}
	for missingCount := len(r.distantHolders); missingCount > 0; missingCount-- {
		reply, ok := r.fanout.ReceiveUnlessStalled(min(stragglerTimeout, r.deadline.Sub(r.service.Runtime.Now())))
		if !ok {
			r.isListed = true
			return false
		} else if r.accept(reply) {
			return true
		}
		// A member compares the groups only after it has failed to find the record.
		r.isListed = r.isListed || !replica.IsMiss(reply.GetStatus()) && reply.GetStatus() != wire.StatusViewMismatch
	}
	return false
}
