package membership

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
)

// drawPanels returns memberCount positions whose panels, as indexes, satisfy isSuitable. The first sideCount are spread over the ring.
func drawPanels(memberCount, sideCount int, isSuitable func(subject int, panel []int) bool) []placement.Position {
	positions := placement.SpreadPositions(memberCount)
	for index, step := 1, memberCount/sideCount; index < sideCount; index++ {
		positions[index], positions[index*step] = positions[index*step], positions[index]
	}
	ring := placement.NewRingOf(slices.Clone(positions))
	initial := slices.Clone(positions)
	for subject := range positions {
		for attempt := uint64(0); ; attempt++ {
			binary.BigEndian.PutUint64(positions[subject][24:], attempt) // These bytes select the panel, and change no rank.
			var panel []int
			for _, position := range memberview.SelectPanel(ring, positions[subject]) {
				panel = append(panel, slices.Index(initial, position))
			}
			if !slices.Contains(panel, subject) && isSuitable(subject, panel) {
				break
			}
		}
	}
	return positions
}

func countIndexes(indexes []int, first, end int) int {
	return len(slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return index < first || index >= end }))
}

// The cut-off members form layers. Each has a lease only through the leased grants of the previous one, and can be evicted only after it.
func TestCascadeOfEvictionsDoesNotOvertakeTheLeases(t *testing.T) {
	const memberCount, layerSize, sideCount = 54, quorum.LeasedGrants, 4*quorum.LeasedGrants + 1
	n := newTestNetwork(t, drawPanels(memberCount, sideCount, func(subject int, panel []int) bool {
		layerStart := subject / layerSize * layerSize
		if subject >= sideCount || layerStart == 0 {
			return countIndexes(panel, 0, sideCount) <= 4
		}
		return countIndexes(panel, layerStart-layerSize, layerStart) == layerSize && countIndexes(panel, 0, sideCount) == quorum.OverOneThird(quorum.PanelSize)
	}))
	for index := range memberCount {
		n.startMember(index)
	}
	n.scheduler.RunFor(n.file.LeaseDuration())
	n.links.Partition(n.keys[:sideCount], n.keys[sideCount:])
	isEveryMemberEvicted := func() bool {
		evictedCount := 0
		for index := range sideCount {
			if n.getState(memberCount-1, index) == identity.StateDeparted {
				if evictedCount++; n.hasLease(index) {
					t.Fatalf("member %d of layer %d holds a lease after its eviction", index, index/layerSize)
				}
			}
		}
		return evictedCount == sideCount
	}
	for deadline := n.scheduler.Now() + 6*n.file.DepartureTimeout(); !isEveryMemberEvicted(); n.scheduler.RunFor(50 * time.Millisecond) {
		if n.scheduler.Now() > deadline {
			t.Fatal("some cut-off members are active after 6 departure timeouts")
		}
	}
}

// Every lost member has 11 running members on its panel. A third of the running ones reach only half of their own panels.
func TestSignersWithHalfOfTheirPanelsEvictInTime(t *testing.T) {
	const memberCount, lostCount = 40, 13
	n := newTestNetwork(t, drawPanels(memberCount, lostCount, func(subject int, panel []int) bool {
		switch count := countIndexes(panel, 0, lostCount); {
		case subject < lostCount:
			return count == quorum.OneThird(quorum.PanelSize)
		case subject%3 == 0:
			return count == quorum.PanelSize/2
		default:
			return count <= quorum.OneThird(quorum.PanelSize)
		}
	}))
	for index := range memberCount {
		n.startMember(index)
	}
	n.scheduler.RunFor(n.file.LeaseDuration())
	for _, process := range n.processes[:lostCount] {
		process.Crash()
	}
	n.scheduler.RunFor(3 * n.file.DepartureTimeout())
	if actual := n.services[memberCount-1].GetLocalState().ActiveCount; actual != memberCount-lostCount {
		t.Errorf("%d members are active after 3 departure timeouts, expected %d", actual, memberCount-lostCount)
	}
}
