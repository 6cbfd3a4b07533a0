package memberview

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

const wideMemberCount = 40_000

// BenchmarkWideView builds a view of 32 rings at a start, after a newcomer's first record, and after any other change.
func BenchmarkWideView(b *testing.B) {
	members, empty := fakemember.NewOnRings(wideMemberCount, 32), placement.NewRings(32, nil)
	for name, base := range map[string]*placement.Ring{
		"start": empty, "newcomer": New(members[1], members[1:], empty).PresentRing, "change": New(members[1], members, empty).PresentRing,
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				New(members[1], members, base).IsInNeighborhood(members[0])
			}
		})
	}
}
