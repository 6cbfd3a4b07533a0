package sim

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// seedRingCounts has the ring counts of consecutive seeds. The cost of a run grows with its ring count, so Options.RingCount selects higher ones.
var seedRingCounts = [...]int{1, 2, 1, 2, 1, 4}

// drawPrefixes returns the rings of a new member, which is at the key position on that key's ring. On the other rings it is at
// a balanced point. With hasAlignedRings it is at position on every ring, so that all rings have the same groups.
// One newcomer in four has a small disk, and is on fewer rings.
func (s *simulation) drawPrefixes(position placement.Position) placement.RingPrefixes {
	ringCount := s.networkFile.GetRingCount()
	if ringCount == 1 {
		return ""
	}
	var present []placement.RingPrefixes
	for _, m := range s.selectMembers(func(m *member) bool { return !m.isRetired }) {
		present = append(present, m.certificate.RingPrefixes)
	}
	assignedCount := ringCount
	if len(s.networkFile.Founders) > 0 && s.drawChance(0.25) {
		assignedCount = s.random.IntN(ringCount)
	}
	prefixes := placement.NewPlanner(ringCount, present).ChoosePrefixes(position, assignedCount)
	if !s.hasAlignedRings {
		return prefixes.WithKey(record.Key(position))
	}
	for ringIndex := range ringCount {
		prefixes = prefixes.WithKey(placement.GetRingRange(ringIndex, ringCount).Interpolate(int(position[0])<<8|int(position[1]), 1<<16))
	}
	return prefixes
}

// listNearest returns members in ascending order of their distance from key. Those that are not on its ring come last.
func (s *simulation) listNearest(key record.Key, members []*member) []*member {
	return slices.SortedStableFunc(slices.Values(members), func(a, b *member) int {
		switch {
		case a.ringPositions.IsNearer(key, b.ringPositions):
			return -1
		case b.ringPositions.IsNearer(key, a.ringPositions):
			return 1
		}
		return 0
	})
}

// selectRemovable returns those of candidates, which are staying, without which every ring keeps a full group.
func (s *simulation) selectRemovable(candidates []*member) (removable []*member) {
	stayingCounts := make([]int, s.networkFile.GetRingCount())
	addMember := func(m *member, delta int) {
		for ringIndex := range stayingCounts {
			if m.certificate.RingPrefixes.HasRing(ringIndex) {
				stayingCounts[ringIndex] += delta
			}
		}
	}
	for _, m := range s.selectMembers((*member).isStaying) {
		addMember(m, 1)
	}
	for _, m := range candidates {
		if addMember(m, -1); slices.Min(stayingCounts) >= groupSize {
			removable = append(removable, m)
		} else {
			addMember(m, 1)
		}
	}
	return removable
}
