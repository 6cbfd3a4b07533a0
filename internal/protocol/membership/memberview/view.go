// Package memberview derives the groups, panels and neighbors of a node from its member table. It performs no I/O.
//
// Invariants:
//   - A view is a function of the table's records, whatever the earlier views and the table's base.
//   - A view costs as much as the changed records and the node's neighborhood, except the first one of each base.
package memberview

import (
	"iter"
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/rules/revocation"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

const (
	// panelSlack is how many ranks from a panel point a signer may be, because views differ.
	panelSlack = 3
	// nearbyActiveCount is the number of active members around a key that may hold copies of it.
	nearbyActiveCount = 2 * quorum.GroupSize
)

// View is an immutable snapshot of the present members.
type View struct {
	// Self is the local node's record, in any state.
	Self *identity.Member
	// Ring defines the close groups: the active members, and the joining members within their reach.
	Ring *placement.Ring
	// Responsibility is the keys whose close group contains the local node.
	Responsibility record.RangeSet
	// Retained is the keys that the local node must not prune: its responsibility if it were active.
	Retained record.RangeSet
	// MemberCount counts the present members.
	MemberCount, ActiveCount, JoiningCount int
	// Unanswered has the first few members that have neither answered since a recovery of the network nor been declared lost.
	// After those, it has identity.UnlistedPosition while the ledger of the recovery may have lacked members.
	Unanswered []placement.Position
	// GetFutureRing returns the ring after every joining member has become active.
	GetFutureRing func() *placement.Ring
	// Revocations has the pending revocations.
	Revocations revocation.Index

	roster roster
	// PresentRing has every member.
	PresentRing *placement.Ring
	// GetActiveRing returns the ring of the active members and the local node.
	GetActiveRing func() *placement.Ring
	// getNeighborhood returns the arcs of neighborhoodSize active members on each side of the local node.
	getNeighborhood func() placement.Neighborhood
	Retirement      *membertable.RetirementState
	// changedRings has the keys of the rings on which the groups of Retained may differ from those in the previous view.
	changedRings record.RangeSet
	// cells has the results of MatchGroup. A comparison checks the group of its cell for every request and reply.
	cells memo[record.Range, matchedCell]
	// panels has the panel of each subject. Consecutive views with the same candidates for panels share it.
	panels *memo[placement.Position, []placement.Position]
}

// matchedCell is the close group of the first key of a range.
type matchedCell struct {
	group placement.Group
	id    placement.GroupID
	// isWholeRange reports that every key of the range has that group.
	isWholeRange bool
}

// New returns the view of members, which are present and ascending, in a network with ringCount rings. It counts none as a founder.
func New(self *identity.Member, members []*identity.Member, ringCount int) *View {
	change := Change{Self: self, Table: membertable.NewSnapshot(ringCount, members), IsFounder: func(placement.Position) bool { return false }, Retirement: &membertable.RetirementState{}}
	return change.BuildView()
}

// deriveView returns the view of members, and takes what has not changed from previous, which may be nil.
func deriveView(self *identity.Member, members roster, previous *View) *View {
	ring := members.present
	view := &View{
		Self: self, roster: members, Ring: ring, PresentRing: ring.WithRoles(placement.RoleLimited, placement.RoleWaiting, placement.RoleLeaving),
		ActiveCount: ring.CountRole(placement.RoleUnlimited), JoiningCount: ring.CountRole(placement.RoleLimited) + ring.CountRole(placement.RoleWaiting),
		panels: new(memo[placement.Position, []placement.Position]),
	}
	view.MemberCount, view.GetFutureRing = view.PresentRing.Len(), sync.OnceValue(view.buildFutureRing)
	view.GetActiveRing = sync.OnceValue(func() *placement.Ring {
		active := view.Ring.WithoutLimitedHolders()
		if self.IsPresent() {
			return active.WithHolder(self.Position(), self.Certificate.RingPrefixes)
		}
		return active
	})
	view.getNeighborhood = sync.OnceValue(func() placement.Neighborhood {
		return view.GetActiveRing().FindNeighborhood(self.Certificate.GetRingPositions(), neighborhoodSize)
	})
	var responsibility, retained record.RangeSet
	if view.changedRings = (record.RangeSet{record.FullRange}); previous != nil && previous.Self.GetState() == self.GetState() && previous.Self.Certificate == self.Certificate {
		view.changedRings = view.Ring.FindChangedRings(previous.Ring, self.Certificate.GetRingPositions())
		responsibility, retained = previous.Responsibility, previous.Retained
	}
	view.Responsibility = view.Ring.UpdateResponsibility(self.Position(), responsibility, view.changedRings)
	switch self.GetState() {
	case identity.StateActive:
		view.Retained = view.Responsibility
	case identity.StateJoining:
		view.Retained = view.Ring.WithHolder(self.Position(), self.Certificate.RingPrefixes).UpdateResponsibility(self.Position(), retained, view.changedRings)
	case identity.StateDeparted, identity.StateRevoked:
		view.Retained = record.RangeSet{record.FullRange}
	}
	return view
}

func (v *View) buildFutureRing() *placement.Ring {
	if v.JoiningCount == 0 {
		return v.Ring
	}
	return v.Ring.WithRoles(placement.RoleLimited, placement.RoleWaiting)
}

// Accepts reports whether the local node takes new copies of keys. A node that has departed prunes nothing, so it takes none.
func (v *View) Accepts(keys record.Range) bool { return v.Self.IsPresent() && v.Retained.Covers(keys) }

// GetMember returns the present member at position, or nil.
func (v *View) GetMember(position placement.Position) *identity.Member {
	if member := v.roster.table.FindMember(position); member != nil && member.IsPresent() {
		return member
	}
	return nil
}

// GetMemberAt returns the element of ListMembers at index, without decoding the others.
func (v *View) GetMemberAt(index int) *identity.Member {
	return v.GetMember(v.PresentRing.GetHolder(index))
}

// WalkMembers yields every present member once, in ascending order of position from start on, and around.
func (v *View) WalkMembers(start placement.Position) iter.Seq[*identity.Member] {
	return v.walkRecords(v.PresentRing.WalkSuccessors(start))
}

// WalkSummaries yields those of ListMembers. It decodes no record.
func (v *View) WalkSummaries() iter.Seq[identity.Summary] {
	return func(yield func(identity.Summary) bool) {
		for member := range v.roster.table.WalkSummaries(placement.Position{}) {
			if member.IsPresent() && !yield(member) {
				return
			}
		}
	}
}

// WalkMembersBackward yields the present members in descending order of position.
func (v *View) WalkMembersBackward() iter.Seq[*identity.Member] {
	return v.walkRecords(v.PresentRing.WalkPredecessors(placement.Position{}))
}

func (v *View) walkRecords(positions iter.Seq[placement.Position]) iter.Seq[*identity.Member] {
	return func(yield func(*identity.Member) bool) {
		for position := range positions {
			if !yield(v.roster.table.FindMember(position)) {
				return
			}
		}
	}
}

// ListMembers returns the present members in ascending order of position. It takes a microsecond and 700 bytes for each,
// so it is only for a small network or a rare event.
func (v *View) ListMembers() []*identity.Member {
	return slices.Collect(v.WalkMembers(placement.Position{}))
}

// ListEvicted is ListMembers for the evicted members that have not left, the returned ones that are not active, and the pending revocations.
func (v *View) ListEvicted() []*identity.Member {
	return slices.Collect(v.walkRecords(v.roster.evicted.WalkSuccessors(placement.Position{})))
}

// CountEvicted returns the length of ListEvicted.
func (v *View) CountEvicted() int { return v.roster.evicted.Len() }

// GetEvictedAt returns the element of ListEvicted at index, without decoding the others.
func (v *View) GetEvictedAt(index int) *identity.Member {
	return v.roster.table.FindMember(v.roster.evicted.GetHolder(index))
}

// GetMembers returns the present members among positions, in the same order.
func (v *View) GetMembers(positions []placement.Position) []*identity.Member {
	members := make([]*identity.Member, 0, len(positions))
	for _, position := range positions {
		if member := v.GetMember(position); member != nil {
			members = append(members, member)
		}
	}
	return members
}

// MatchGroup returns the close group of keys.First, and whether every key in keys has that group and it is the group id.
// The caller must not modify the group.
func (v *View) MatchGroup(keys record.Range, id placement.GroupID) (placement.Group, bool) {
	if keys.First == keys.Last {
		group := v.Ring.FindGroup(keys.First)
		return group, group.ComputeID() == id
	}
	matched := v.cells.getOrCompute(keys, func() matchedCell {
		cell := v.Ring.FindCell(keys)
		return matchedCell{group: cell.Group, id: cell.Group.ComputeID(), isWholeRange: cell.Range == keys}
	})
	return matched.group, matched.isWholeRange && matched.id == id
}

// ListNearby returns the other present members that may hold copies of key, nearest first: until nearbyActiveCount of them
// are active and the list includes every present member of included. Newcomers do not count, because any number of them may lie
// between key and its holders.
func (v *View) ListNearby(key record.Key, included []placement.Position) []*identity.Member {
	var nearby []*identity.Member
	activeCount := 0
	missing := v.GetMembers(included)
	for position := range v.PresentRing.WalkNearest(key) {
		member := v.GetMember(position)
		missing = slices.DeleteFunc(missing, func(other *identity.Member) bool { return other == member })
		if position != v.Self.Position() {
			if nearby = append(nearby, member); member.State == identity.StateActive {
				activeCount++
			}
		}
		if activeCount >= nearbyActiveCount && len(missing) == 0 {
			break
		}
	}
	return nearby
}

// ListNearbyEvictions returns the evicted or returned members that would be among the nearbyActiveCount active members nearest to either end of keys.
// The marker of the retired members is near all keys.
func (v *View) ListNearbyEvictions(keys record.Range) (nearby voting.NearbyEvictions) {
	for _, member := range v.listEvictedNear(keys, nearbyActiveCount) {
		if member.IsPresent() {
			nearby.Returned = append(nearby.Returned, member.Position())
		} else {
			nearby.Evicted = append(nearby.Evicted, membertable.GetTenure(member))
		}
	}
	nearby.Evicted = v.addMarker(nearby.Evicted)
	return nearby
}

// ListDepartedTenures is the Evicted of ListNearbyEvictions with the finished leaves and without the marker, but reaches margin active members further.
func (v *View) ListDepartedTenures(keys record.Range, margin int) []voting.Tenure {
	activeCount := nearbyActiveCount + margin
	return listDepartedTenures(append(v.listEvictedNear(keys, activeCount), v.listHoldersNear(v.roster.left, keys, activeCount)...))
}

// ListNeighbors returns the count present members on each side of position, in the order of identities.
func (v *View) ListNeighbors(position placement.Position, count int) (neighbors []*identity.Member) {
	successors, predecessors := listOthers(v.PresentRing.WalkSuccessors(position), position, count), listOthers(v.PresentRing.WalkPredecessors(position), position, count)
	for index := range successors {
		neighbors = AppendDistinct(neighbors, v.GetMember(successors[index]), v.GetMember(predecessors[index]))
	}
	return neighbors
}

// listOthers returns the first count of positions that differ from excluded.
func listOthers(positions iter.Seq[placement.Position], excluded placement.Position, count int) (others []placement.Position) {
	for position := range positions {
		if len(others) == count {
			break
		} else if position != excluded {
			others = append(others, position)
		}
	}
	return others
}

// ListRingNeighbors returns the count present members on each side of member, on each of its rings.
func (v *View) ListRingNeighbors(member *identity.Member, count int) []*identity.Member {
	return v.GetMembers(v.PresentRing.ListNeighbors(member.Certificate.GetRingPositions(), count))
}

// AppendDistinct appends those of additions that members lacks. It compares pointers.
func AppendDistinct(members []*identity.Member, additions ...*identity.Member) []*identity.Member {
	for _, member := range additions {
		if !slices.Contains(members, member) {
			members = append(members, member)
		}
	}
	return members
}
