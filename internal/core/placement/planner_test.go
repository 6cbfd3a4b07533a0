package placement

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

var shouldCompareRingCounts = flag.Bool("compare-rings", false, "print the balance and the exposure of each ring count")

// admitMembers adds count members on assignedCount rings each.
func admitMembers(random *rand.Rand, holders []Holder, count, assignedCount int) []Holder {
	var members []RingPrefixes
	var positions []Position
	for _, holder := range holders {
		members, positions = append(members, holder.Prefixes), append(positions, holder.Position)
	}
	planner := NewPlanner(members[0].GetRingCount(), members)
	for range count {
		position := ChoosePosition(positions)
		suffix := drawKey(random, 0)
		copy(position[8:], suffix[:])
		holder := Holder{Position: position, Prefixes: planner.ChoosePrefixes(position, assignedCount)}
		planner.AddMember(holder.Prefixes)
		holders, positions = append(holders, holder), append(positions, position)
	}
	return holders
}

// replaceMembers removes a tenth of holders and then admits as many, roundCount times.
func replaceMembers(random *rand.Rand, holders []Holder, roundCount int) []Holder {
	for range roundCount {
		random.Shuffle(len(holders), func(a, b int) { holders[a], holders[b] = holders[b], holders[a] })
		holders = admitMembers(random, holders[len(holders)/10:], len(holders)/10, holders[0].Prefixes.GetRingCount())
	}
	return holders
}

// layoutStatistics describes the placement of a set of holders.
type layoutStatistics struct {
	// fullestRatio is the highest share of a holder, relative to the mean for its number of rings.
	fullestRatio float64
	// meanOverlap and maxOverlap are over all holders, of the largest part of its keys that one other holder has too.
	meanOverlap, maxOverlap float64
	maxAdjacentRingCount    int
	distinctGroupCount      int
	meanNeighborCount       int
}

func measureLayout(holders []Holder) (statistics layoutStatistics) {
	ring := NewRings(holders[0].Prefixes.GetRingCount(), holders)
	shares, groups, assignedCount := map[Position]map[Position]float64{}, map[GroupID]bool{}, 0
	for _, holder := range holders {
		shares[holder.Position] = map[Position]float64{}
		assignedCount += holder.Prefixes.CountAssigned()
	}
	for cell := range ring.SplitCells(record.RangeSet{record.FullRange}) {
		groups[cell.Group.ComputeID()] = true
		for _, a := range cell.Group {
			for _, b := range cell.Group {
				shares[a][b] += float64(toUint256(cell.Range.Last).subtract(toUint256(cell.Range.First)).w3) / (1 << 64)
			}
		}
	}
	for _, holder := range holders {
		shared := shares[holder.Position]
		share := shared[holder.Position]
		delete(shared, holder.Position)
		overlap := slices.Max(slices.Collect(maps.Values(shared))) / share
		statistics.fullestRatio = max(statistics.fullestRatio, share*float64(assignedCount)/float64(quorum.GroupSize*holder.Prefixes.CountAssigned()))
		statistics.meanOverlap, statistics.maxOverlap = statistics.meanOverlap+overlap/float64(len(holders)), max(statistics.maxOverlap, overlap)
		statistics.meanNeighborCount += len(shared)
	}
	adjacentRingCounts := map[[2]uint32]int{}
	for _, order := range ring.index.rings {
		for rank := range order.countMembers() {
			for distance := 1; distance <= adjacentDistance; distance++ {
				slot, other := order.getSlot(rank), order.getSlot(rank+distance)
				adjacentRingCounts[[2]uint32{min(slot, other), max(slot, other)}]++
			}
		}
	}
	statistics.maxAdjacentRingCount = slices.Max(slices.Collect(maps.Values(adjacentRingCounts)))
	statistics.distinctGroupCount, statistics.meanNeighborCount = len(groups), statistics.meanNeighborCount/len(holders)
	return statistics
}

func TestLayoutsAreBalancedAndKeepNeighborsApart(t *testing.T) {
	const ringCount = 8
	random := rand.New(rand.NewPCG(1, 2))
	for _, testCase := range []struct {
		name                        string
		holders                     []Holder
		maxFullestRatio, maxOverlap float64
	}{
		{"founders", listFounders(200, ringCount), 1.001, 0.25},
		{"growth", admitMembers(random, listFounders(200, ringCount), 150, ringCount), 1.2, 0.25},
		{"small disks", admitMembers(random, listFounders(200, ringCount), 150, ringCount/4), 1.2, 0.55},
	} {
		// With one ring, a neighbor has 6/7 of a member's keys.
		actual := measureLayout(testCase.holders)
		if actual.fullestRatio > testCase.maxFullestRatio || actual.maxOverlap > testCase.maxOverlap || actual.maxAdjacentRingCount > maxAdjacentRingCount {
			t.Errorf("%s: %+v, expected fullestRatio <= %v, maxOverlap <= %v and maxAdjacentRingCount <= %d",
				testCase.name, actual, testCase.maxFullestRatio, testCase.maxOverlap, maxAdjacentRingCount)
		}
	}
}

func TestCompareRingCounts(t *testing.T) {
	if !*shouldCompareRingCounts {
		t.Skip("pass -compare-rings")
	}
	for _, ringCount := range []int{1, 8, 16, 32, 64} {
		random := rand.New(rand.NewPCG(1, 2))
		t.Logf("%2d rings, 80 founders:       %+v", ringCount, measureLayout(listFounders(80, ringCount)))
		t.Logf("%2d rings, 12 grown to 80:    %+v", ringCount, measureLayout(admitMembers(random, listFounders(12, ringCount), 68, ringCount)))
		grown := admitMembers(random, listFounders(12, ringCount), 988, ringCount)
		t.Logf("%2d rings, 12 grown to 1,000: %+v", ringCount, measureLayout(grown))
		t.Logf("%2d rings, 1,000 after churn: %+v", ringCount, measureLayout(replaceMembers(random, grown, 20)))
	}
}
