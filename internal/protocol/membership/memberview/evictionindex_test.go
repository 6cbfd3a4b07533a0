package memberview

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

// buildViewWithEvictions returns a view in which a random evictedRatio of members is evicted. previous may be nil.
func buildViewWithEvictions(previous *View, members []*identity.Member, evictedRatio float64, random *rand.Rand) *View {
	change := Change{Previous: previous, Self: members[0], Present: members[:1:1]}
	for _, member := range members[1:] {
		if random.Float64() < evictedRatio {
			change.Evicted = append(change.Evicted, fakemember.ForgeEviction(*member))
		} else {
			change.Present = append(change.Present, member)
		}
	}
	return change.BuildView(placement.NewRings(members[0].Certificate.RingPrefixes.GetRingCount(), nil))
}

// scanEvictedNear is listEvictedNear without an index.
func (v *View) scanEvictedNear(keys record.Range, activeCount int) []*identity.Member {
	isNearFirst, isNearLast := v.newNearbyFilter(keys.First, activeCount), v.newNearbyFilter(keys.Last, activeCount)
	return slices.DeleteFunc(slices.Clone(v.Evicted), func(member *identity.Member) bool {
		positions := member.Certificate.GetRingPositions()
		return !isNearFirst(positions) && !isNearLast(positions)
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
		var view *View
		for range 50 {
			view = buildViewWithEvictions(view, members, random.Float64(), random)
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
	view := buildViewWithEvictions(nil, fakemember.NewOnRings(wideMemberCount+30_000, 32), 3.0/7, random)
	for name, list := range map[string]func(record.Range, int) []*identity.Member{"index": view.listEvictedNear, "scan": view.scanEvictedNear} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				list(drawSmallRange(random), nearbyActiveCount)
			}
		})
	}
}
