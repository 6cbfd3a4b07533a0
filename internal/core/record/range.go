package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math/big"
	"slices"
)

// Range is the keys from First to Last, both included. It never wraps: First <= Last.
type Range struct {
	_     struct{} `cbor:",toarray"`
	First Key      `json:"first"`
	Last  Key      `json:"last"`
}

// FullRange contains every key.
var FullRange = Range{Last: Key(bytes.Repeat([]byte{0xff}, KeySize))}

// IsValid reports whether First <= Last.
func (r Range) IsValid() bool { return !IsLess(&r.Last, &r.First) }

// Contains reports whether key is in r.
func (r Range) Contains(key Key) bool { return !IsLess(&key, &r.First) && !IsLess(&r.Last, &key) }

// Intersect returns the keys in both r and other, and false if there are none.
func (r Range) Intersect(other Range) (Range, bool) {
	if IsLess(&r.First, &other.First) {
		r.First = other.First
	}
	if IsLess(&other.Last, &r.Last) {
		r.Last = other.Last
	}
	return r, !IsLess(&r.Last, &r.First)
}

// After returns the keys of r that are greater than key, and false if there are none.
func (r Range) After(key Key) (Range, bool) {
	next, ok := key.Next()
	if !ok {
		return Range{}, false
	}
	return r.Intersect(Range{First: next, Last: r.Last})
}

// RangeSet is a set of keys as ascending ranges that neither overlap nor touch. Its methods never modify the receiver,
// and may return it.
type RangeSet []Range

// IsValid reports whether s has the canonical form that its methods assume.
func (s RangeSet) IsValid() bool {
	for index, current := range s {
		if !current.IsValid() || index > 0 && !isSeparated(&s[index-1], &current) {
			return false
		}
	}
	return true
}

// isSeparated reports whether at least one key lies between the end of lower and the start of upper.
func isSeparated(lower, upper *Range) bool {
	if !IsLess(&lower.Last, &upper.First) {
		return false
	}
	next, _ := lower.Last.Next()
	return IsLess(&next, &upper.First)
}

// Contains reports whether key is in s.
func (s RangeSet) Contains(key Key) bool { return s.Covers(Range{First: key, Last: key}) }

// Covers reports whether every key of r is in s.
func (s RangeSet) Covers(r Range) bool {
	index := s.search(&r.Last)
	return index < len(s) && !IsLess(&r.First, &s[index].First)
}

// Overlaps reports whether any key of r is in s.
func (s RangeSet) Overlaps(r Range) bool {
	index := s.search(&r.First)
	return index < len(s) && !IsLess(&r.Last, &s[index].First)
}

// Search returns the index of the first range that ends at or after key, or len(s) if there is none.
func (s RangeSet) Search(key Key) int { return s.search(&key) }

