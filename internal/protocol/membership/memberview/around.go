package memberview

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// ListAround returns the members whose records decide the close group of key: the present ones up to the last active member of that group,
// nearest first, and then the departed ones that would be among those.
func (v *View) ListAround(key record.Key) (members []*identity.Member) {
	activeCount := 0
	for position := range v.PresentRing.WalkNearest(key) {
		member := v.GetMember(position)
		if members = append(members, member); member.State == identity.StateActive {
			if activeCount++; activeCount == quorum.GroupSize {
				break
			}
		}
	}
	keys := record.Span(key)
	departed := append(v.listEvictedNear(keys, quorum.GroupSize), v.listHoldersNear(v.roster.left, keys, quorum.GroupSize)...)
	return append(members, slices.DeleteFunc(departed, (*identity.Member).IsPresent)...)
}
