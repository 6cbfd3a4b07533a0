package voting

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// After a recovery or an accepted loss, the search radius can span the ring, and no comparison reaches every member of a large network.
// So each member's record then states an extent, which contains its stored keys and its range. The joins of others never invalidate it.

// MayStoreKeys reports whether the record of member, present or not, allows that it has any of keys.
func MayStoreKeys(member *identity.Member, keys record.Range) bool {
	return member.Certificate.GetRingPositions().ListKeysWithin(member.GetExtent()).Overlaps(keys)
}

// StoreContent describes a node's store.
type StoreContent struct {
	// Retained has the keys that the node may be about to store.
	Retained record.RangeSet
	// HasKeys reports whether the index has any of keys.
	HasKeys func(keys record.Range) bool
	// HasUnreadableData reports that the index may lack keys.
	HasUnreadableData bool
}

// SelectExtent returns the extent that the record of self must state for content. A new one is twice the least that suffices,
// so that the next is usually published before the range outgrows it.
func SelectExtent(self *identity.Member, content StoreContent) placement.Extent {
	positions, stated := self.Certificate.GetRingPositions(), self.GetExtent()
	if content.HasUnreadableData && stated == placement.UnboundedExtent {
		return stated
	}
	isSufficient := func(extent placement.Extent) bool {
		outside := record.RangeSet{record.FullRange}.Subtract(positions.ListKeysWithin(extent))
		return !slices.ContainsFunc(outside, func(keys record.Range) bool { return content.Retained.Overlaps(keys) || content.HasKeys(keys) })
	}
	least := placement.MaxExtent + 1
	for least > 1 && isSufficient(least-1) {
		least--
	}
	switch selected := least + 1; {
	case selected > placement.MaxExtent:
		return placement.UnboundedExtent
	case stated != placement.UnboundedExtent && selected <= stated && (stated <= selected+1 || content.HasUnreadableData):
		return stated
	default:
		return selected
	}
}
