package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// listDifferingKeys compares the groups of every cell.
func listDifferingKeys(a, b *Ring) (keys record.RangeSet) {
	for cell := range a.SplitCells(record.RangeSet{record.FullRange}) {
		for part := range b.SplitCells(record.RangeSet{cell.Range}) {
			if !slices.Equal(cell.Group, part.Group) {
				keys = record.AppendRange(keys, part.Range)
			}
		}
	}
	return keys
}

func TestFindChangedKeys(t *testing.T) {
	const ringCount = 4
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		holders := listFounders(2+random.IntN(40), ringCount)
		// drawVariant returns nothing, holder, or holder with a limited reach.
		drawVariant := func(holder Holder) []Holder {
			switch random.IntN(4) {
			case 0:
				return nil
			case 1:
				ends := []record.Key{drawKey(random, 0), drawKey(random, 0)}
				slices.SortFunc(ends, record.Key.Compare)
				holder.Reach = record.RangeSet{{First: ends[0], Last: ends[1]}}
			}
			return []Holder{holder}
		}
		var before, after []Holder
		changedCount := random.IntN(2 * maxChangedMemberCount)
		for rank, index := range random.Perm(len(holders)) {
			variant := drawVariant(holders[index])
			before = append(before, variant...)
			if rank < changedCount {
				variant = drawVariant(holders[index])
			}
			after = append(after, variant...)
		}
		ring := NewRings(ringCount, before)
		for _, other := range []*Ring{ring.Derive(after), NewRings(ringCount, after)} {
			actual, expected := ring.FindChangedKeys(other), listDifferingKeys(ring, other)
			isFallback := changedCount > maxChangedMemberCount && slices.Equal(actual, record.RangeSet{record.FullRange})
			if !isFallback && !slices.Equal(actual, expected) {
				t.Fatalf("seed %d: FindChangedKeys() = %v, expected %v", seed, actual, expected)
			}
		}
	}
}

func TestFindChangedKeysAfterAChangeOfPrefixes(t *testing.T) {
	holders := listFounders(20, 4)
	ring := NewRings(4, holders)
	holders[0].Prefixes = NewRingPrefixes([]uint32{1, 2, 3, 4})
	if actual := ring.FindChangedKeys(ring.Derive(holders)); !actual.Covers(record.FullRange) {
		t.Errorf("FindChangedKeys() = %v, expected every key", actual)
	}
}
