package store

import (
	"math/rand/v2"
	"testing"
)

func TestExtentSetMatchesBitmap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	toBitmap := func(extents ...extent) (bitmap uint64) {
		for _, current := range extents {
			bitmap |= 1<<current.end - 1<<current.start
		}
		return bitmap
	}
	drawExtents := func(count int) (extents []extent) {
		for range count {
			start := random.Uint32N(50)
			extents = append(extents, extent{start, start + 1 + random.Uint32N(12)})
		}
		return extents
	}
	for range 10_000 {
		first, second, probe := drawExtents(random.IntN(6)), drawExtents(random.IntN(6)), drawExtents(1)[0]
		difference, expected := extentSet{}.add(first...).subtract(extentSet{}.add(second...)), toBitmap(first...)&^toBitmap(second...)
		common := expected & toBitmap(probe)
		if toBitmap(difference...) != expected || difference.covers(probe) != (common == toBitmap(probe)) || difference.overlaps(probe) != (common != 0) {
			t.Fatalf("%v minus %v = %v, probed with %v", first, second, difference, probe)
		}
	}
}
