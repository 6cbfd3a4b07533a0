package health

import (
	"math"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

func TestRoomEndsWhenGroupsAreFull(t *testing.T) {
	const memberCount, standardBytes, usedBytes = 1000, 1000_000, 400_000
	n := newSyntheticNetwork(memberCount, 1) // Every member has 0.7% of the keys.
	for name, testCase := range map[string]struct {
		change            func(index int, report *wire.Report)
		expectedFreeBytes float64
	}{
		"equal disks":             {func(int, *wire.Report) {}, 600_000},
		"a third has large disks": {func(index int, report *wire.Report) { report.CapacityBytes *= int64(1 + 9*(index%3/2)) }, 600_000},
		"one small disk":          {func(index int, report *wire.Report) { report.CapacityBytes -= int64(500_000 * max(1-index, 0)) }, 600_000},
		"half have small disks":   {func(index int, report *wire.Report) { report.CapacityBytes -= int64(500_000 * (index % 2)) }, 100_000},
		"surplus is room":         {func(_ int, report *wire.Report) { report.SurplusBytes = 100_000 }, 700_000},
		"half refuse uploads": {func(index int, report *wire.Report) {
			report.Problems = []api.ProblemCode{CodeFull}[:index%2]
		}, 0},
	} {
		reports := make([]wire.Report, memberCount)
		for index, member := range n.members {
			held := NewSpans(n.ring.FindResponsibility(member.Position())).Pack()
			reports[index] = wire.Report{Position: member.Position(), Health: api.HealthOK, Held: held, UsedBytes: usedBytes, CapacityBytes: standardBytes}
			testCase.change(index, &reports[index])
		}
		room, expectedCapacityBytes := MeasureRoom(n.ring, reports), memberCount*min(usedBytes+testCase.expectedFreeBytes, standardBytes)
		if math.Abs(room.GrowthBytes*0.007-testCase.expectedFreeBytes) > 1000 || math.Abs(float64(room.CapacityBytes)/expectedCapacityBytes-1) > 0.001 {
			t.Errorf("%s: the room is %+v, expected %.0f more bytes on each member and a capacity of %.0f", name, room, testCase.expectedFreeBytes, expectedCapacityBytes)
		}
	}
}
