package memberview

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

// drawChange gives the member at index of members another state or reach, and returns the change from previous, whose node is members[0].
func drawChange(previous *View, members []*identity.Member, index int, random *rand.Rand) *Change {
	changed := *members[index]
	states := []identity.State{identity.StateActive, identity.StateActive, identity.StateActive, identity.StateJoining, identity.StateJoining, identity.StateLeaving, identity.StateDeparted}
	if changed.State, changed.Reach = states[random.IntN(len(states))], nil; changed.State == identity.StateJoining {
		first := random.IntN(255)
		changed.Reach = record.RangeSet{{First: record.Key{byte(first)}, Last: record.Key{byte(first + 1 + random.IntN(255-first))}}}
	}
	members[index] = &changed
	return &Change{Previous: previous, Self: members[0], Present: slices.DeleteFunc(slices.Clone(members), func(member *identity.Member) bool { return !member.IsPresent() })}
}

func TestDerivedViewEqualsANewOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range []struct{ memberCount, ringCount int }{{9, 1}, {60, 1}, {12, 4}, {120, 8}} {
		members := fakemember.NewOnRings(size.memberCount, size.ringCount)
		view := New(members[0], slices.Clone(members), placement.NewRings(size.ringCount, nil))
		for step := range 400 {
			change := drawChange(view, members, random.IntN(len(members))*min(step%8, 1), random)
			change.Compute()
			actual, expected := change.Next, New(change.Self, change.Present, view.PresentRing)
			if !slices.Equal(actual.Responsibility, expected.Responsibility) || !slices.Equal(actual.Retained, expected.Retained) {
				t.Fatalf("%+v, step %d: the ranges are %v and %v, expected %v and %v", size, step, actual.Responsibility, actual.Retained, expected.Responsibility, expected.Retained)
			}
			exits, entries := listGroupExits(view, expected), compareGroups(expected, view, expected.ListTrackedKeys()).holders
			if !reflect.DeepEqual(change.Exits, exits) || !reflect.DeepEqual(change.Entries, entries) {
				t.Fatalf("%+v, step %d: the exits and entries are %v and %v, expected %v and %v", size, step, change.Exits, change.Entries, exits, entries)
			}
			view = actual
		}
	}
}

// BenchmarkChange changes one member at a time.
func BenchmarkChange(b *testing.B) {
	for name, memberCount := range map[string]int{"40": 40, "1000": 1000, "40000": 40_000} {
		b.Run(name, func(b *testing.B) {
			random, members := rand.New(rand.NewPCG(1, 1)), fakemember.NewOnRings(memberCount, 32)
			view := New(members[0], slices.Clone(members), placement.NewRings(32, nil))
			for b.Loop() {
				change := drawChange(view, members, 1+random.IntN(memberCount-1), random)
				change.Compute()
				view = change.Next
			}
		})
	}
}
