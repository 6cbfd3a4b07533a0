package voting

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// Baseline is the start of the asker's last complete comparison of a cell. The asker had support then, and has since lost no record
// and applied no other snapshot. So each saved record that it lacks has had quorum.Write holders since.
type Baseline struct {
	StartedAt sched.Instant
	// IntactSince has the time from which each other source has lost no record.
	IntactSince map[placement.Position]sched.Instant
	// ListDepartures returns the departed and revoked members that the asker's table has stored since StartedAt.
	ListDepartures func() []placement.Position
}

// hasFewFaultsSinceBaseline reports whether fewer than quorum.Write members can have taken a copy away since Survey.Baseline.
// Every present member within the search radius must be a source, with a current table.
//
// Unlike rule 2 it depends on no list of former holders, so a returner need not stand for its unnamed successors, and counts only after a loss.
func (s *Survey) hasFewFaultsSinceBaseline(verdict *Verdict) bool {
	if s.Baseline == nil || len(verdict.Evicted) >= quorum.Write || slices.ContainsFunc(verdict.Evicted, Tenure.IsMarker) {
		return false
	}
	faulty, bounds := map[placement.Position]bool{}, s.listRadiusBounds()
	for _, tenure := range slices.Concat(verdict.Evicted, verdict.Gone) {
		faulty[tenure.Position] = true
	}
	candidates := s.Baseline.ListDepartures()
	for _, source := range s.Sources {
		if s.Baseline.IntactSince[source.Position] > s.Baseline.StartedAt || source.Report.HasUnreadableData {
			candidates = append(candidates, source.Position)
		}
	}
	for _, position := range candidates {
		if len(faulty) < quorum.Write && !s.isBehindGroupOf(bounds, position) {
			faulty[position] = true
		}
	}
	return len(faulty) < quorum.Write
}
