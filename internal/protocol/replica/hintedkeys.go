package replica

import (
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// MaxHintedRangeCount bounds the hints of all entry nodes together. A node of the target network misses about 1,700 writes before it is evicted.
const MaxHintedRangeCount = 4096

// AddHintedKeys returns a superset of hinted and keys with at most maxCount ranges: single keys while they fit, and then whole rings.
func AddHintedKeys(hinted record.RangeSet, keys []record.Range, ringCount, maxCount int) record.RangeSet {
	if len(keys) == 1 && hinted.Covers(keys[0]) {
		return hinted
	}
	if hinted = hinted.Add(keys...); len(hinted) > maxCount {
		return ExpandToRings(hinted, ringCount)
	}
	return hinted
}

// ExpandToRings returns the keys of the rings that keys touches.
func ExpandToRings(keys record.RangeSet, ringCount int) record.RangeSet {
	findRing := func(key record.Key) record.Range {
		return placement.GetRingRange(placement.FindRingIndex(key, ringCount), ringCount)
	}
	rings := make([]record.Range, len(keys))
	for index, part := range keys {
		rings[index] = record.Range{First: findRing(part.First).First, Last: findRing(part.Last).Last}
	}
	return record.RangeSet(nil).Add(rings...)
}
