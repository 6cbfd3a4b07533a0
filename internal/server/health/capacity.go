package health

import (
	"cmp"
	"slices"
	"sort"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// Room is the part of the members' capacities that uploads can use. Each member gets the share of its keys, whatever its disk.
type Room struct {
	// GrowthBytes is the size of the new records that fit before the archive is critical for lack of space.
	GrowthBytes float64
	// CapacityBytes is the sum of what the members use then, or now if that is more.
	CapacityBytes int64
}

type memberRoom struct {
	report *wire.Report
	keys   Spans
	// growthBytes is the growth of the archive that fills the member.
	growthBytes float64
}

// MeasureRoom returns the room of the members that have sent reports.
func MeasureRoom(ring *placement.Ring, reports []wire.Report) (room Room) {
	var members []memberRoom
	for index := range reports {
		member := memberRoom{report: &reports[index], keys: UnpackSpans(reports[index].Held)}
		if member.report.Health == "" {
			continue
		} else if slices.ContainsFunc(member.report.Problems, isOwnProblem) { // It may hold only a part of its keys.
			member.keys = NewSpans(ring.FindResponsibility(member.report.Position))
		}
		room.CapacityBytes += member.report.UsedBytes
		if share := member.keys.GetShare(); share > 0 {
			if !slices.Contains(member.report.Problems, CodeFull) {
				member.growthBytes = max(float64(member.report.CapacityBytes)-float64(member.report.UsedBytes)+float64(member.report.SurplusBytes), 0) / share
			}
			members = append(members, member)
		}
	}
	if len(members) == 0 {
		return room
	}
	slices.SortFunc(members, func(a, b memberRoom) int { return cmp.Compare(a.growthBytes, b.growthBytes) })
	room.GrowthBytes = members[countTolerableFullMembers(members)].growthBytes
	for _, member := range members {
		room.CapacityBytes += max(int64(min(member.growthBytes, room.GrowthBytes)*member.keys.GetShare())-member.report.SurplusBytes, 0)
	}
	return room
}

// countTolerableFullMembers returns how many of the first members can be full before the archive is critical. It is below their number.
func countTolerableFullMembers(members []memberRoom) int {
	keys := make([]Spans, len(members))
	for index, member := range members {
		keys[index] = member.keys
	}
	isCritical := func(index int) bool { return computeUnwritableShare(keys[:index+1]) > criticalKeyShare }
	limit := 1 // About 3% of a large network suffice, and a test costs as much as the members in it.
	for limit < len(members)-1 && !isCritical(limit) {
		limit *= 2
	}
	return sort.Search(min(limit, len(members)-1), isCritical)
}
