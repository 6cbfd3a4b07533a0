package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/flow"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/writequorum"
)

const (
	// RequestTimeout bounds a read or write whose peers are slow but respond.
	RequestTimeout = api.RequestTimeout
	// retryTimeout bounds the retries of a read or write that too few members answer.
	retryTimeout        = 5 * time.Second
	firstAttemptTimeout = 4 * time.Second
	firstRetryDelay     = 5 * time.Millisecond
	maxRetryDelay       = 500 * time.Millisecond
	// After retryTimeout, the retries of a write are 1/lateRetryDivisor of the time since then apart, because each sends the record again.
	lateRetryDivisor = 3
	// A ping overtakes the queues in which a request and its reply wait, so those may take queueingFactor times as long.
	queueingFactor = 8
)

// attempt is the outcome of one round of requests to a group that did not reach a quorum.
type attempt struct {
	group    placement.Group
	statuses [quorum.GroupSize]wire.Status // parallel to group; zero without a reply
	deadline sched.Instant
	// receipts is zero for a read.
	receipts writequorum.ReceiptTally
	// resendDeadline, unless zero, permits sending the whole record to members that could not assemble it, and replaces deadline until they have replied.
	resendDeadline sched.Instant
	// queuedDeadline, unless zero, is the latest that deadline may become while a quorum is storing the record, or the uplink is saturated.
	// isQueued reports that it was at the last timeout. That does not apply if isScattered, because the parts have left the uplink.
	queuedDeadline        sched.Instant
	isQueued, isScattered bool
	// ticket is the admission of the attempt's requests.
	ticket *flow.Ticket
	// slowMembers have sent an interim reply to a write: they have their copy, and wait for their disks.
	slowMembers []placement.Position
	// tableSync, if not nil, is notified once this node has exchanged tables with a member that has another view.
	tableSync sched.Signal
}

func (s *peerClient) recordReply(current *attempt, reply rpc.Reply) {
	if index := slices.Index(current.group, reply.Peer.Position()); index >= 0 {
		current.statuses[index] = reply.GetStatus()
		if tableSync := s.Membership.SyncTableOnMismatch(reply); tableSync != nil {
			current.tableSync = tableSync
		}
	}
}

func (a *attempt) countStatus(status wire.Status) (count int) {
	for _, other := range a.statuses {
		if other == status {
			count++
		}
	}
	return count
}

// newQuorumError adds to err the members whose status is not expected. storing has those that have reported their copy of a write.
func (a *attempt) newQuorumError(err error, expected wire.Status, storing ...placement.Position) error {
	var members []api.BlockingMember
	var parts []string
	for index, position := range a.group {
		status := cmp.Or(a.statuses[index], wire.StatusNoReply)
		reason := status.String()
		if slices.Contains(storing, position) {
			reason = "still storing the record"
		} else if status == expected {
			continue
		}
		members = append(members, api.BlockingMember{Position: position, Reason: reason})
		parts = append(parts, fmt.Sprintf("%.8s: %s", position, reason))
	}
	return &api.QuorumError{Err: fmt.Errorf("%w (%s)", err, strings.Join(parts, "; ")), Members: members}
}

// pollGroup returns an attempt in which the members of group, which is one of view, have wire.StatusOK unless they are stalled.
func (s *peerClient) pollGroup(view *membership.View, group placement.Group) *attempt {
	polled := &attempt{group: group}
	for index, member := range view.GetMembers(group) {
		if !s.Client.GetHealth(member).IsStalled {
			polled.statuses[index] = wire.StatusOK
		}
	}
	return polled
}

// isChangingView reports whether enough members for a quorum have answered, but some of them with another view.
func (a *attempt) isChangingView() bool {
	mismatchCount := a.countStatus(wire.StatusViewMismatch)
	return mismatchCount > 0 && mismatchCount+a.countStatus(wire.StatusOK)+a.countStatus(wire.StatusAbsent) >= quorum.GroupSize-quorum.MaxMissing
}

// isAwaitingCatchUp reports whether a write would have had a quorum of receipts, had its members finished catching up.
// More than quorum.MaxMissing such members show an overload or a partition instead.
func (a *attempt) isAwaitingCatchUp() bool {
	catchingUpCount := a.countStatus(wire.StatusNotVoting)
	return catchingUpCount > 0 && catchingUpCount <= quorum.MaxMissing && a.receipts.IsQuorum(catchingUpCount+a.countStatus(wire.StatusOK))
}

// countUnanswered counts the other members that answer pings, but have neither answered current nor reported a wait for their disks.
func (s *peerClient) countUnanswered(view *membership.View, current *attempt) (count int) {
	for index, position := range current.group {
		isUnanswered := current.statuses[index] == 0 && !slices.Contains(current.slowMembers, position)
		if isUnanswered && position != view.Self.Position() && !s.Client.GetHealth(view.GetMember(position)).IsStalled {
			count++
		}
	}
	return count
}

// getQueueingAllowance returns how much longer than usual a reply may take before it counts as lost. It is zero unless the links are overloaded,
// where each hedge or retry would add to the queues that delay the first request.
func (s *peerClient) getQueueingAllowance() time.Duration {
	return min(queueingFactor*max(s.Client.GetCongestion()-flow.ToleratedCongestion, 0), RequestTimeout/2)
}

// classifyFailure returns the error for a request that too few members have answered. On overloaded links that shows no outage.
func (s *peerClient) classifyFailure() error {
	if s.getQueueingAllowance() > 0 {
		return api.ErrBusy
	}
	return api.ErrUnavailable
}

// retrySchedule times the attempts of one read or write.
type retrySchedule struct {
	runtime sched.Runtime
	// startedAt is the start of the first attempt, and deadline the end of the last.
	startedAt, deadline sched.Instant
	backoff             sched.Backoff
	// getAllowance is peerClient.getQueueingAllowance.
	getAllowance func() time.Duration
}

func (s *peerClient) newRetrySchedule(deadline sched.Instant) retrySchedule {
	return retrySchedule{
		runtime: s.Runtime, startedAt: s.Runtime.Now(), deadline: deadline, getAllowance: s.getQueueingAllowance,
		backoff: sched.Backoff{First: firstRetryDelay, Max: maxRetryDelay},
	}
}

// getAttemptDeadline ends an attempt early enough for a retry, because its requests may have been lost on connections
// that work again. Each attempt gets longer.
func (r *retrySchedule) getAttemptDeadline() sched.Instant {
	now := r.runtime.Now()
	return min(now.Add(firstAttemptTimeout+now.Sub(r.startedAt)), r.deadline)
}

// waitToRetry returns false if the request must give up after its failed attempt.
func (r *retrySchedule) waitToRetry(failed *attempt) bool {
	now, delay, deadline := r.runtime.Now(), r.backoff.NextDelay(), r.deadline
	if now < failed.deadline && !failed.isChangingView() {
		// Members that are overloaded too need their CPU time to vote again.
		delay += min(r.getAllowance(), retryTimeout/2)
		if retryDeadline := r.startedAt.Add(retryTimeout); failed.isAwaitingCatchUp() {
			delay = max(delay, now.Sub(retryDeadline)/lateRetryDivisor)
		} else {
			deadline = min(deadline, retryDeadline)
		}
	}
	if now.Add(delay) > deadline {
		return false
	}
	if failed.tableSync != nil && delay == firstRetryDelay {
		failed.tableSync.Wait(maxRetryDelay)
	} else {
		sched.Sleep(r.runtime, delay)
	}
	return true
}
