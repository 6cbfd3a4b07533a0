package placement

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// maxChangedMemberCount bounds the members whose responsibility FindChangedKeys computes. Each takes about as long as two cells per ring.
const maxChangedMemberCount = 6

// FindChangedKeys returns a superset of the keys whose close group differs between r and other, which have the same ring count.
// Such a key has, in either of its groups, a member whose eligibility for it differs.
func (r *Ring) FindChangedKeys(other *Ring) (changed record.RangeSet) {
	positions, isComplete := r.listChangedMembers(other)
	if !isComplete {
		return record.RangeSet{record.FullRange}
	}
	for _, position := range positions {
		keys, otherKeys := r.FindResponsibility(position), other.FindResponsibility(position)
		changed = changed.Add(keys.Subtract(otherKeys)...).Add(otherKeys.Subtract(keys)...)
	}
	return changed
}

// listChangedMembers returns the holders of either ring that the other one lacks, or has with another reach.
// It gives up after maxChangedMemberCount, or at a holder with other prefixes.
func (r *Ring) listChangedMembers(other *Ring) (changed []Position, isComplete bool) {
	positions, otherPositions := r.index.positions, other.index.positions
	var slot, otherSlot uint32
	for len(changed) <= maxChangedMemberCount {
		hasSlot, hasOtherSlot := int(slot) < len(positions), int(otherSlot) < len(otherPositions)
		switch {
		case hasSlot && !r.isHolder(slot):
			slot++
		case hasOtherSlot && !other.isHolder(otherSlot):
			otherSlot++
		case !hasSlot && !hasOtherSlot:
			return changed, true
		case hasSlot && hasOtherSlot && positions[slot] == otherPositions[otherSlot]:
			if r.index.prefixes[slot] != other.index.prefixes[otherSlot] {
				return nil, false
			}
			reach, otherReach := r.getReach(slot), other.getReach(otherSlot)
			if (reach == nil) != (otherReach == nil) || !slices.Equal(reach, otherReach) {
				changed = append(changed, positions[slot])
			}
			slot, otherSlot = slot+1, otherSlot+1
		case !hasOtherSlot || hasSlot && positions[slot].Compare(otherPositions[otherSlot]) < 0:
			changed, slot = append(changed, positions[slot]), slot+1
		default:
			changed, otherSlot = append(changed, otherPositions[otherSlot]), otherSlot+1
		}
	}
	return nil, false
}
