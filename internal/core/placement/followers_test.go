package placement

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestFollowersFormOneCycle(t *testing.T) {
	for _, holderCount := range []int{1, 2, 7, 8, 40} {
		holders := listFounders(holderCount, 4)
		holders[0].Reach = record.RangeSet{GetRingRange(1, 4)}
		ring := NewRings(4, holders)
		for cell := range ring.SplitCells(record.RangeSet{record.FullRange}) {
			for _, member := range cell.Group {
				followers := ring.ListFollowers(cell.Range.First, member)
				cycle := append(slices.Clone(followers), member)
				if !slices.Equal(slices.SortedFunc(slices.Values(cycle), Position.Compare), cell.Group) {
					t.Fatalf("%d holders: %v and its followers are %v, expected %v", holderCount, member, cycle, cell.Group)
				}
				if actual := ring.ListFollowers(cell.Range.Last, cycle[0]); !slices.Equal(actual, cycle[1:]) {
					t.Fatalf("%d holders: the followers of %v are %v, expected %v", holderCount, cycle[0], actual, cycle[1:])
				}
			}
		}
	}
}

func TestFirstFollowersAreFewOnEachRing(t *testing.T) {
	const ringCount, maxCountPerRing = 4, 4
	holders := listFounders(400, ringCount)
	ring, self, peers := NewRings(ringCount, holders), holders[0].Position, map[Position]bool{}
	for cell := range ring.SplitCells(ring.FindResponsibility(self)) {
		for _, follower := range ring.ListFollowers(cell.Range.First, self)[:2] {
			peers[follower] = true
		}
	}
	if len(peers) > maxCountPerRing*ringCount {
		t.Errorf("the first 2 followers in all cells are %d members, expected at most %d", len(peers), maxCountPerRing*ringCount)
	}
}
