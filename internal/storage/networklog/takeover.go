package networklog

import (
	"bytes"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	// prefixSize is the number of bytes of a key that a log has for each end of a range.
	prefixSize      = 4
	prefixRangeSize = 2 * prefixSize
)

// takeover is the keys that a joining member has added to its reach at one time.
type takeover struct {
	time time.Duration
	// ranges is as in the entry.
	ranges []byte
}

func (t takeover) overlaps(keys record.Range) bool {
	first, last := byteOrder.Uint32(keys.First[:]), byteOrder.Uint32(keys.Last[:])
	for bounds := range slices.Chunk(t.ranges, prefixRangeSize) {
		if byteOrder.Uint32(bounds) <= last && first <= byteOrder.Uint32(bounds[prefixSize:]) {
			return true
		}
	}
	return false
}

// roundInward returns the keys of reach whose whole prefix is in it, so that a log never shows more than was taken over.
func roundInward(reach record.RangeSet) (rounded record.RangeSet) {
	for _, keys := range reach {
		first, last := int64(byteOrder.Uint32(keys.First[:])), int64(byteOrder.Uint32(keys.Last[:]))
		inner := record.FullRange
		if !bytes.Equal(keys.First[prefixSize:], inner.First[prefixSize:]) {
			first++
		}
		if !bytes.Equal(keys.Last[prefixSize:], inner.Last[prefixSize:]) {
			last--
		}
		if first <= last {
			byteOrder.PutUint32(inner.First[:], uint32(first))
			byteOrder.PutUint32(inner.Last[:], uint32(last))
			rounded = append(rounded, inner)
		}
	}
	return rounded
}

// encodeAddedKeys returns the ranges of a takeover that extends previous to reach.
func encodeAddedKeys(previous, reach record.RangeSet) (ranges []byte) {
	for _, keys := range roundInward(reach).Subtract(roundInward(previous)) {
		ranges = append(append(ranges, keys.First[:prefixSize]...), keys.Last[:prefixSize]...)
	}
	return ranges
}

// areValidRanges reports whether ranges may follow the member of a takeover entry.
func areValidRanges(ranges []byte) bool {
	for bounds := range slices.Chunk(ranges, prefixRangeSize) {
		if len(bounds) < prefixRangeSize || byteOrder.Uint32(bounds) > byteOrder.Uint32(bounds[prefixSize:]) {
			return false
		}
	}
	return len(ranges) > 0
}
