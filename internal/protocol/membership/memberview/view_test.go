package memberview

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

const wideMemberCount = 40_000

// BenchmarkWideView builds a view of 32 rings at a start and after each kind of change, among 2,400 earlier newcomers and 4,000 evictions.
func BenchmarkWideView(b *testing.B) {
	for _, memberCount := range []int{4000, 10_000, wideMemberCount} {
		members := fakemember.NewOnRings(memberCount*106/100, 32)
		var founders, newcomers []*identity.Member
		for index, member := range members {
			member.State, member.Reach = identity.StateActive, nil
			if index%106 < 100 {
				founders = append(founders, member)
			} else {
				newcomers = append(newcomers, member)
			}
		}
		self, table := founders[0], newTable(b, founders)
		for _, member := range newcomers[1:] {
			table.StoreMember(member, 0, time.Time{})
		}
		for index := 5; index < len(founders); index += 10 {
			table.StoreMember(fakemember.ForgeEviction(*founders[index]), 0, time.Time{})
		}
		view := beginChange(nil, self, table).BuildView()
		buildAfter := func(member *identity.Member) func() {
			previous := beginChange(view, self, table).BuildView()
			table.StoreMember(member, 0, time.Time{})
			change := beginChange(previous, self, table)
			if !member.IsPresent() {
				change.Departures = []*identity.Member{member}
			}
			return func() { change.Compute(); change.Next.IsInNeighborhood(member) }
		}
		for _, operation := range []struct {
			name string
			run  func()
		}{
			{"start", func() { beginChange(nil, self, table).BuildView() }},
			{"newcomer", buildAfter(newcomers[0])},
			{"eviction", buildAfter(fakemember.ForgeEviction(*founders[1001]))},
			{"affected", func() { view.ListAffected(nil) }},
			{"former panel", func() { view.SelectPanelWithFormer(self.Position(), []placement.Position{founders[5].Position()}) }},
			{"group", func() { view.GetMembers(view.Ring.FindGroup(record.Key(members[rand.IntN(len(members))].Position()))) }},
			{"activations", func() {
				for _, ringPoint := range members[:32] {
					key := record.Key(ringPoint.Position())
					view.ListRequiredActivations(record.Range{First: key, Last: key})
				}
			}},
			{"list", func() { view.ListMembers() }},
		} {
			b.Run(fmt.Sprintf("%d/%s", memberCount, operation.name), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					operation.run()
				}
			})
		}
	}
}

func TestActivationsAreThoseOfTheNearestRecords(t *testing.T) {
	members := fakemember.NewOnRings(300, 4)
	for index, member := range members {
		member.State, member.Reach, member.Incarnation, member.Sequence = identity.StateActive, nil, uint64(index%2), uint64(index%3)+1<<32
	}
	members[0].State = identity.StateJoining
	table := newTable(t, members[:200])
	for _, member := range members[200:] {
		table.StoreMember(member, 0, time.Time{})
	}
	for index := 5; index < len(members); index += 10 {
		table.StoreMember(fakemember.ForgeEviction(*members[index]), 0, time.Time{})
	}
	view := beginChange(nil, members[0], table).BuildView()
	for cell := range view.Ring.SplitCells(record.RangeSet{record.FullRange}) {
		for _, margin := range []int{0, 5} {
			first, last := slices.Collect(view.walkNearestActive(cell.Range.First)), slices.Collect(view.walkNearestActive(cell.Range.Last))
			var expected, required []voting.Tenure
			for _, member := range sortDistinct(slices.Concat(first[:nearbyActiveCount+margin], last[:nearbyActiveCount+margin])) {
				if member != view.Self {
					expected = append(expected, voting.GetActivation(member.Summarize()))
					if member.Incarnation > 0 || member.GetStateSequence() > 0 {
						required = append(required, expected[len(expected)-1])
					}
				}
			}
			if actual := view.ListActivations(cell.Range, margin); !slices.Equal(actual, expected) {
				t.Fatalf("cell %v with margin %d has activations %v, expected %v", cell.Range, margin, actual, expected)
			} else if actual := view.ListRequiredActivations(cell.Range); margin == 0 && !slices.Equal(actual, required) {
				t.Fatalf("cell %v requires activations %v, expected %v", cell.Range, actual, required)
			}
		}
	}
}
