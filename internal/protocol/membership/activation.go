package membership

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// A node that becomes active displaces one member from each panel that it enters. If the panel's subject or the displaced member is
// behind a partition, the two sides count different members, and can reach a lease quorum and an eviction quorum at once.
// So an activation needs either all of those affected members, or so much of the whole network that the rest can hold no lease.
const (
	// maxSurveyedCount is the largest number of active members that a node asks in place of the affected ones.
	maxSurveyedCount = 200
	// surveyDelay is how long a node waits for the last maxUnreachedCount affected members before it also asks the rest of the network.
	// Finding that a member has stalled takes ten times as long at the first contact.
	surveyDelay = 50 * time.Millisecond
)

const maxUnreachedCount = lease.MaxUnawareCount

// IsPanelReachable pings the panel and reports whether two thirds of it answer. A node must not take over keys otherwise.
// It would enter the groups on its side of a partition only, and give receipts that the other side's catch-ups cannot see.
func (s *Service) IsPanelReachable() bool { return s.newPingRound(s.GetStanding().View).reachPanel() }

// MayActivate is IsPanelReachable, and also pings the members that must confirm an activation of this node. An active node abstains
// on its panels until then, so many unconfirmed ones would prevent the eviction of the silent members that they wait for. One task calls it.
func (s *Service) MayActivate() bool {
	round := s.newPingRound(s.GetStanding().View)
	surveyed := round.view.listSurveyed()
	if round.view.ActiveCount <= quorum.PanelSize {
		return round.reachPanel() && (round.reachSurveyed(surveyed) || s.mayOmitOneMore(round.view, round.listSilent(surveyed)))
	}
	reachEnough := func(members []*identity.Member) bool {
		return round.reachAll(members) || s.mayActivateWithout(round.view, round.listSilent(members))
	}
	// Listing the affected members takes 160 ms at 40,000 members, so a retry begins with those that were silent.
	if surveyed == nil && !reachEnough(round.view.GetMembers(s.confirmation.silentAffected)) {
		return false
	}
	affected := round.view.listAffected(nil)
	if round.pingMembers(affected); !round.reachPanel() {
		return false
	}
	if surveyed != nil {
		return round.reachEither(affected, surveyed) || s.mayOmitOneMore(round.view, round.listSilent(surveyed))
	}
	isReached := reachEnough(affected)
	s.confirmation.silentAffected = nil
	for _, member := range round.listSilent(affected) {
		s.confirmation.silentAffected = append(s.confirmation.silentAffected, member.Position())
	}
	return isReached
}

// mayOmitOneMore reports whether silent, the surveyed members that have not answered, exceed maxUnreachedCount only by one that holds no lease.
func (s *Service) mayOmitOneMore(view *View, silent []*identity.Member) bool {
	return len(silent) == maxUnreachedCount+1 && len(s.listWithoutLease(view, silent)) > 0
}

// pingRound pings each member at most once.
type pingRound struct {
	view       *View
	fanout     *rpc.Fanout
	hasReplied map[*identity.Member]bool // has an entry for each member that was pinged
}

func (s *Service) newPingRound(view *View) *pingRound {
	return &pingRound{view: view, fanout: s.client.NewFanout(transport.ClassControl, controlTimeout), hasReplied: map[*identity.Member]bool{}}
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
	panel := r.view.findPanel(r.view.Self.Position(), 1)
	r.pingMembers(panel)
	return r.receiveUntil(controlTimeout, func() bool { return r.view.isPanelQuorum(len(panel)-len(r.listSilent(panel)), len(panel)) })
}

// listOtherActive returns the active members other than the local node, ascending by position.
func (v *View) listOtherActive() []*identity.Member {
	return slices.DeleteFunc(slices.Clone(v.members), func(member *identity.Member) bool {
		return member.State != identity.StateActive || member.Position() == v.Self.Position()
	})
}

// listSurveyed returns every other member that serves on panels, or nil if those are more than maxSurveyedCount.
func (v *View) listSurveyed() []*identity.Member {
	switch {
	case v.ActiveCount < quorum.GroupSize:
		return v.findPanel(v.Self.Position(), 1)
	case v.ActiveCount <= maxSurveyedCount:
		return v.listOtherActive()
	}
	return nil
}

// listAffected returns each member whose panel has the local node once that is active, and the members that have left those panels
// through its activation and laterActivations. The latter are included because concurrent newcomers each see the same member displaced.
func (v *View) listAffected(laterActivations []placement.Position) (affected []*identity.Member) {
	self, others := v.Self.Position(), v.listOtherActive()
	positions := []placement.Position{self}
	for _, member := range others {
		positions = append(positions, member.Position())
	}
	ring, nearby := placement.NewRingOf(positions), findPanelPointRange(others, self)
	wasActive := func(position placement.Position) bool {
		return position != self && !slices.Contains(laterActivations, position)
	}
	for _, subject := range v.members {
		if points := computePanelPoints(subject.Position()); !slices.ContainsFunc(points[:], nearby.Contains) {
			continue
		}
		if panel := selectPanel(ring, subject.Position(), 1, nil); slices.Contains(panel, self) {
			displaced := slices.DeleteFunc(selectPanel(ring, subject.Position(), 1, wasActive), func(position placement.Position) bool { return slices.Contains(panel, position) })
			affected = appendDistinct(appendDistinct(affected, subject), v.GetMembers(displaced)...)
		}
	}
	return affected
}

// findPanelPointRange returns a superset of the panel points that can select position among others, which are ascending.
// A point skips at most its subject and the selections of the earlier points.
func findPanelPointRange(others []*identity.Member, position placement.Position) record.RangeSet {
	const neighborCount = quorum.PanelSize + 1
	if len(others) <= 2*neighborCount {
		return record.RangeSet{record.FullRange}
	}
	successor, _ := searchMembers(others, position)
	first := record.Key(others[(successor+len(others)-neighborCount)%len(others)].Position())
	last := record.Key(others[(successor+neighborCount-1)%len(others)].Position())
	if first.Compare(last) < 0 {
		return record.RangeSet{{First: first, Last: last}}
	}
	return record.RangeSet{{Last: last}, {First: first, Last: record.FullRange.Last}}
}
