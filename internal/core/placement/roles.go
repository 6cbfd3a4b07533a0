package placement

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/pagedarray"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Role is what a Ring knows of a member. Rings that count different roles as holders share all their memory.
type Role uint8

// The roles of a member. RoleWaiting and RoleLeaving are holders only in a result of WithRoles.
const (
	// RoleNone is that of a member which the ring lacks.
	RoleNone Role = iota
	// RoleUnlimited is eligible for every key.
	RoleUnlimited
	// RoleLimited is eligible for its reach.
	RoleLimited
	// RoleWaiting is eligible for no key yet.
	RoleWaiting
	// RoleLeaving is eligible for no key any more.
	RoleLeaving
	roleCount
)

// roleSet has one bit for each Role.
type roleSet uint8

func (s roleSet) contains(role Role) bool { return s>>(role&7)&1 != 0 }

// RoleChange gives a member a role. Prefixes does not matter for RoleNone, and Reach only for RoleLimited.
type RoleChange struct {
	Holder
	Role Role
}

// NewRemoval returns the change that gives the member at position RoleNone.
func NewRemoval(position Position) RoleChange { return RoleChange{Holder: Holder{Position: position}} }

// ToRoleChange returns the change that makes h a holder.
func (h Holder) ToRoleChange() RoleChange {
	if h.Reach != nil {
		return RoleChange{h, RoleLimited}
	}
	return RoleChange{h, RoleUnlimited}
}

func newEmptyRing(index *positionIndex) *Ring {
	return &Ring{index: index, unlimitedRoles: 1 << RoleUnlimited, limitedRoles: 1 << RoleLimited}
}

// ringEditor makes a copy of a Ring with other roles.
type ringEditor struct {
	ring    Ring
	roles   pagedarray.Editor[Role]
	reaches pagedarray.Editor[*record.RangeSet]
}

func (r *Ring) edit() *ringEditor {
	return &ringEditor{ring: *r, roles: r.roles.Edit(), reaches: r.reaches.Edit()}
}

func (e *ringEditor) setRole(slot uint32, role Role, reach record.RangeSet) {
	previous := e.roles.Get(int(slot))
	if role == RoleLimited {
		e.reaches.Set(int(slot), new(reach))
	} else if previous == RoleLimited {
		e.reaches.Set(int(slot), nil)
	}
	if role != previous {
		e.roles.Set(int(slot), role)
		e.ring.roleCounts[previous]--
		e.ring.roleCounts[role]++
	}
}

func (e *ringEditor) finish() *Ring {
	finished := e.ring
	finished.roles, finished.reaches = e.roles.Freeze(), e.reaches.Freeze()
	return &finished
}

// ChangeRoles returns a copy of r with changes, whose positions must be distinct. Its cost depends on their number, and for a new member
// on the number of those that were added since the FlatIndex. It builds a new FlatIndex once those outnumber the flat ones,
// or if a member's prefixes have changed.
func (r *Ring) ChangeRoles(changes ...RoleChange) *Ring {
	editor := r.edit()
	var added []Holder
	for _, change := range changes {
		slot, isIndexed := r.index.findSlot(change.Position)
		switch {
		case !isIndexed && change.Role == RoleNone:
			continue
		case !isIndexed:
			slot, added = uint32(r.index.countMembers()+len(added)), append(added, change.Holder)
			if r.index.addedCount+len(added) > r.index.flat.memberCount {
				return r.rebuildIndex(changes)
			}
		case change.Role != RoleNone && r.index.getPrefixes(slot) != r.index.normalizePrefixes(change.Prefixes):
			return r.rebuildIndex(changes)
		}
		editor.setRole(slot, change.Role, change.Reach)
	}
	if len(added) > 0 {
		editor.ring.index = r.index.addMembers(added)
	}
	return editor.finish()
}

