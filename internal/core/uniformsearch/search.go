// Package uniformsearch searches sorted keys that are spread about evenly over all 64-bit values, such as hashes.
package uniformsearch

import (
	"math/bits"
	"sort"
)

// FindFirst is sort.Search for key. It starts at the index that key would have among evenly spaced keys, and doubles its steps from there,
// so its reads share a few cache lines. Keys in any other distribution take at most twice the reads of sort.Search.
func FindFirst(count int, key uint64, isAtOrAfter func(index int) bool) int {
	if count == 0 {
		return 0
	}
	estimate, _ := bits.Mul64(key, uint64(count))
	// The result is above low, and at most high.
	low, high := int(estimate), int(estimate)
	if isAtOrAfter(high) {
		for low--; low >= 0 && isAtOrAfter(low); {
			low, high = max(low-2*(high-low), -1), low
		}
	} else {
		for high++; high < count && !isAtOrAfter(high); {
			low, high = high, min(high+2*(high-low), count)
		}
	}
	return low + 1 + sort.Search(high-low-1, func(offset int) bool { return isAtOrAfter(low + 1 + offset) })
}
