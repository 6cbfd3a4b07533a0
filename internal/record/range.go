package record

import (
	"bytes"
	"math/big"
	"slices"
	"sort"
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
func (r Range) IsValid() bool { return r.First.Compare(r.Last) <= 0 }

// Contains reports whether key is in r.
func (r Range) Contains(key Key) bool { return r.First.Compare(key) <= 0 && key.Compare(r.Last) <= 0 }

// Intersect returns the keys in both r and other, and false if there are none.
func (r Range) Intersect(other Range) (Range, bool) {
	if other.First.Compare(r.First) > 0 {
		r.First = other.First
	}
	if other.Last.Compare(r.Last) < 0 {
		r.Last = other.Last
	}
	return r, r.IsValid()
}

// After returns the keys of r that are greater than key, and false if there are none.
func (r Range) After(key Key) (Range, bool) {
	next, ok := key.Next()
	if !ok {
		return Range{}, false
	}
	return r.Intersect(Range{First: next, Last: r.Last})
}

// RangeSet is a set of keys as ascending ranges that neither overlap nor touch. Its methods never modify the receiver.
type RangeSet []Range

// IsValid reports whether s has the canonical form that its methods assume.
func (s RangeSet) IsValid() bool {
	for index, current := range s {
		if !current.IsValid() || index > 0 && !isSeparated(s[index-1], current) {
			return false
		}
	}
	return true
}

// isSeparated reports whether at least one key lies between the end of lower and the start of upper.
func isSeparated(lower, upper Range) bool {
	next, ok := lower.Last.Next()
	return ok && next.Compare(upper.First) < 0
}

// Contains reports whether key is in s.
func (s RangeSet) Contains(key Key) bool { return s.Covers(Range{First: key, Last: key}) }

// Covers reports whether every key of r is in s.
func (s RangeSet) Covers(r Range) bool {
	index := s.Search(r.Last)
	return index < len(s) && s[index].First.Compare(r.First) <= 0
}

// Overlaps reports whether any key of r is in s.
func (s RangeSet) Overlaps(r Range) bool {
	index := s.Search(r.First)
	return index < len(s) && s[index].First.Compare(r.Last) <= 0
}

// Search returns the index of the first range that ends at or after key, or len(s) if there is none.
func (s RangeSet) Search(key Key) int {
	return sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].Last[:], key[:]) >= 0 })
}

// Add returns the union of s and ranges.
func (s RangeSet) Add(ranges ...Range) RangeSet {
	compareFirst := func(a, b Range) int { return a.First.Compare(b.First) }
	if !slices.IsSortedFunc(ranges, compareFirst) {
		ranges = slices.SortedFunc(slices.Values(ranges), compareFirst)
	}
	union := slices.Grow(RangeSet(nil), len(s)+len(ranges))
	for len(s)+len(ranges) > 0 {
		if len(ranges) == 0 || len(s) > 0 && compareFirst(s[0], ranges[0]) < 0 {
			union, s = AppendRange(union, s[0]), s[1:]
		} else {
			union, ranges = AppendRange(union, ranges[0]), ranges[1:]
		}
	}
	return union
}

// AppendRange adds next, which starts at or after every range of set, and modifies set as append does.
func AppendRange(set RangeSet, next Range) RangeSet {
	if len(set) == 0 || isSeparated(set[len(set)-1], next) {
		return append(set, next)
	}
	if last := &set[len(set)-1]; next.Last.Compare(last.Last) > 0 {
		last.Last = next.Last
	}
	return set
}

// Complement returns the keys that are not in s.
func (s RangeSet) Complement() RangeSet { return RangeSet{FullRange}.Subtract(s) }

// Subtract returns the keys of s that are not in other.
func (s RangeSet) Subtract(other RangeSet) (difference RangeSet) {
	for index, remainder := range s {
		hasRemainder := true
		for other = other[other.Search(remainder.First):]; len(other) > 0 && other[0].First.Compare(remainder.Last) <= 0; other = other[1:] {
			if other[0].First.Compare(remainder.First) > 0 {
				previous, _ := other[0].First.Previous()
				difference = append(slices.Grow(difference, len(s)-index), Range{First: remainder.First, Last: previous})
			}
			if remainder, hasRemainder = remainder.After(other[0].Last); !hasRemainder {
				break
			}
		}
		if hasRemainder {
			difference = append(slices.Grow(difference, len(s)-index), remainder)
		}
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
