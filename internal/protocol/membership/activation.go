package membership

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/rules/revocation"
)

// A node that becomes active displaces one member from each panel that it enters. If the panel's subject or the displaced member is
// behind a partition, the two sides count different members, and can reach a lease quorum and an eviction quorum at once.
// So an activation needs either all of those affected members, or so much of the whole network that the rest can hold no lease.
const (
	// surveyDelay is how long a node waits for the last maxUnreachedCount affected members before it also asks the rest of the network.
	// Finding that a member has stalled takes ten times as long at the first contact.
	surveyDelay = 50 * time.Millisecond
	// maxActivationRetryDelay is how long an activation may outlast the silence that it waits for.
	maxActivationRetryDelay = time.Second
)

const maxUnreachedCount = lease.MaxUnawareCount

// activator checks that enough members are reachable for a take-over or an activation.
type activator struct {
	*nodeContext
	publisher *localStatePublisher
	own       *ownRecordWriter
	grants    *leaseGrantor

	// attempt belongs to the task that calls MayActivate, which takes no lock for it.
	attempt activationAttempt
	// failedRound is the latest round of MayActivate, if that has failed. It is immutable.
	failedRound atomic.Pointer[pingRound]
}

// activationAttempt is what the calls of MayActivate for one incarnation have learned.
type activationAttempt struct {
	incarnation uint64
	// answeredAt has the time of the last round in which each member has answered.
	answeredAt map[placement.Position]sched.Instant
	// silentAffected did not answer in the last round that listed the affected members.
	silentAffected []placement.Position
	// The panel of unevictable has had too few signers, and is not asked again before pollAt.
	unevictable placement.Position
	pollAt      sched.Instant
	// The join calls MayActivate at each change of the local state. A failed round is not repeated before retryAt.
	retryAt sched.Instant
	backoff sched.Backoff
}

// IsPanelReachable pings the panel and reports whether two thirds of it answer. A node must not take over keys otherwise.
// It would enter the groups on its side of a partition only, and give receipts that the other side's catch-ups cannot see.
func (a *activator) IsPanelReachable() bool {
	return a.newPingRound(a.publisher.GetLocalState().View).reachPanel()
}

// MayActivate is IsPanelReachable, and also pings the members that must confirm an activation of this node. An active node abstains
// on its panels until then, so many unconfirmed ones would prevent the eviction of the silent members that they wait for. One task calls it.
func (a *activator) MayActivate() bool {
	round, attempt := a.newPingRound(a.publisher.GetLocalState().View), &a.attempt
	if incarnation := round.view.Self.Incarnation; attempt.answeredAt == nil || attempt.incarnation != incarnation {
		*attempt = activationAttempt{
			incarnation: incarnation, answeredAt: map[placement.Position]sched.Instant{},
			backoff: sched.Backoff{First: firstRetryInterval, Max: min(maxActivationRetryDelay, getHeartbeatInterval(a.network)/4)},
		}
	}
	startedAt := a.runtime.Now()
	if startedAt < attempt.retryAt {
		return false
	}
	if a.runActivationRound(round) {
		a.attempt = activationAttempt{}
		a.failedRound.Store(nil)
		return true
	}
	for member, hasReplied := range round.hasReplied {
		if hasReplied {
			attempt.answeredAt[member.Position()] = startedAt
		}
	}
	a.failedRound.Store(round)
	attempt.retryAt = a.runtime.Now().Add(attempt.backoff.NextDelay())
	return false
}

func (a *activator) runActivationRound(round *pingRound) bool {
	surveyed := round.view.ListSurveyed()
	if round.view.ActiveCount <= quorum.PanelSize {
		return round.reachPanel() && (round.reachSurveyed(surveyed) || a.mayOmitOneMore(round.view, round.listSilent(surveyed)))
	}
	reachEnough := func(members []*identity.Member) bool {
		return round.reachAll(members) || a.mayActivateWithout(round.view, round.listSilent(members))
	}
	// Listing the affected members takes 160 ms at 40,000 members, so a retry begins with those that were silent.
	if surveyed == nil && !reachEnough(round.view.GetMembers(a.attempt.silentAffected)) {
		return false
	}
	affected := round.view.ListAffected(nil)
	if round.pingMembers(affected); !round.reachPanel() {
		return false
	}
	if surveyed != nil {
		return round.reachEither(affected, surveyed) || a.mayOmitOneMore(round.view, round.listSilent(surveyed)) ||
			len(a.listUnanswered(round.listSilent(affected))) == 0 && reachEnough(affected)
	}
	isReached := reachEnough(affected)
	a.attempt.silentAffected = nil
	for _, member := range round.listSilent(affected) {
		a.attempt.silentAffected = append(a.attempt.silentAffected, member.Position())
	}
	return isReached
}

