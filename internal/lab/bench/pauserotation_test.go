package bench

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestLongestStallIsThatOfOneGroupWithinTheCommand(t *testing.T) {
	positions, startedAt := placement.SpreadPositions(30), time.Now()
	var rotation pauseRotation
	// Each period lasts 10 s. The second and third stall the same group, the fourth another, and the first and fifth none.
	for index, paused := range [][3]int{{0, 10, 20}, {0, 1, 2}, {1, 2, 3}, {15, 16, 17}, {0, 1, 17}} {
		rotation.periods = append(rotation.periods, pausePeriod{
			paused:    []placement.Position{positions[paused[0]], positions[paused[1]], positions[paused[2]]},
			startedAt: startedAt.Add(time.Duration(index) * 10 * time.Second), endedAt: startedAt.Add(time.Duration(index+1) * 10 * time.Second),
		})
	}
	for _, testCase := range []struct{ start, end, expected time.Duration }{{0, 50, 20}, {15, 50, 15}, {0, 12, 2}, {28, 50, 10}, {41, 50, 0}} {
		actual := rotation.findLongestStall(placement.NewRingOf(positions), startedAt.Add(testCase.start*time.Second), startedAt.Add(testCase.end*time.Second))
		if actual != testCase.expected*time.Second {
			t.Errorf("the longest stall from %d s to %d s is %v, expected %d s", testCase.start, testCase.end, actual, testCase.expected)
		}
	}
}
