package prune

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
)

// A blocked cell sends nothing. The scheduler keeps one request open with each member that blocks any cell,
// and that member replies once it can serve one of them. See journal/decisions/wide-overload.md.

const (
	// supersedeDelay is the age from which a request is replaced by one with further cells.
	supersedeDelay = 250 * time.Millisecond
	// maxAwaitBackoff bounds the time between two requests that end early without a ready cell, as those to a stopped process do.
	maxAwaitBackoff = 2 * time.Second

	reasonNotReady = "responds again, but cannot give proofs yet"
)

// awaitedProver is a member that a cell waits for.
type awaitedProver struct {
	position placement.Position
	// minFreeBytes is the space that the member needs too.
	minFreeBytes uint32
	// request is the latest one that includes the cell, or nil.
	request *awaitRequest
	isReady bool
	// hasAnswered reports that a request has expired at the member.
	hasAnswered bool
}

// cellWait ends once requiredCount of provers are ready, or at deadline. The zero value has ended.
type cellWait struct {
	provers       []*awaitedProver
	requiredCount int
	deadline      sched.Instant
	// isTrusted is false if one of provers has been unavailable just after it had reported that it was ready.
	isTrusted bool
}

// isFulfilled reports that the cause of the wait is gone, so that the next attempt is no retry.
func (w *cellWait) isFulfilled() bool {
	readyCount := len(selectItems(w.provers, func(index int) bool { return w.provers[index].isReady }))
	return w.isTrusted && readyCount >= max(w.requiredCount, 1)
}

// listPending returns the members that are not ready, or nil if the wait has ended at now.
func (w *cellWait) listPending(now sched.Instant) []*awaitedProver {
	if now >= w.deadline {
		return nil
	}
	pending := selectItems(w.provers, func(index int) bool { return !w.provers[index].isReady })
	if len(w.provers)-len(pending) >= w.requiredCount {
		return nil
	}
	return pending
}

// updateBlockers returns a copy of blockers, which predate the wait, with what the members have answered until now.
func (w *cellWait) updateBlockers(blockers []api.BlockingMember, now sched.Instant) []api.BlockingMember {
	updated, isPending := []api.BlockingMember{}, w.listPending(now) != nil
	for _, blocker := range blockers {
		index := slices.IndexFunc(w.provers, func(awaited *awaitedProver) bool { return awaited.position == blocker.Position })
		if isPending && index >= 0 && w.provers[index].isReady {
			continue
		}
		if isPending && index >= 0 && w.provers[index].hasAnswered && blocker.Reason == wire.StatusNoReply.String() {
			blocker.Reason = reasonNotReady
		}
		updated = append(updated, blocker)
	}
	return updated
}

// awaitRequest is one request of wire.MethodAwaitProver.
type awaitRequest struct {
	position placement.Position
	header   wire.AwaitProver
	provers  []*awaitedProver // parallel to header.Cells
	sentAt   sched.Instant
	hasEnded bool
	// The next request to the member follows no earlier than backoff after sentAt.
	backoff time.Duration
}

// groupWaits returns an unsent request for each member that one of cells waits for at now.
func groupWaits(cells []*cellState, now sched.Instant) (requests []*awaitRequest) {
	for _, state := range cells {
		for _, awaited := range state.wait.listPending(now) {
			index := slices.IndexFunc(requests, func(other *awaitRequest) bool { return other.position == awaited.position })
			if index < 0 {
				index, requests = len(requests), append(requests, &awaitRequest{position: awaited.position})
			}
			if request := requests[index]; len(request.provers) < wire.MaxAwaitedCellCount {
				cell := wire.AwaitedCell{Group: state.groupID, Range: state.cell.Range, MinFreeBytes: awaited.minFreeBytes}
				request.header.Cells, request.provers = append(request.header.Cells, cell), append(request.provers, awaited)
			}
		}
	}
	return requests
}

// computeDelay returns the time from now until r must replace previous.
func (r *awaitRequest) computeDelay(previous *awaitRequest, now sched.Instant) time.Duration {
	switch {
	case previous.hasEnded:
		return previous.sentAt.Add(previous.backoff).Sub(now)
	case slices.ContainsFunc(r.provers, func(awaited *awaitedProver) bool { return awaited.request != previous }):
		return previous.sentAt.Add(max(previous.backoff, supersedeDelay)).Sub(now)
	default:
		return sched.Forever
	}
}

// awaitProvers sends the requests that are due, and returns the time until the next one is.
func (s *scheduler) awaitProvers(view *membership.View) time.Duration {
	now, timeout, known := s.service.Runtime.Now(), sched.Forever, s.awaitRequests
	retryDelay := s.service.Client.GetRetryDelay()
	s.awaitRequests = map[placement.Position]*awaitRequest{}
	for _, request := range groupWaits(s.cells, now) {
		request.backoff = firstBackoff
		if previous := known[request.position]; previous != nil {
			if delay := request.computeDelay(previous, now.Add(-retryDelay)); delay > 0 {
				s.awaitRequests[request.position], timeout = previous, min(timeout, delay)
				continue
			}
			request.backoff = min(2*previous.backoff, maxAwaitBackoff)
		}
		s.awaitRequests[request.position] = request
		s.sendAwaitRequest(view.GetMember(request.position), request)
	}
	return timeout
}

func (s *scheduler) sendAwaitRequest(member *identity.Member, request *awaitRequest) {
	service := s.service
	request.sentAt = service.Runtime.Now()
	for _, awaited := range request.provers {
		awaited.request = request
	}
	timeout := service.getAwaitTimeout()*5/4 + service.Client.GetRetryDelay()
	service.Client.Send(member, transport.ClassAudit, wire.Encode(wire.MethodAwaitProver, &request.header), timeout, func(message rpc.Reply) {
		s.events.Push(func() { s.applyAwaitReply(request, message) })
		s.signal.Notify()
	})
}

func (s *scheduler) applyAwaitReply(request *awaitRequest, message rpc.Reply) {
	request.hasEnded = true
	reply, _ := rpc.Decode[wire.AwaitProverReply](message)
	switch {
	case reply == nil || !reply.Ready.IsValidFor(len(request.provers)):
		s.service.Membership.SyncTableOnMismatch(message)
	case reply.Ready.Count() > 0:
		request.backoff = firstBackoff
		for index, awaited := range request.provers {
			awaited.isReady = awaited.isReady || reply.Ready.Get(index)
		}
	case s.awaitRequests[request.position] == request:
		s.service.auditWaitCount.Add(1)
		for _, awaited := range request.provers {
			awaited.hasAnswered = true
		}
	}
}
