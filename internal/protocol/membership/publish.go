package membership

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/revocation"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// Building a view takes time in proportion to the table, and so does the rate of changes. Therefore only changes near the
// local node are published at once. To the rest of the node, a deferred change looks like gossip that arrived later.
const (
	// neighborhoodSize is in active members on each side, on each ring. It covers the groups of the node's range and the members nearby those.
	neighborhoodSize = 3 * quorum.GroupSize
	// The delay is viewDelayPerMember for each member, and grows with their square above quadraticDelayCount: 8 s at 40,000.
	// By calculation, 0.04% of the requests then find that their group has changed, and are repeated.
	viewDelayPerMember  = 50 * time.Microsecond
	quadraticDelayCount = 10_000
)

// tableVersion counts the changes of the table that were stored without a new view.
type tableVersion uint64

// viewChange is the step from one view to the next.
type viewChange struct {
	// These fields are a snapshot of the Service. previous is nil before the first view.
	version                               tableVersion
	previous                              *View
	self                                  *identity.Member
	present, evicted, revoked, departures []*identity.Member
	unanswered                            []placement.Position
	retirement                            *retirementState

	// compute sets these fields.
	next             *View
	exits, entries   []voting.FormerHolder
	nearbyDepartures []nearbyDeparture
}

// beginViewChange requires mutex.
func (s *Service) beginViewChange() *viewChange {
	change := &viewChange{version: s.tableVersion, self: s.getSelf(), present: make([]*identity.Member, 0, len(s.table.members)), departures: s.departures}
	for _, member := range s.table.members {
		switch member.GetState() {
		case identity.StateActive:
			change.present = append(change.present, member)
		case identity.StateRevoked:
			if member.IsPendingRevocation() {
				change.revoked, change.evicted = append(change.revoked, member), append(change.evicted, member)
			}
		case identity.StateDeparted:
			if member.State != identity.StateDeparted { // It has not finished a leave.
				change.evicted = append(change.evicted, member)
			}
		default:
			change.present = append(change.present, member)
			if incarnation := member.GetRelativeIncarnation(); incarnation > 1 || incarnation == 1 && s.isFounder[member.Position()] {
				change.evicted = append(change.evicted, member) // It is returning.
			}
		}
	}
	change.unanswered, change.retirement = s.recovery.listFirstUnanswered(), s.table.retirement
	if standing := s.GetStanding(); standing != nil {
		change.previous = standing.View
	}
	return change
}

// buildView returns the view of the snapshot. base is as in newView.
func (c *viewChange) buildView(base *placement.Ring) *View {
	view := newView(c.self, c.present, base)
	if c.previous != nil {
		view.evictionIndex = c.previous.evictionIndex
	}
	view.evictionIndex = view.evictionIndex.derive(c.evicted, base.GetRingCount())
	view.evicted = c.evicted
	view.Unanswered, view.retirement = c.unanswered, c.retirement
	var revocations revocation.Index
	if c.previous != nil {
		revocations = c.previous.Revocations
	}
	view.Revocations = revocations.Derive(c.revoked, c.present, view.presentRing)
	return view
}

// compute does nearly all the work of a change, and needs no lock.
func (c *viewChange) compute() {
	c.next = c.buildView(c.previous.presentRing)
	c.next.inheritPanels(c.previous)
	c.exits, c.nearbyDepartures = listGroupExits(c.previous, c.next), c.listNearbyDepartures()
	c.entries = compareGroups(c.next, c.previous, c.next.listTrackedKeys()).holders // The ledger has no entrant elsewhere.
}

// publishView publishes the table. The caller holds mutex.
func (s *Service) publishView() { s.publishViewWith(nil) }

// publishViewWith is publishView, and withholds the votes in stale from the same instant.
func (s *Service) publishViewWith(stale record.RangeSet) {
	change := s.beginViewChange()
	change.compute()
	s.applyViewChange(change, stale)
}

// applyViewChange publishes change.next in place of change.previous. The caller holds mutex.
func (s *Service) applyViewChange(change *viewChange, stale record.RangeSet) {
	view := change.next
	hasUnseenDeparture := s.unseenVersion > s.viewVersion || view.GetSnapshot().Marker != s.GetStanding().GetSnapshot().Marker
	s.viewVersion, s.departures = change.version, s.departures[len(change.departures):]
	s.updateStanding(func(standing *Standing) {
		s.markUnconfirmed(standing, view)
		s.applyViewToLedger(standing, change)
		standing.Ledger.InterruptKeys(stale)
		if hasUnseenDeparture {
			standing.Ledger.NoteUnseenDepartures()
		}
		standing.View, standing.Unconfirmed = view, standing.Unconfirmed.Intersect(view.Responsibility)
		if !view.Self.IsPresent() {
			standing.LeaseExpiry = 0
		}
	})
	if hasUnseenDeparture || len(change.nearbyDepartures) > 0 {
		s.coverageSignal.Notify()
	}
}

// flushView publishes the deferred changes, if any. The caller holds mutex.
func (s *Service) flushView() {
	if s.viewVersion < s.tableVersion {
		s.publishView()
	}
}

// refreshView publishes and returns a view with every change of the table before the call.
func (s *Service) refreshView() *View {
	s.mutex.RLock()
	version := s.tableVersion
	s.mutex.RUnlock()
	s.publishVersion(version)
	return s.GetStanding().View
}

// publishVersion returns once the view has the changes up to version. Concurrent calls share a view, and compute it without mutex:
// heartbeats need that, and must not wait for one view per record of a burst. See journal/decisions/congestion.md.
func (s *Service) publishVersion(version tableVersion) {
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.viewVersion < version {
		change := s.beginViewChange()
		s.mutex.Unlock()
		change.compute()
		if s.mutex.Lock(); s.GetStanding().View == change.previous {
			s.applyViewChange(change, nil)
		}
	}
}

func (s *Service) getViewDelay() time.Duration {
	count := time.Duration(len(s.GetStanding().members))
	return count * viewDelayPerMember * max(count, quadraticDelayCount) / quadraticDelayCount
}

func (s *Service) runViewUpdates() {
	for {
		s.viewSignal.Wait(sched.Forever)
		sched.Sleep(s.runtime, s.getViewDelay())
		s.refreshView()
	}
}

// isInNeighborhood reports whether, on some ring, fewer than neighborhoodSize active members lie between the local node and member.
func (v *View) isInNeighborhood(member *identity.Member) bool {
	return v.ActiveCount <= 2*neighborhoodSize || member.Position() == v.Self.Position() ||
		v.getNeighborhood().Contains(member.Certificate.GetRingPositions())
}
