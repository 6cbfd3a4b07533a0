package memberview

import (
	"crypto/sha512"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

// drawChange gives the member at index of members another state or reach, and stores that in table.
func drawChange(table *membertable.Table, members []*identity.Member, index int, random *rand.Rand) {
	changed := *members[index]
	states := []identity.State{identity.StateActive, identity.StateActive, identity.StateActive, identity.StateJoining, identity.StateJoining, identity.StateLeaving, identity.StateDeparted}
	if changed.State, changed.Reach = states[random.IntN(len(states))], nil; changed.State == identity.StateJoining {
		first := random.IntN(255)
		changed.Reach = record.RangeSet{{First: record.Key{byte(first)}, Last: record.Key{byte(first + 1 + random.IntN(255-first))}}}
	}
	members[index] = replaceMember(table, changed)
}

// replaceMember stores member with a new signature, whatever record table has at its position.
func replaceMember(table *membertable.Table, member identity.Member) *identity.Member {
	member.Signature = sha512.Sum512(member.Signature[:])
	table.RemoveMember(member.Position())
	table.StoreMember(&member, 0, time.Time{})
	return &member
}

// newTable returns a table that has members in its base.
func newTable(t testing.TB, members []*identity.Member) *membertable.Table {
	table := membertable.New(0, members[0].Certificate.RingPrefixes.GetRingCount())
	for _, member := range members {
		table.StoreMember(member, 0, time.Time{})
	}
	compactTable(t, table)
	return table
}

func compactTable(t testing.TB, table *membertable.Table) {
	compaction := table.BeginCompaction()
	content, err := compaction.EncodeBase()
	base, openErr := memberbase.Open(content, memberbase.ComputeHash(content), nil)
	if err := errors.Join(err, openErr); err != nil {
		t.Fatal(err)
	}
	table.FinishCompaction(compaction, base)
}

func isEvenPosition(position placement.Position) bool { return position[31]%2 == 0 }

// beginChange returns the change from previous, which may be nil, to the view of self in table.
func beginChange(previous *View, self *identity.Member, table *membertable.Table) *Change {
	return &Change{Previous: previous, Self: self, Table: table.TakeSnapshot(), IsFounder: isEvenPosition, Retirement: table.Retirement}
}

func listPresent(members []*identity.Member) []*identity.Member {
	return slices.DeleteFunc(slices.Clone(members), func(member *identity.Member) bool { return !member.IsPresent() })
}

func TestDerivedViewEqualsANewOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range []struct{ memberCount, ringCount int }{{9, 1}, {60, 1}, {12, 4}, {120, 8}} {
		members := fakemember.NewOnRings(size.memberCount, size.ringCount)
		table := newTable(t, members)
		view := beginChange(nil, members[0], table).BuildView()
		for step := range 400 {
			drawChange(table, members, random.IntN(len(members))*min(step%8, 1), random)
			change := beginChange(view, members[0], table)
			change.Compute()
			actual, expected := change.Next, New(change.Self, listPresent(members), size.ringCount)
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
			table := newTable(b, members)
			view := beginChange(nil, members[0], table).BuildView()
			for b.Loop() {
				drawChange(table, members, 1+random.IntN(memberCount-1), random)
				change := beginChange(view, members[0], table)
				change.Compute()
				view = change.Next
			}
		})
	}
}
