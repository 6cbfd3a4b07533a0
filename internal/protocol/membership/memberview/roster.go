package memberview

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/rules/revocation"
)

// roster sorts the records of a table by what they mean for a view. It is immutable. The next one costs as much as the records
// that have changed, and its rings share the index of the table's base.
type roster struct {
	table membertable.Snapshot
	// present has the role of each present member.
	present *placement.Ring
	// evicted has the evicted members that have not left, the returned ones that are not active, and the pending revocations.
	evicted *placement.Ring
	// left has the members that have finished a leave.
	left *placement.Ring
	// pendingRevocations ascends by position.
	pendingRevocations []*identity.Member
	census             revocation.Census
	// activeEpoch changes with the set of active members.
	activeEpoch int
	subjects    *subjectCache
}

// memberClass is what a roster has of one record. The zero value is that of no record.
type memberClass struct {
	role                                    placement.Role
	isEvicted, hasLeft, isPendingRevocation bool
}

// classifyMember calls getRecord only for a joining or revoked member.
func classifyMember(member identity.Summary, getRecord func() *identity.Member, isFounder func(placement.Position) bool) (class memberClass) {
	switch member.GetState() {
	case identity.StateActive:
		class.role = placement.RoleUnlimited
	case identity.StateRevoked:
		class.isPendingRevocation = getRecord().IsPendingRevocation()
		class.isEvicted = class.isPendingRevocation
	case identity.StateDeparted:
		class.hasLeft = member.State == identity.StateDeparted
		class.isEvicted = !class.hasLeft
	default:
		// A peer can re-encode an absent reach as an empty list without breaking the signature, so the length decides, not nil.
		if class.role = placement.RoleWaiting; member.State == identity.StateLeaving {
			class.role = placement.RoleLeaving
		} else if len(getRecord().Reach) > 0 {
			class.role = placement.RoleLimited
		}
		incarnation := member.GetRelativeIncarnation()
		class.isEvicted = incarnation > 1 || incarnation == 1 && isFounder(member.Position) // It is returning.
	}
	return class
}

func selectRole(isHolder bool) placement.Role {
	if isHolder {
		return placement.RoleUnlimited
	}
	return placement.RoleNone
}

// buildBaseRoster returns the roster of the base of table. It reads each row once.
func buildBaseRoster(table membertable.Snapshot, isFounder func(placement.Position) bool) roster {
	r, base := roster{table: table.WithoutOverlay(), subjects: new(subjectCache)}, table.GetBase()
	index, classes := base.GetIndex(), make([]memberClass, base.Len())
	getRecord := func(slot int) *identity.Member { return r.table.FindMember(index.GetPosition(slot)) }
	for slot := range classes {
		member := base.GetSummary(slot)
		r.census.CountMember(member, 1)
		if classes[slot] = classifyMember(member, func() *identity.Member { return getRecord(slot) }, isFounder); classes[slot].isPendingRevocation {
			r.pendingRevocations = append(r.pendingRevocations, getRecord(slot))
		}
	}
	r.present = index.NewRing(func(slot int) (placement.Role, record.RangeSet) {
		if classes[slot].role == placement.RoleLimited {
			return placement.RoleLimited, getRecord(slot).Reach
		}
		return classes[slot].role, nil
	})
	r.evicted = index.NewRing(func(slot int) (placement.Role, record.RangeSet) { return selectRole(classes[slot].isEvicted), nil })
	r.left = index.NewRing(func(slot int) (placement.Role, record.RangeSet) { return selectRole(classes[slot].hasLeft), nil })
	return r
}

// derive returns the roster of table, which has the base of r.table.
func (r roster) derive(table membertable.Snapshot, isFounder func(placement.Position) bool) roster {
	var present, evicted, left []placement.RoleChange
	var revoked []*identity.Member
	pending := slices.Clone(r.pendingRevocations)
	for position, member := range table.WalkChanges(r.table) {
		previous, existed := r.table.FindSummary(position)
		if existed {
			r.census.CountMember(previous, -1)
		}
		class, holder := memberClass{}, placement.Holder{Position: position}
		if member != nil {
			r.census.CountMember(member.Summarize(), 1)
			class = classifyMember(member.Summarize(), func() *identity.Member { return member }, isFounder)
			holder.Prefixes, holder.Reach = member.Certificate.RingPrefixes, member.Reach
		}
		if (previous.GetState() == identity.StateActive) != (class.role == placement.RoleUnlimited) {
			r.activeEpoch++
		}
		if index, found := membertable.SearchMembers(pending, position); found {
			pending = slices.Delete(pending, index, index+1)
		}
		if class.isPendingRevocation {
			revoked = append(revoked, member)
		}
		present = append(present, placement.RoleChange{Holder: holder, Role: class.role})
		evicted = append(evicted, placement.RoleChange{Holder: holder, Role: selectRole(class.isEvicted)})
		left = append(left, placement.RoleChange{Holder: holder, Role: selectRole(class.hasLeft)})
	}
	if r.table, r.pendingRevocations = table, append(pending, revoked...); len(revoked) > 0 {
		slices.SortFunc(r.pendingRevocations, membertable.ComparePositions)
	}
	// Every lookup in present would skip the tombstones. Those in the other rings end at a bound.
	r.present, r.evicted, r.left = r.present.ChangeRoles(present...).WithDenseIndex(), r.evicted.ChangeRoles(evicted...), r.left.ChangeRoles(left...)
	return r
}
