package memberview

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

// subtractResponsibilities returns, for each member, the part of keys for which it is responsible in a but not in b.
func subtractResponsibilities(a, b *View, keys record.RangeSet) map[placement.Position]record.RangeSet {
	differences := map[placement.Position]record.RangeSet{}
	for _, member := range a.ListMembers() {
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
		table := newTable(t, members)
		previous := beginChange(nil, members[0], table).BuildView()
		for step := range 2 { // The second step starts with limited reaches.
			for range random.IntN(12) {
				drawChange(table, members, random.IntN(len(members)), random)
			}
			change := beginChange(previous, members[0], table)
			change.Compute()
			next := New(change.Self, listPresent(members), ringCount)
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