// rebuildIndex is ChangeRoles with a new FlatIndex, which has no member with RoleNone.
func (r *Ring) rebuildIndex(changes []RoleChange) *Ring {
	members := make([]RoleChange, 0, len(changes)+r.countRoles(^roleSet(0)))
	members = append(members, changes...)
	for slot := range uint32(r.index.countMembers()) {
		if role := r.getRole(slot); role != RoleNone {
			member := RoleChange{Holder{Position: r.index.getPosition(slot), Prefixes: r.index.getPrefixes(slot)}, role}
			if role == RoleLimited {
				member.Reach = *r.reaches.Get(int(slot))
			}
			members = append(members, member)
		}
	}
	slices.SortStableFunc(members, func(a, b RoleChange) int { return a.Position.Compare(b.Position) })
	members = slices.CompactFunc(members, func(a, b RoleChange) bool { return a.Position == b.Position })
	members = slices.DeleteFunc(members, func(member RoleChange) bool { return member.Role == RoleNone })
	holders := make([]Holder, len(members))
	for slot := range members {
		holders[slot] = members[slot].Holder
	}
	rebuilt := buildFlatIndex(r.GetRingCount(), holders).NewRing(func(slot int) (Role, record.RangeSet) { return members[slot].Role, members[slot].Reach })
	rebuilt.unlimitedRoles, rebuilt.limitedRoles = r.unlimitedRoles, r.limitedRoles
	return rebuilt
}

// maxSlotsPerMember bounds the members with RoleNone that each lookup skips after WithDenseIndex.
const maxSlotsPerMember = 4

// WithDenseIndex returns r, or a copy with an index of its own if most members of its index have RoleNone.
func (r *Ring) WithDenseIndex() *Ring {
	if r.index.countMembers() <= maxSlotsPerMember*r.countRoles(^roleSet(0)) {
		return r
	}
	return r.rebuildIndex(nil)
}

// WithRoles returns a copy of r in which the members with any of roles are eligible for every key. It takes constant time.
func (r *Ring) WithRoles(roles ...Role) *Ring {
	widened := *r
	for _, role := range roles {
		widened.unlimitedRoles |= 1 << role
	}
	widened.limitedRoles &^= widened.unlimitedRoles
	return &widened
}

// WithoutLimitedHolders returns a copy of r with only the holders that are eligible for every key. It takes constant time.
func (r *Ring) WithoutLimitedHolders() *Ring {
	narrowed := *r
	narrowed.limitedRoles = 0
	return &narrowed
}

// WithoutHolder returns a copy of r in which the member at position is eligible for no key.
func (r *Ring) WithoutHolder(position Position) *Ring {
	return r.ChangeRoles(NewRemoval(position))
}

// WithHolder returns a copy of r in which the member at position, with prefixes, is eligible for every key.
func (r *Ring) WithHolder(position Position, prefixes RingPrefixes) *Ring {
	return r.ChangeRoles(RoleChange{Holder{Position: position, Prefixes: prefixes}, RoleUnlimited})
}

// FindRole returns the role of the member at position.
func (r *Ring) FindRole(position Position) Role {
	if slot, found := r.index.findSlot(position); found {
		return r.getRole(slot)
	}
	return RoleNone
}

// CountRole returns the number of members with role, which is not RoleNone.
func (r *Ring) CountRole(role Role) int { return r.roleCounts[role] }

func (r *Ring) countRoles(roles roleSet) (count int) {
	for role := RoleNone + 1; role < roleCount; role++ {
		if roles.contains(role) {
			count += r.roleCounts[role]
		}
	}
	return count
}

func (r *Ring) getRole(slot uint32) Role { return r.roles.Get(int(slot)) }

func (r *Ring) isHolder(slot uint32) bool {
	return (r.unlimitedRoles | r.limitedRoles).contains(r.getRole(slot))
}

func (r *Ring) isUnlimited(slot uint32) bool { return r.unlimitedRoles.contains(r.getRole(slot)) }

// getReach returns nil unless the member at slot is a holder with a limited reach.
func (r *Ring) getReach(slot uint32) record.RangeSet {
	if r.limitedRoles.contains(r.getRole(slot)) {
		return *r.reaches.Get(int(slot))
	}
	return nil
}
