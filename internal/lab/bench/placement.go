package bench

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// planNewcomers returns the positions and rings that admission would give to newcomerCount joins after holders, in order.
func planNewcomers(holders []placement.Holder, newcomerCount int) (newcomers []placement.Holder) {
	var positions []placement.Position
	var prefixes []placement.RingPrefixes
	for _, holder := range holders {
		positions, prefixes = append(positions, holder.Position), append(prefixes, holder.Prefixes)
	}
	ringCount := prefixes[0].GetRingCount()
	planner := placement.NewPlanner(ringCount, prefixes)
	for range newcomerCount {
		position := placement.ChoosePosition(positions)
		newcomer := placement.Holder{Position: position, Prefixes: planner.ChoosePrefixes(position, ringCount)}
		planner.AddMember(newcomer.Prefixes)
		positions, newcomers = append(positions, position), append(newcomers, newcomer)
	}
	return newcomers
}

func listHolders(nodes []*node) []placement.Holder {
	holders := make([]placement.Holder, len(nodes))
	for index, current := range nodes {
		holders[index] = placement.Holder{Position: current.position, Prefixes: current.prefixes}
	}
	return holders
}

// buildRing returns the placement of the holders of all lists, of which there is at least one.
func buildRing(lists ...[]placement.Holder) *placement.Ring {
	holders := slices.Concat(lists...)
	return placement.NewRings(holders[0].Prefixes.GetRingCount(), holders)
}
