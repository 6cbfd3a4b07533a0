package memberview

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

// buildViewWithEvictions returns a view in which a random evictedRatio of members is evicted.
func buildViewWithEvictions(members []*identity.Member, evictedRatio float64, random *rand.Rand) *View {
	members = slices.Clone(members)
	for index, member := range members[1:] {
		if random.Float64() < evictedRatio {
			members[1+index] = fakemember.ForgeEviction(*member)
		}
	}
	return New(members[0], members, members[0].Certificate.RingPrefixes.GetRingCount())
}

// scanEvictedNear is listEvictedNear without an index.
func (v *View) scanEvictedNear(keys record.Range, activeCount int) []*identity.Member {
	nearFirst, nearLast := v.newNearbyFilter(keys.First, activeCount), v.newNearbyFilter(keys.Last, activeCount)
	return slices.DeleteFunc(v.ListEvicted(), func(member *identity.Member) bool {
		return !nearFirst.contains(member) && !nearLast.contains(member)
	})
}

func drawSmallRange(random *rand.Rand) record.Range {
	first := record.Key{byte(random.Uint32()), byte(random.IntN(128))}
	return record.Range{First: first, Last: record.Key{first[0], first[1] + byte(random.IntN(128))}}
}

func TestEvictionIndexAgreesWithAScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, ringCount := range []int{1, 8} {
		members := fakemember.NewOnRings(200, ringCount)
		for range 50 {
			view := buildViewWithEvictions(members, random.Float64(), random)
			for range 10 {
				keys := drawSmallRange(random)
				if actual, expected := view.listEvictedNear(keys, nearbyActiveCount), view.scanEvictedNear(keys, nearbyActiveCount); !slices.Equal(actual, expected) {
					t.Fatalf("on %d rings, the index has %d members near %v, and the scan %d or others", ringCount, len(actual), keys, len(expected))
				}
			}
		}
	}
}

// BenchmarkNearbyEvictions has the 30,000 evictions that a node keeps in its table after a year.
func BenchmarkNearbyEvictions(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	view := buildViewWithEvictions(fakemember.NewOnRings(wideMemberCount+30_000, 32), 3.0/7, random)
	for name, list := range map[string]func(record.Range, int) []*identity.Member{"index": view.listEvictedNear, "scan": view.scanEvictedNear} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				list(drawSmallRange(random), nearbyActiveCount)
			}
		})
	}
}
