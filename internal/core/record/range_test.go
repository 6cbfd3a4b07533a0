package record

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
)

// listEdgeKeys returns the 8 lowest and the 8 highest keys, where wrap-around errors show.
func listEdgeKeys() (keys []Key) {
	for index := range byte(8) {
		keys = append(keys, Key{31: index})
	}
	for index := range byte(8) {
		key := FullRange.Last
		key[31] = 248 + index
		keys = append(keys, key)
	}
	return keys
}

func TestRangeSetMatchesMembership(t *testing.T) {
	random, keys := rand.New(rand.NewPCG(1, 2)), listEdgeKeys()
	drawSet := func() (set RangeSet, contains [16]bool) {
		for range random.IntN(4) {
			first := random.IntN(len(keys))
			last := first + random.IntN(len(keys)-first)
			set = set.Add(Range{First: keys[first], Last: keys[last]})
			for index := first; index <= last; index++ {
				contains[index] = true
			}
		}
		return set, contains
	}
	for range 2000 {
		a, inA := drawSet()
		b, inB := drawSet()
		for name, operation := range map[string]struct {
			result   RangeSet
			expected func(index int) bool
		}{
			"Add":        {a.Add(b...), func(index int) bool { return inA[index] || inB[index] }},
			"Subtract":   {a.Subtract(b), func(index int) bool { return inA[index] && !inB[index] }},
			"Intersect":  {a.Intersect(b), func(index int) bool { return inA[index] && inB[index] }},
			"Complement": {a.Complement(), func(index int) bool { return !inA[index] }},
		} {
			if !operation.result.IsValid() {
				t.Fatalf("%s(%v, %v) = %v, which is not canonical", name, a, b, operation.result)
			}
			for index, key := range keys {
				if actual := operation.result.Contains(key); actual != operation.expected(index) {
					t.Fatalf("%s(%v, %v).Contains(%v) = %v", name, a, b, key, actual)
				}
			}
		}
	}
}

func TestParseKey(t *testing.T) {
	expected := ComputeKey([]byte("filing"))
	if actual, err := ParseKey(strings.ToUpper(expected.String())); err != nil || actual != expected {
		t.Errorf("ParseKey(upper case) = %v, %v, expected %v", actual, err, expected)
	}
	for _, text := range []string{"", expected.String()[1:], expected.String() + "0", "g" + expected.String()[1:]} {
		if _, err := ParseKey(text); !errors.Is(err, ErrMalformedHex) {
			t.Errorf("ParseKey(%q) returned %v, expected ErrMalformedHex", text, err)
		}
	}
}

func TestKeyArithmeticCrossesWords(t *testing.T) {
	for index := range KeySize {
		var upper, lower Key
		upper[index] = 1
		copy(lower[index+1:], FullRange.Last[:])
		next, _ := lower.Next()
		previous, _ := upper.Previous()
		if next != upper || previous != lower || lower.Compare(upper) != -1 || upper.Compare(lower) != 1 || upper.Compare(next) != 0 {
			t.Errorf("%v has successor %v, and %v has predecessor %v and compares as %d with the first", lower, next, upper, previous, upper.Compare(lower))
		}
	}
}