// search is Search without a copy of key. The first word decides nearly every comparison.
func (s RangeSet) search(key *Key) int {
	low, prefix := 0, binary.BigEndian.Uint64(key[:])
	for high := len(s); low < high; {
		middle := int(uint(low+high) / 2)
		last := &s[middle].Last
		if lastPrefix := binary.BigEndian.Uint64(last[:]); lastPrefix < prefix || lastPrefix == prefix && IsLess(last, key) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// Add returns the union of s and ranges.
func (s RangeSet) Add(ranges ...Range) RangeSet {
	if len(s) > 0 && (len(ranges) == 0 || len(ranges) == 1 && s.Covers(ranges[0])) {
		return slices.Clip(s)
	}
	for index := 1; index < len(ranges); index++ {
		if IsLess(&ranges[index].First, &ranges[index-1].First) {
			ranges = slices.Clone(ranges)
			slices.SortFunc(ranges, func(a, b Range) int { return compareKeys(&a.First, &b.First) })
			break
		}
	}
	union := slices.Grow(RangeSet(nil), len(s)+len(ranges))
	for index := range ranges {
		count := 0
		for count < len(s) && IsLess(&s[count].First, &ranges[index].First) {
			count++
		}
		union, s = AppendRange(appendSet(union, s[:count]), ranges[index]), s[count:]
	}
	return appendSet(union, s)
}

// appendSet is AppendRange for each range of next.
func appendSet(set, next RangeSet) RangeSet {
	for len(next) > 0 && len(set) > 0 && !isSeparated(&set[len(set)-1], &next[0]) {
		set, next = AppendRange(set, next[0]), next[1:]
	}
	return append(set, next...)
}

// AppendRange adds next, which starts at or after every range of set, and modifies set as append does.
func AppendRange(set RangeSet, next Range) RangeSet {
	if len(set) == 0 || isSeparated(&set[len(set)-1], &next) {
		return append(set, next)
	}
	if last := &set[len(set)-1]; IsLess(&last.Last, &next.Last) {
		last.Last = next.Last
	}
	return set
}

// Complement returns the keys that are not in s.
func (s RangeSet) Complement() (complement RangeSet) {
	gap, hasGap := FullRange, true
	for index := range s {
		if last, ok := s[index].First.Previous(); ok {
			complement = append(slices.Grow(complement, len(s)-index+1), Range{First: gap.First, Last: last})
		}
		gap.First, hasGap = s[index].Last.Next()
	}
	if hasGap {
		complement = append(complement, gap)
	}
	return complement
}

// Subtract returns the keys of s that are not in other.
func (s RangeSet) Subtract(other RangeSet) (difference RangeSet) {
	if len(s) > 0 && (len(other) == 0 || len(other) == 1 && !s.Overlaps(other[0])) {
		return slices.Clip(s)
	}
	for len(s) > 0 {
		if other = other[other.Search(s[0].First):]; len(other) == 0 {
			return append(difference, s...)
		}
		if count := s.Search(other[0].First); count > 0 {
			difference, s = append(slices.Grow(difference, len(s)+1), s[:count]...), s[count:]
			continue
		}
		remainder, hasRemainder := s[0], true
		for ; len(other) > 0 && !IsLess(&remainder.Last, &other[0].First); other = other[1:] {
			if IsLess(&remainder.First, &other[0].First) {
				previous, _ := other[0].First.Previous()
				difference = append(slices.Grow(difference, len(s)), Range{First: remainder.First, Last: previous})
			}
			if hasRemainder = IsLess(&other[0].Last, &remainder.Last); !hasRemainder {
				break
			}
			remainder.First, _ = other[0].Last.Next()
		}
		if hasRemainder {
			difference = append(slices.Grow(difference, len(s)), remainder)
		}
		s = s[1:]
	}
	return difference
}

// Intersect returns the keys in both s and other.
func (s RangeSet) Intersect(other RangeSet) (intersection RangeSet) {
	if len(s) > len(other) {
		s, other = other, s
	}
	for _, current := range s {
		for _, candidate := range other[other.Search(current.First):] {
			shared, isShared := current.Intersect(candidate)
			if !isShared {
				break
			}
			intersection = append(intersection, shared)
		}
	}
	return intersection
}

// Interpolate returns the key that lies numerator/denominator of the way from First to Last, rounded down.
func (r Range) Interpolate(numerator, denominator int) (key Key) {
	first, offset := new(big.Int).SetBytes(r.First[:]), new(big.Int).SetBytes(r.Last[:])
	offset.Sub(offset, first).Mul(offset, big.NewInt(int64(numerator))).Div(offset, big.NewInt(int64(denominator)))
	offset.Add(offset, first).FillBytes(key[:])
	return key
}

// Span returns the smallest range that contains keys, which must be ascending and not empty.
func Span(keys ...Key) Range { return Range{First: keys[0], Last: keys[len(keys)-1]} }

// ListSortedRanges returns the keys of byRange in ascending order.
func ListSortedRanges[Value any](byRange map[Range]Value) []Range {
	return slices.SortedFunc(maps.Keys(byRange), func(a, b Range) int { return cmp.Or(a.First.Compare(b.First), a.Last.Compare(b.Last)) })
}
