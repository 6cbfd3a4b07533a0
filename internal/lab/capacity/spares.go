package capacity

import (
	"cmp"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/rules/repairpolicy"
)

// maxUploadFill is the fraction of the capacity at which uploads stop.
const maxUploadFill = 0.95

func (n *node) countSpares() (count int) {
	for index := range n.surplus {
		count += countIf(n.surplus[index].isSpare)
	}
	return count
}

// selectSpares decides which displaced copies member keeps, in the daemon's order. The clock of a spare copy starts at its release.
func (m *model) selectSpares(member *node) {
	if m.config.SpareBytes == 0 {
		return
	}
	candidates := m.candidates[:0]
	for index := range member.surplus {
		if current := &member.surplus[index]; int(current.rank) <= m.rankCount && !current.isAudited {
			candidates = append(candidates, current)
		}
	}
	m.candidates = candidates
	space := repairpolicy.SpareSpace{
		AllowedBytes: m.config.SpareBytes, CapacityBytes: m.config.CapacityBytes,
		AvailableBytes: int64(max(maxUploadFill*float64(m.config.CapacityBytes)-float64(len(member.held))*m.costs.rangeBytes, 0)),
		CandidateBytes: int64(float64(len(candidates)) * m.costs.rangeBytes),
	}
	limit := min(int(float64(space.ComputeSpareLimit())/m.costs.rangeBytes), len(candidates))
	if limit == member.spareLimit {
		return
	}
	member.spareLimit = limit
	for index := range member.surplus {
		if current := &member.surplus[index]; current.isSpare {
			current.isSpare, current.since, current.cause = false, m.now, nil
		}
	}
	slices.SortFunc(candidates, func(a, b *surplusRange) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.keys.point, b.keys.point))
	})
	for _, kept := range candidates[:limit] {
		kept.isSpare = true
	}
}
