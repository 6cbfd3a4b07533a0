package revocation

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// OldGroup has the members that can have been in the group of a key together with revoked ones.
type OldGroup struct {
	Holders Holders
	Active  []*identity.Member
}

// HasUnawareQuorum reports whether the group may vote without a newcomer that silentCount of g.Active do not answer.
// That newcomer must then be identity.Member.IsHiddenFromRevoked.
func (g OldGroup) HasUnawareQuorum(silentCount int) bool {
	return len(g.Holders)+silentCount >= min(quorum.Write, quorum.Absent)
}

// ListOldGroups covers every key that has holders, and whose group among the displacing members newcomer would enter.
// For each, some element has all of its holders, and all active members of that group.
func (x Index) ListOldGroups(newcomer *identity.Member) (groups []OldGroup) {
	if len(x.pending) == 0 {
		return nil
	}
	var others []placement.RoleChange
	for position := range x.presentRing.WalkSuccessors(placement.Position{}) {
		if member, _ := x.table.FindSummary(position); !isDisplacing(member) && position != newcomer.Position() {
			others = append(others, placement.NewRemoval(position))
		}
	}
	keys, ringCount := x.presentRing.ChangeRoles(others...).FindResponsibility(newcomer.Position()), x.presentRing.GetRingCount()
	// If consecutive revoked members are holders of a key in a part, they are holders of one of its ends, or of their midpoint within it.
	var midpoints []record.Key
	for distance := range quorum.Write {
		for key := range x.pendingRing.WalkMidpoints(distance) {
			if keys.Contains(key) {
				midpoints = append(midpoints, key)
			}
		}
	}
	for ringIndex := range ringCount {
		for _, part := range keys.Intersect(record.RangeSet{placement.GetRingRange(ringIndex, ringCount)}) {
			inner := slices.DeleteFunc(slices.Clone(midpoints), func(key record.Key) bool { return !part.Contains(key) })
			for _, key := range append(inner, part.First, part.Last) {
				if revoked := x.FindHolders(key); len(revoked) > 0 {
					groups = append(groups, OldGroup{Holders: revoked, Active: x.listGroupsAtEnds(part)})
				}
			}
		}
	}
	return groups
}

// listGroupsAtEnds returns the active members as far as the last of quorum.GroupSize displacing ones from either end of keys.
// If keys is within the responsibility of one member, they include the group of every key between.
func (x Index) listGroupsAtEnds(keys record.Range) (members []*identity.Member) {
	for _, key := range []record.Key{keys.First, keys.Last} {
		displacingCount := 0
		for position := range x.presentRing.WalkNearest(key) {
			member := x.table.FindMember(position)
			if member.State == identity.StateActive && !slices.Contains(members, member) {
				members = append(members, member)
			}
			if isDisplacing(member.Summarize()) {
				displacingCount++
			}
			if displacingCount == quorum.GroupSize {
				break
			}
		}
	}
	return members
}
