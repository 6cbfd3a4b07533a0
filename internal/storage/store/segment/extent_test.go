package segment

import (
	"math/rand/v2"
	"testing"
)

func TestExtentSetMatchesBitmap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	toBitmap := func(extents ...Extent) (bitmap uint64) {
		for _, current := range extents {
			bitmap |= 1<<current.End - 1<<current.Start
		}
		return bitmap
	}
	drawExtents := func(count int) (extents []Extent) {
		for range count {
			start := random.Uint32N(50)
			extents = append(extents, Extent{start, start + 1 + random.Uint32N(12)})
		}
		return extents
	}
	for range 10_000 {
		first, second, probe := drawExtents(random.IntN(6)), drawExtents(random.IntN(6)), drawExtents(1)[0]
		difference, expected := ExtentSet{}.Add(first...).Subtract(ExtentSet{}.Add(second...)), toBitmap(first...)&^toBitmap(second...)
		common := expected & toBitmap(probe)
		if toBitmap(difference...) != expected || difference.Covers(probe) != (common == toBitmap(probe)) || difference.Overlaps(probe) != (common != 0) {
			t.Fatalf("%v minus %v = %v, probed with %v", first, second, difference, probe)
		}
	}
}
