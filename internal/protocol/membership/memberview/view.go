// Package memberview derives the groups, panels and neighbors of a node from its member table. It performs no I/O.
package memberview

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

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
	Retained     record.RangeSet
	ActiveCount  int
	JoiningCount int
	// Unanswered has the first few members that have neither answered since a recovery of the network nor been declared lost.
	// After those, it has identity.UnlistedPosition while the ledger of the recovery may have lacked members.
	Unanswered []placement.Position
	// GetFutureRing returns the ring after every joining member has become active.
	GetFutureRing func() *placement.Ring
	// Revocations has the pending revocations.
	Revocations revocation.Index

	Members []*identity.Member // ascending by position
	// prefixes has the first bytes of the position of each of members. A search in it reads a few cache lines, and not one per step.
	prefixes []uint64
	// Evicted has the evicted members of the table that have not left, the returned ones that are not active, and the pending revocations.
	Evicted []*identity.Member
	// PresentRing has every member. The other rings of the view, and those of the next view, share its position index.
	PresentRing *placement.Ring
	// GetActiveRing returns the ring of the active members and the local node.
	GetActiveRing func() *placement.Ring
	// getNeighborhood returns the arcs of neighborhoodSize active members on each side of the local node.
	getNeighborhood           func() placement.Neighborhood
	evictionIndex, leaveIndex evictionIndex
	Retirement                *membertable.RetirementState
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

// spareHolders is the temporary slice of New, which would be most of the garbage of a view. A sync.Pool would keep one per core.
var spareHolders atomic.Pointer[[]placement.Holder]

// New returns the view of members, which are present and ascending. base is any ring of the network, preferably a recent PresentRing.
func New(self *identity.Member, members []*identity.Member, base *placement.Ring) *View {
	return deriveView(self, members, base, nil)
}

// deriveView is New, and takes what has not changed from previous, which may be nil.
func deriveView(self *identity.Member, members []*identity.Member, base *placement.Ring, previous *View) *View {
	view := &View{Self: self, Members: members, Retirement: &membertable.RetirementState{}, panels: new(memo[placement.Position, []placement.Position])}
	// One pass reads each record, because the records are scattered in memory.
	buffer := cmp.Or(spareHolders.Swap(nil), new([]placement.Holder))
	defer spareHolders.Store(buffer)
	*buffer = slices.Grow((*buffer)[:0], len(members))
	holders := (*buffer)[:len(members)]
	var inactive []int
	view.prefixes = make([]uint64, len(members))
	for index, member := range members {
		holders[index], view.prefixes[index] = member.Certificate.ToHolder(), binary.BigEndian.Uint64(member.Certificate.Position[:])
		if member.State != identity.StateActive {
			inactive = append(inactive, index)
		}
		if member.State == identity.StateJoining {
			view.JoiningCount++
		}
	}
	view.ActiveCount, view.PresentRing = len(members)-len(inactive), base.Derive(holders)
	view.Ring = view.PresentRing.Derive(limitHolders(holders, members, inactive))
	view.GetFutureRing = sync.OnceValue(view.buildFutureRing)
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

// ToHolder returns false if member, which is present, is eligible for no key.
func ToHolder(member *identity.Member) (placement.Holder, bool) {
	holder := member.Certificate.ToHolder()
	if member.State == identity.StateActive {
		return holder, true
	}
	// A peer can re-encode an absent reach as an empty list without breaking the signature, so the length decides, not nil.
	holder.Reach = member.Reach
	return holder, len(member.Reach) > 0
}

// limitHolders gives the holders at the ascending indexes of inactive the reach of their members, and removes those without one.
func limitHolders(holders []placement.Holder, members []*identity.Member, inactive []int) []placement.Holder {
	limited, start := holders[:0], 0
	for _, index := range inactive {
		limited, start = append(limited, holders[start:index]...), index+1
		if holder, isHolder := ToHolder(members[index]); isHolder {
			limited = append(limited, holder)
		}
	}
	return append(limited, holders[start:]...)
}

func (v *View) buildFutureRing() *placement.Ring {
	if v.JoiningCount == 0 {
		return v.Ring
	} else if v.ActiveCount+v.JoiningCount == len(v.Members) {
		return v.PresentRing
	}
	holders := make([]placement.Holder, 0, len(v.Members))
	for _, member := range v.Members {
		if member.State != identity.StateLeaving {
			holders = append(holders, member.Certificate.ToHolder())
		}
	}
	return v.PresentRing.Derive(holders)
}

// Accepts reports whether the local node takes new copies of keys. A node that has departed prunes nothing, so it takes none.
func (v *View) Accepts(keys record.Range) bool { return v.Self.IsPresent() && v.Retained.Covers(keys) }

// GetMember returns the present member at position, or nil.
func (v *View) GetMember(position placement.Position) *identity.Member {
	prefix := binary.BigEndian.Uint64(position[:])
	for index, _ := slices.BinarySearch(v.prefixes, prefix); index < len(v.prefixes) && v.prefixes[index] == prefix; index++ {
		if v.Members[index].Certificate.Position == position {
			return v.Members[index]
		}
	}
	return nil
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
	return listDepartedTenures(append(v.listEvictedNear(keys, activeCount), v.listIndexedNear(v.leaveIndex, keys, activeCount)...))
}

// newNearbyFilter returns a function that reports whether a member is on the ring of key, behind fewer than maxActiveCount active members.
func (v *View) newNearbyFilter(key record.Key, maxActiveCount int) func(placement.RingPositions) bool {
	var bound placement.RingPositions
	activeCount := 0
	for position := range v.GetActiveRing().WalkNearest(key) {
		if activeCount++; activeCount == maxActiveCount {
			bound = v.GetMember(position).Certificate.GetRingPositions()
			break
		}
	}
	return func(positions placement.RingPositions) bool {
		if activeCount == maxActiveCount {
			return positions.IsNearer(key, bound)
		}
		_, isOnRing := positions.GetPosition(placement.FindRingIndex(key, v.Ring.GetRingCount()))
		return isOnRing
	}
}

// ListNeighbors returns the count present members on each side of position, in the order of identities.
func (v *View) ListNeighbors(position placement.Position, count int) []*identity.Member {
	successor, found := membertable.SearchMembers(v.Members, position)
	predecessor := successor - 1 + count*len(v.Members)
	if found {
		successor++
	}
	var neighbors []*identity.Member
	for offset := range min(count, len(v.Members)) {
		neighbors = AppendDistinct(neighbors, v.Members[(successor+offset)%len(v.Members)], v.Members[(predecessor-offset)%len(v.Members)])
	}
	return slices.DeleteFunc(neighbors, func(member *identity.Member) bool { return member.Position() == position })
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
