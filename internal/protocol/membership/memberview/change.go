package memberview

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/rules/revocation"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// nearbyDeparture is a member near the node that was evicted or revoked, or began to leave.
// Gossip can skip records, so it may have been in groups without the node's knowledge, and in its place.
type nearbyDeparture struct {
	Member *identity.Member
	// Keys is the member's responsibility in the next view if it were active.
	Keys record.RangeSet
	// UnseenRing is nil unless the member may have taken keys over unnoticed. It then has the member, and the earlier such leavers of the change.
	UnseenRing *placement.Ring
}

// Change is the step from one view to the next.
type Change struct {
	// These fields are a snapshot of the table. Previous is nil before the first view.
	Previous *View
	Self     *identity.Member
	Table    membertable.Snapshot
	// IsFounder is the same for all snapshots with one base.
	IsFounder  func(placement.Position) bool
	Departures []*identity.Member
	Unanswered []placement.Position
	Retirement *membertable.RetirementState

	// Compute sets these fields.
	Next             *View
	Exits, Entries   []voting.FormerHolder
	NearbyDepartures []nearbyDeparture
}

// neighborhoodSize is in active members on each side, on each ring. It covers the groups of the node's range and the members nearby those.
const neighborhoodSize = 3 * quorum.GroupSize

// WithHolder returns the ring in which member is active.
func (v *View) WithHolder(member *identity.Member) *placement.Ring {
	return v.Ring.WithHolder(member.Position(), member.Certificate.RingPrefixes)
}

func (c *Change) listNearbyDepartures() (nearby []nearbyDeparture) {
	if len(c.Departures) == 0 || !c.Self.IsPresent() {
		return nil
	}
	withLeavers, neighborhood := c.Next.Ring, c.Next.PresentRing.FindNeighborhood(c.Self.Certificate.GetRingPositions(), neighborhoodSize)
	for _, member := range c.Departures {
		if !neighborhood.Contains(member.Certificate.GetRingPositions()) {
			continue
		}
		departure := nearbyDeparture{Member: member, Keys: c.Next.WithHolder(member).FindResponsibility(member.Position())}
		// Unlike an eviction, a leave or a revocation can follow an unseen take-over before the node's lease lapses.
		if known := c.Previous.GetMember(member.Position()); len(member.Evictions) == 0 && (known == nil || known.State != identity.StateActive && known.State != member.State) {
			if departure.UnseenRing = withLeavers.WithHolder(member.Position(), member.Certificate.RingPrefixes); member.IsPresent() {
				withLeavers = departure.UnseenRing
			}
		}
		nearby = append(nearby, departure)
	}
	return nearby
}

// ListTrackedKeys is Retained, except for a node that is not present, which retains every key only because it prunes nothing.
func (v *View) ListTrackedKeys() record.RangeSet {
	if !v.Self.IsPresent() {
		return nil
	}
	return v.Retained
}

// BuildView returns the view of the snapshot. It reads the whole base only if Previous has another.
func (c *Change) BuildView() *View {
	hasSameBase := c.Previous != nil && c.Table.HasSameBase(c.Previous.roster.table)
	var previous roster
	var revocations revocation.Index
	if hasSameBase {
		previous, revocations = c.Previous.roster, c.Previous.Revocations
	} else {
		previous = buildBaseRoster(c.Table, c.IsFounder)
	}
	view := deriveView(c.Self, previous.derive(c.Table, c.IsFounder), c.Previous)
	view.Unanswered, view.Retirement = c.Unanswered, c.Retirement
	view.Revocations = revocations.Derive(view.roster.pendingRevocations, c.Table, view.PresentRing, view.roster.census)
	if hasSameBase && view.ActiveCount >= quorum.GroupSize && view.roster.activeEpoch == previous.activeEpoch {
		view.panels = c.Previous.panels // Both views select their panels from the same members.
	}
	return view
}

// Compute does nearly all the work of a change, and needs no lock.
func (c *Change) Compute() {
	c.Next = c.BuildView()
	c.Exits, c.NearbyDepartures = listGroupExits(c.Previous, c.Next), c.listNearbyDepartures()
	c.Entries = compareGroups(c.Next, c.Previous, c.Next.ListTrackedKeys().Intersect(c.Next.changedRings)).holders // The ledger has no entrant elsewhere.
}

// IsInNeighborhood reports whether, on some ring, fewer than neighborhoodSize active members lie between the local node and member.
func (v *View) IsInNeighborhood(member *identity.Member) bool {
	return v.ActiveCount <= 2*neighborhoodSize || member.Position() == v.Self.Position() ||
		v.getNeighborhood().Contains(member.Certificate.GetRingPositions())
}
