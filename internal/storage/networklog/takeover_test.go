package networklog

import (
	"math/rand/v2"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// The takeovers of a join have no key outside its reach, and each key of it whose prefix lies wholly within.
func TestTakeoversMatchTheReach(t *testing.T) {
	var keys []record.Key
	for _, prefix := range []uint32{0, 1, 2, 3, 4, 1<<32 - 2, 1<<32 - 1} {
		for _, key := range []record.Key{record.FullRange.First, {prefixSize: 1}, record.FullRange.Last} {
			byteOrder.PutUint32(key[:], prefix)
			keys = append(keys, key)
		}
	}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var reach record.RangeSet
		var logged takeover
		for range 3 {
			first, last := random.IntN(len(keys)), random.IntN(len(keys))
			next := reach.Add(record.Span(keys[min(first, last)], keys[max(first, last)]))
			logged.ranges, reach = append(logged.ranges, encodeAddedKeys(reach, next)...), next
		}
		for index, key := range keys {
			if expected := reach.Covers(record.Span(keys[index/3*3], keys[index/3*3+2])); logged.overlaps(record.Span(key)) != expected {
				t.Fatalf("seed %d: overlaps(%s) = %t for the reach %v", seed, key, !expected, reach)
			}
		}
	}
}