// mayOmitOneMore reports whether silent, the surveyed members that have not answered, exceed maxUnreachedCount only by one that holds no lease.
func (a *activator) mayOmitOneMore(view *View, silent []*identity.Member) bool {
	return len(silent) == maxUnreachedCount+1 && len(a.grants.listWithoutLease(view, silent)) > 0
}

// pingRound pings each member at most once.
type pingRound struct {
	view       *View
	fanout     *rpc.Fanout
	hasReplied map[*identity.Member]bool // has an entry for each member that was pinged
}

func (a *activator) newPingRound(view *View) *pingRound {
	return &pingRound{view: view, fanout: a.client.NewFanout(transport.ClassControl, controlTimeout), hasReplied: map[*identity.Member]bool{}}
}

func (r *pingRound) pingMembers(members []*identity.Member) {
	for _, member := range members {
		if _, isPinged := r.hasReplied[member]; !isPinged {
			r.hasReplied[member] = false
			r.fanout.Send(member, wire.MethodPing.NewRequest())
		}
	}
}

func (r *pingRound) listSilent(members []*identity.Member) []*identity.Member {
	return slices.DeleteFunc(slices.Clone(members), func(member *identity.Member) bool { return r.hasReplied[member] })
}

// receiveUntil returns true as soon as isReached does, and false after timeout without a reply or once the pending members have stalled.
func (r *pingRound) receiveUntil(timeout time.Duration, isReached func() bool) bool {
	for !isReached() {
		reply, ok := r.fanout.ReceiveUnlessStalled(timeout)
		if !ok {
			return false
		}
		r.hasReplied[reply.Peer] = reply.GetStatus() == wire.StatusOK
	}
	return true
}

func (r *pingRound) reachAll(members []*identity.Member) bool {
	r.pingMembers(members)
	return r.receiveUntil(controlTimeout, func() bool { return len(r.listSilent(members)) == 0 })
}

// reachEither reports whether all of affected answer, which have been pinged, or all but maxUnreachedCount of surveyed.
func (r *pingRound) reachEither(affected, surveyed []*identity.Member) bool {
	isAffectedReached := func() bool { return len(r.listSilent(affected)) == 0 }
	r.receiveUntil(controlTimeout, func() bool { return len(r.listSilent(affected)) <= maxUnreachedCount })
	if r.receiveUntil(r.fanout.LimitOptionalWait(surveyDelay), isAffectedReached) {
		return true
	}
	r.pingMembers(surveyed)
	return r.receiveUntil(controlTimeout, func() bool { return isAffectedReached() || len(r.listSilent(surveyed)) <= maxUnreachedCount })
}

// reachSurveyed reports whether all but maxUnreachedCount of surveyed answer.
func (r *pingRound) reachSurveyed(surveyed []*identity.Member) bool {
	r.pingMembers(surveyed)
	return r.receiveUntil(controlTimeout, func() bool { return len(r.listSilent(surveyed)) <= maxUnreachedCount })
}

func (r *pingRound) reachPanel() bool {
	panel := r.view.ListPanel(r.view.Self.Position())
	r.pingMembers(panel)
	return r.receiveUntil(controlTimeout, func() bool { return r.view.IsPanelQuorum(len(panel)-len(r.listSilent(panel)), len(panel)) })
}

// Activate follows MayActivate, and is ApplyEvent for lifecycle.EventActivate.
// MayActivate counts no revoked member, so the new record states whether those may have a quorum that is unaware of the node.
func (a *activator) Activate(expected *identity.Member) error {
	isHidden := a.newPingRound(a.publisher.GetLocalState().View).hasUnawareQuorum()
	return a.own.changeSelf(expected, lifecycle.EventActivate, nil, func(next *identity.Member) { next.SetHiddenFromRevoked(isHidden) })
}

// hasUnawareQuorum pings the members that have shared a group in the node's range with pending revocations, and applies
// revocation.OldGroup.HasUnawareQuorum.
func (r *pingRound) hasUnawareQuorum() bool {
	groups := r.view.Revocations.ListOldGroups(r.view.Self)
	for _, group := range groups {
		r.pingMembers(group.Active)
	}
	return slices.ContainsFunc(groups, func(group revocation.OldGroup) bool {
		return !r.receiveUntil(controlTimeout, func() bool { return !group.HasUnawareQuorum(len(r.listSilent(group.Active))) })
	})
}
