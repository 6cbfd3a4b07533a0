package record

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRoundedRangesAreCompactAndRoundTrip(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for index := range 1000 {
		var keys [2]Key
		_, _ = random.Read(keys[0][:])
		sharedSize := copy(keys[1][:index%(KeySize+1)], keys[0][:])
		_, _ = random.Read(keys[1][sharedSize:])
		slices.SortFunc(keys[:], Key.Compare)
		exact := Span(keys[:]...)
		rounded := RangeSet{exact.RoundInward()}
		if !(RangeSet{exact}).Covers(rounded[0]) || !rounded.Covers(Span(exact.Interpolate(1, 65536), exact.Interpolate(65535, 65536))) {
			t.Fatalf("%v rounds to %v, expected nearly all of it and nothing else", exact, rounded)
		}
		for maxSize, expected := range map[int]RangeSet{2*KeySize + 3: {exact}, 2 * (sharedSize + 6): rounded, 0: nil, 11: {FullRange.RoundInward()}} {
			packed, _ := expected.MarshalBinary()
			var actual RangeSet
			if err := actual.UnmarshalBinary(packed); err != nil || !slices.Equal(actual, expected) || len(packed) > maxSize {
				t.Fatalf("%v decodes from %d bytes as %v with error %v, expected itself from at most %d", expected, len(packed), actual, err, maxSize)
			}
			for size := 1; size < len(packed); size++ {
				if actual.UnmarshalBinary(packed[:size]) == nil {
					t.Fatalf("the first %d bytes of %x decode, expected an error", size, packed)
				}
			}
		}
	}
}
