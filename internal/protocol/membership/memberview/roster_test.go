package memberview

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/rules/revocation"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

func listCells(ring *placement.Ring, keys record.Range) []placement.Cell {
	return slices.Collect(ring.SplitCells(record.RangeSet{keys}))
}

// compareWithOracle compares change.Next with the oracle's view of members. It compares records by address.
func compareWithOracle(t *testing.T, random *rand.Rand, change *Change, members []*identity.Member) {
	t.Helper()
	view := change.Next
	oracle, subject := newOracleView(view.Self, members, change.IsFounder, view.Ring.GetRingCount()), members[random.IntN(len(members))].Position()
	keys, some := record.Range{First: record.Key{subject[1] &^ 31}, Last: record.Key{subject[1] | 31}}, []placement.Position{members[0].Position(), {0x80}}
	selectNearby := func(members []*identity.Member) []*identity.Member {
		nearFirst, nearLast := view.newNearbyFilter(keys.First, nearbyActiveCount), view.newNearbyFilter(keys.Last, nearbyActiveCount)
		return slices.DeleteFunc(slices.Clone(members), func(member *identity.Member) bool { return !nearFirst.contains(member) && !nearLast.contains(member) })
	}
	var nearbyDepartures []*identity.Member
	for _, departure := range change.NearbyDepartures {
		nearbyDepartures = append(nearbyDepartures, departure.Member)
	}
	for name, results := range map[string][2][]*identity.Member{
		"ListMembers":          {view.ListMembers(), oracle.Members},
		"ListEvicted":          {view.ListEvicted(), oracle.Evicted},
		"pendingRevocations":   {view.roster.pendingRevocations, oracle.Revoked},
		"nearby evictions":     {view.listEvictedNear(keys, nearbyActiveCount), selectNearby(oracle.Evicted)},
		"nearby leaves":        {view.listHoldersNear(view.roster.left, keys, nearbyActiveCount), selectNearby(oracle.Left)},
		"NearbyDepartures":     {nearbyDepartures, slices.DeleteFunc(slices.Clone(change.Departures), func(member *identity.Member) bool { return !oracle.isNearbyDeparture(member) })},
		"ListOtherActive":      {view.ListOtherActive(), oracle.ListOtherActive()},
		"ListPanel":            {view.ListPanel(subject), oracle.findPanel(subject, 1)},
		"own panel":            {view.ListPanel(view.Self.Position()), oracle.findPanel(view.Self.Position(), 1)},
		"ListPossibleSigners":  {view.GetMembers(view.ListPossibleSigners(subject)), oracle.findPanel(subject, panelSlack)},
		"ListAffected":         {view.ListAffected(some), oracle.ListAffected(some)},
		"ListAffectingJoiners": {view.ListAffectingJoiners(), oracle.ListAffectingJoiners()},
		"ListNeighbors":        {view.ListNeighbors(subject, 3), oracle.ListNeighbors(subject, 3)},
	} {
		if !slices.Equal(results[0], results[1]) {
			t.Fatalf("%s has %d records, and the oracle %d or others", name, len(results[0]), len(results[1]))
		}
	}
	var census revocation.Census
	for _, member := range oracle.Members {
		census.CountMember(member.Summarize(), 1)
	}
	wasActive := func(member identity.Summary) bool { return member.State == identity.StateActive }
	for name, results := range map[string][2]any{
		"counts":              {[]int{view.MemberCount, view.ActiveCount, view.JoiningCount}, []int{len(oracle.Members), oracle.ActiveCount, oracle.JoiningCount}},
		"CountPanel":          {view.CountPanel(subject), len(oracle.findPanel(subject, 1))},
		"census":              {view.roster.census, census},
		"Ring":                {listCells(view.Ring, keys), listCells(oracle.Ring, keys)},
		"PresentRing":         {listCells(view.PresentRing, keys), listCells(oracle.PresentRing, keys)},
		"GetFutureRing":       {listCells(view.GetFutureRing(), keys), listCells(oracle.futureRing, keys)},
		"Responsibility":      {slices.Equal(view.Responsibility, oracle.Ring.FindResponsibility(view.Self.Position())), true},
		"ComputeActiveDigest": {view.ComputeActiveDigest(), oracle.ComputeActiveDigest()},
		"SelectPanelWith":     {SelectPanelWith(change.Table, subject, some, wasActive), selectOraclePanelWith(members, subject, some, wasActive)},
	} {
		if !reflect.DeepEqual(results[0], results[1]) {
			t.Fatalf("%s = %v, expected %v", name, results[0], results[1])
		}
	}
}

func TestViewMatchesTheOracle(t *testing.T) {
	for seed := range uint64(12) {
		random, ringCount := rand.New(rand.NewPCG(seed, 0)), 1<<(seed%3)
		latest := fakemember.NewOnRings([]int{10, 30, 100, 220}[seed%4], ringCount)
		random.Shuffle(len(latest), func(a, b int) { latest[a], latest[b] = latest[b], latest[a] })
		self, table := latest[0].Position(), newTable(t, latest[:len(latest)*3/4])
		view := beginChange(nil, latest[0], table).BuildView()
		for range 60 {
			var departures []*identity.Member
			for range random.IntN(8) {
				index := random.IntN(len(latest))
				if known := table.FindMember(latest[index].Position()); known != nil && !known.IsPresent() && known.Position() != self && random.IntN(2) == 0 {
					table.RemoveMember(known.Position())
					continue
				}
				latest[index] = fakemember.DrawRecord(random, latest[index], latest[random.IntN(len(latest))])
				if table.StoreMember(latest[index], 0, time.Time{}) && !latest[index].IsPresent() && index != 0 {
					departures = append(departures, latest[index])
				}
			}
			if random.IntN(20) == 0 {
				compactTable(t, table)
			}
			change := beginChange(view, table.FindMember(self), table)
			change.Departures = departures
			change.Compute()
			compareWithOracle(t, random, change, slices.Collect(change.Table.WalkMembers(placement.Position{})))
			view = change.Next
		}
	}
}

func TestAffectedMembersAreFoundAfterTheNeighborsHaveDeparted(t *testing.T) {
	members := fakemember.NewOnRings(1500, 1)
	self, table := members[701], newTable(t, members)
	first := beginChange(nil, self, table).BuildView()
	first.ListAffected(nil)
	for index := 580; index < 820; index++ {
		if members[index] != self {
			members[index] = fakemember.ForgeEviction(*members[index])
			table.StoreMember(members[index], 0, time.Time{})
		}
	}
	actual, expected := beginChange(first, self, table).BuildView().ListAffected(nil), newOracleView(self, members, isEvenPosition, 1).ListAffected(nil)
	if !slices.Equal(actual, expected) {
		t.Errorf("ListAffected has %d members, and the oracle %d or others", len(actual), len(expected))
	}
}
