package health

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	pointCount     = 1 << 32
	packedSpanSize = 8
)

// Span is the keys whose top 32 bits are at least Start and below End. Adjacent key ranges give adjacent spans.
type Span struct{ Start, End uint64 }

// NewSpan rounds both ends of keys down.
func NewSpan(keys record.Range) Span {
	span := Span{Start: uint64(binary.BigEndian.Uint32(keys.First[:])), End: pointCount}
	if next, ok := keys.Last.Next(); ok {
		span.End = uint64(binary.BigEndian.Uint32(next[:]))
	}
	return span
}

// GetShare returns the fraction of all keys that is in s.
func (s Span) GetShare() float64 { return float64(s.End-s.Start) / pointCount }

// Spans is a set of keys as ascending, disjoint spans. It takes an eighth of the size of a record.RangeSet in a message.
type Spans []Span

// NewSpans rounds each range of keys, and leaves out those that become empty.
func NewSpans(keys record.RangeSet) (spans Spans) {
	for _, current := range keys {
		if span := NewSpan(current); span.Start < span.End {
			spans = append(spans, span)
		}
	}
	return spans
}

// Pack returns the form of s in a message.
func (s Spans) Pack() (packed []byte) {
	for _, span := range s {
		packed = binary.BigEndian.AppendUint64(packed, span.Start<<32|(span.End-1))
	}
	return packed
}

// UnpackSpans reverses Pack. It ignores spans that are out of order.
func UnpackSpans(packed []byte) (spans Spans) {
	spans = slices.Grow(spans, len(packed)/packedSpanSize)
	for previousEnd := uint64(0); len(packed) >= packedSpanSize; packed = packed[packedSpanSize:] {
		span := Span{Start: uint64(binary.BigEndian.Uint32(packed)), End: uint64(binary.BigEndian.Uint32(packed[4:])) + 1}
		if previousEnd <= span.Start && span.Start < span.End {
			spans, previousEnd = append(spans, span), span.End
		}
	}
	return spans
}

// GetShare returns the fraction of all keys that is in s.
func (s Spans) GetShare() (share float64) {
	for _, span := range s {
		share += span.GetShare()
	}
	return share
}

// countCopies groups the keys of within by the number of holdings that contain them, as fractions of all keys.
func countCopies(within Span, holdings []Spans) (shares api.CopyShares) {
	// An edge is a point shifted left by one bit. The lowest bit is set where a span starts.
	edges := append(make([]uint64, 0, 2*quorum.GroupSize+1), within.End<<1)
	for _, spans := range holdings {
		// A member has a span on each ring, and usually one of them overlaps a cell.
		firstIndex := sort.Search(len(spans), func(index int) bool { return spans[index].End > within.Start })
		for _, span := range spans[firstIndex:] {
			if span.Start >= within.End {
				break
			}
			if start, end := max(span.Start, within.Start), min(span.End, within.End); start < end {
				edges = append(edges, start<<1|1, end<<1)
			}
		}
	}
	slices.Sort(edges)
	copyCount, previous := 0, within.Start
	for _, edge := range edges {
		shares[min(copyCount, quorum.GroupSize)] += Span{previous, edge >> 1}.GetShare()
		copyCount, previous = copyCount+2*int(edge&1)-1, edge>>1
	}
	return shares
}
