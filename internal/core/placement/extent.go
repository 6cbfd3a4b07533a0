package placement

import (
	"math"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Extent bounds the distance of a set of keys from a member's position on each of its rings. Each increment doubles the bound.
type Extent uint8

const (
	// UnboundedExtent contains every key, also those of other rings.
	UnboundedExtent Extent = 0
	// MaxExtent is a quarter of a ring on each side. Greater values are unbounded.
	MaxExtent Extent = 63
)

// ListKeysWithin returns the keys within extent of p.
func (p RingPositions) ListKeysWithin(extent Extent) (keys record.RangeSet) {
	if extent == UnboundedExtent || extent > MaxExtent {
		return record.RangeSet{record.FullRange}
	}
	ringCount, radius := p.prefixes.GetRingCount(), uint64(1)<<(extent-1)
	for ringIndex := range ringCount {
		point, isOnRing := p.getPoint(ringIndex)
		if !isOnRing {
			continue
		}
		first := toKey(uint256{w3: point.w3 - radius}, ringIndex, ringCount)
		last := toKey(uint256{point.w3 + radius, math.MaxUint64, math.MaxUint64, math.MaxUint64}, ringIndex, ringCount)
		if ring := GetRingRange(ringIndex, ringCount); record.IsLess(&last, &first) {
			keys = record.AppendRange(record.AppendRange(keys, record.Range{First: ring.First, Last: last}), record.Range{First: first, Last: ring.Last})
		} else {
			keys = record.AppendRange(keys, record.Range{First: first, Last: last})
		}
	}
	return keys
}
