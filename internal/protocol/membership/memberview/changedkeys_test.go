package memberview

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

// subtractResponsibilities returns, for each member, the part of keys for which it is responsible in a but not in b.
func subtractResponsibilities(a, b *View, keys record.RangeSet) map[placement.Position]record.RangeSet {
	differences := map[placement.Position]record.RangeSet{}
	for _, member := range a.Members {
		position := member.Position()
		if difference := a.Ring.FindResponsibility(position).Subtract(b.Ring.FindResponsibility(position)).Intersect(keys); len(difference) > 0 {
			differences[position] = difference
		}
	}
	return differences
}

func indexKeysByPosition(holders []voting.FormerHolder) map[placement.Position]record.RangeSet {
	keys := map[placement.Position]record.RangeSet{}
	for _, holder := range holders {
		keys[holder.Position] = holder.Keys
	}
	return keys
}

func TestChangeHasExactlyTheChangedKeys(t *testing.T) {
	const ringCount = 4
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		members := fakemember.NewOnRings(2+random.IntN(80), ringCount)
		previous := New(members[0], slices.Clone(members), placement.NewRings(ringCount, nil))
		for step := range 2 { // The second step starts with limited reaches.
			change := &Change{Previous: previous, Self: previous.Self, Present: slices.Clone(previous.Members)}
			for range random.IntN(12) {
				change = drawChange(previous, members, random.IntN(len(members)), random)
			}
			change.Compute()
			next := New(change.Self, change.Present, placement.NewRings(ringCount, nil))
			expected := subtractResponsibilities(previous, next, next.ListTrackedKeys().Add(previous.ListTrackedKeys()...))
			if actual := indexKeysByPosition(change.Exits); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed %d, step %d: the exits are %v, expected %v", seed, step, actual, expected)
			}
			expected = subtractResponsibilities(next, previous, next.ListTrackedKeys())
			if actual := indexKeysByPosition(change.Entries); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed %d, step %d: the entries are %v, expected %v", seed, step, actual, expected)
			}
			previous = change.Next
		}
	}
}
