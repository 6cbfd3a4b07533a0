package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestNeighborhoodHasTheMembersThatListItsCenter(t *testing.T) {
	random, counts := rand.New(rand.NewPCG(1, 1)), map[bool]int{}
	for range 300 {
		ringCount, count := 1<<random.IntN(3), 1+random.IntN(4)
		members := make([]Holder, 2+random.IntN(60))
		for index, first := range random.Perm(256)[:len(members)] {
			members[index].Position = Position{byte(first)}
			prefixes := make([]uint32, ringCount)
			for ringIndex := range prefixes {
				prefixes[ringIndex] = uint32(random.IntN(8)) << 29 // Some are equal, and some zero.
			}
			if ringCount > 1 {
				members[index].Prefixes = NewRingPrefixes(prefixes)
			}
		}
		ring := NewRings(ringCount, slices.Clone(members)).deriveFrom(slices.Clone(members[:1+random.IntN(len(members))]))
		center := members[0]
		neighborhood := ring.FindNeighborhood(NewRingPositions(center.Position, center.Prefixes), count)
		for _, other := range members[1:] {
			positions := NewRingPositions(other.Position, other.Prefixes)
			expected := slices.Contains(ring.ListNeighbors(positions, count), center.Position)
			if actual := neighborhood.Contains(positions); actual != expected {
				t.Fatalf("with %d holders on %d rings and count %d, Contains = %t, expected %t", ring.Len(), ringCount, count, actual, expected)
			}
			counts[expected]++
		}
	}
	if min(counts[false], counts[true]) < 1000 {
		t.Errorf("the results are %v, expected 1000 of each", counts)
	}
}
