package membership

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
)

// Building a view takes time in proportion to the table, and so does the rate of changes. Therefore only changes near the
// local node are published at once. To the rest of the node, a deferred change looks like gossip that arrived later.
const (
	// neighborhoodSize is in active members on each side, on each ring. It covers the groups of the node's range and the members nearby those.
	neighborhoodSize = 3 * quorum.GroupSize
	// viewDelayPerMember gives 2 s at 40,000 members.
	viewDelayPerMember = 50 * time.Microsecond
)

// buildView requires mutex.
func (s *Service) buildView() *View {
	present := make([]*identity.Member, 0, len(s.table.members))
	var evicted []*identity.Member
	for _, member := range s.table.members {
		if member.IsPresent() {
			present = append(present, member)
		}
		isReturning := member.IsPresent() && member.State != identity.StateActive && member.Incarnation > 1
		if isReturning || member.GetState() == identity.StateDeparted && !s.table.entries[member.Position()].hasLeft {
			evicted = append(evicted, member)
		}
	}
	var view *View
	if self, standing := s.table.entries[s.position].member, s.GetStanding(); standing == nil {
		view = newView(self, present, placement.NewRings(s.network.GetRingCount(), nil))
	} else {
		view = newView(self, present, standing.presentRing)
		view.inheritPanels(standing.View)
	}
	view.evicted = evicted
	return view
}

// publishView publishes the table. The caller holds mutex.
func (s *Service) publishView() { s.publishViewWith(nil) }

// publishViewWith is publishView, and withholds the votes in stale from the same instant.
func (s *Service) publishViewWith(stale record.RangeSet) {
	view := s.buildView()
	s.isViewStale = false
	s.updateStanding(func(standing *Standing) {
		s.markUnconfirmed(standing, view)
		s.applyViewToLedger(standing, view)
		standing.Ledger.InterruptKeys(stale)
		standing.View, standing.Unconfirmed = view, standing.Unconfirmed.Intersect(view.Responsibility)
		if !view.Self.IsPresent() {
			standing.LeaseExpiry = 0
		}
	})
}

// flushView publishes the deferred changes, if any. The caller holds mutex.
func (s *Service) flushView() {
	if s.isViewStale {
		s.publishView()
	}
}

// refreshView publishes and returns the view with every change of the table.
func (s *Service) refreshView() *View {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.flushView()
	return s.GetStanding().View
}

// deferView has the table published within the view delay. The caller holds mutex.
func (s *Service) deferView() {
	s.isViewStale = true
	s.viewSignal.Notify()
}

func (s *Service) getViewDelay() time.Duration {
	return time.Duration(len(s.GetStanding().members)) * viewDelayPerMember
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
	self := v.Self.Position()
	return v.ActiveCount <= 2*neighborhoodSize || member.Position() == self ||
		slices.Contains(v.getActiveRing().ListNeighbors(member.Certificate.GetRingPositions(), neighborhoodSize), self)
}
