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

func TestFindChangedRings(t *testing.T) {
	const ringCount = 4
	unchangedCount := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		holders := listFounders(2+random.IntN(80), ringCount)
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
		changedCount := random.IntN(12)
		for rank, index := range random.Perm(len(holders)) {
			variant := drawVariant(holders[index])
			before = append(before, variant...)
			if rank < changedCount {
				variant = drawVariant(holders[index])
			}
			after = append(after, variant...)
		}
		ring := NewRings(ringCount, before)
		for _, other := range []*Ring{ring.deriveFrom(after), NewRings(ringCount, after)} {
			differing := listDifferingKeys(ring, other)
			for _, holder := range holders {
				position := holder.Position
				changed := other.FindChangedRings(ring, NewRingPositions(position, holder.Prefixes))
				retained, otherRetained := ring.WithHolder(position, holder.Prefixes).FindResponsibility(position), other.WithHolder(position, holder.Prefixes).FindResponsibility(position)
				if missed := differing.Intersect(retained.Add(otherRetained...)).Subtract(changed); len(missed) > 0 || !slices.Equal(retained.Subtract(changed), otherRetained.Subtract(changed)) {
					t.Fatalf("seed %d: the changed rings %v of %s omit a change; the groups differ in %v", seed, changed, position, missed)
				}
				if actual, expected := other.UpdateResponsibility(position, ring.FindResponsibility(position), changed), other.FindResponsibility(position); !slices.Equal(actual, expected) {
					t.Fatalf("seed %d: the updated responsibility of %s is %v, expected %v", seed, position, actual, expected)
				}
				if len(differing) > 0 && len(changed) == 0 {
					unchangedCount++
				} else if changedCount == 0 && len(changed) > 0 {
					t.Fatalf("seed %d: equal rings differ in %v", seed, changed)
				}
			}
		}
	}
	if unchangedCount == 0 {
		t.Error("every change concerned every holder")
	}
}

func TestFindChangedRingsAfterAChangeOfPrefixes(t *testing.T) {
	holders := listFounders(20, 4)
	ring := NewRings(4, holders)
	holders[0].Prefixes = NewRingPrefixes([]uint32{1, 2, 3, 4})
	if actual := ring.FindChangedRings(ring.deriveFrom(holders), NewRingPositions(holders[0].Position, holders[0].Prefixes)); !actual.Covers(record.FullRange) {
		t.Errorf("FindChangedRings() = %v, expected every key", actual)
	}
}
