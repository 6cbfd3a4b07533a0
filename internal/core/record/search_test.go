package record

import (
	"encoding/binary"
	"fmt"
	"testing"
)

func BenchmarkOverlaps(b *testing.B) {
	newKey := func(value int) (key Key) {
		binary.BigEndian.PutUint32(key[:], uint32(value))
		return key
	}
	for _, rangeCount := range []int{1, 32, 1024} {
		var set RangeSet
		queries := make([]Range, 64)
		for index := range rangeCount {
			set = append(set, Range{First: newKey(4 * index), Last: newKey(4*index + 1)})
		}
		for index := range queries {
			queries[index] = Span(newKey(index * 7919 % (4 * rangeCount)))
		}
		b.Run(fmt.Sprint(rangeCount), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				set.Overlaps(queries[index%len(queries)])
			}
		})
	}
}
