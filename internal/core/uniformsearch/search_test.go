package uniformsearch

import (
	"math/bits"
	"math/rand/v2"
	"testing"
)

func TestFindFirstFromAnyEstimate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for count := range 70 {
		for expected := range count + 1 {
			for range 20 {
				readCount := 0
				actual := FindFirst(count, random.Uint64(), func(index int) bool {
					if readCount++; index < 0 || index >= count {
						t.Fatalf("read of index %d among %d keys", index, count)
					}
					return index >= expected
				})
				if actual != expected || readCount > 2*bits.Len(uint(count)) {
					t.Fatalf("FindFirst() = %d after %d reads among %d keys, expected %d", actual, readCount, count, expected)
				}
			}
		}
	}
}
