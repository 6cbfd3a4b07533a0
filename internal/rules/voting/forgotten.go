package voting

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// accountsFor reports whether the source has had the records of evicted, or names it as a former holder.
// A history does not account for a marker, because a node adopts a snapshot without having seen those departures.
func (s *Source) accountsFor(evicted Tenure) bool {
	return s.Report.Disk == DiskComplete || s.Report.HasHistory && !evicted.IsMarker() && slices.ContainsFunc(s.Report.Nearby.Evicted, func(known Tenure) bool {
		return known.Position == evicted.Position && known.Incarnation >= evicted.Incarnation
	})
}

// appendForgottenEvictions appends the evicted members near the cell that the asker does not account for to evicted.
func (s *Survey) appendForgottenEvictions(evicted []Tenure) []Tenure {
	isExamined := map[Tenure]bool{}
	for _, source := range s.Sources {
		for _, tenure := range source.Report.Nearby.Evicted {
			if !isExamined[tenure] && !slices.Contains(evicted, tenure) && s.isForgotten(tenure) && !s.isCovered(tenure) {
				evicted = append(evicted, tenure)
			}
			isExamined[tenure] = true
		}
	}
	return evicted
}

// isForgotten believes only the asker's history, because one liar could otherwise dismiss every holder. Other members need checkpoints.
func (s *Survey) isForgotten(evicted Tenure) bool {
	isAccounted := s.Sources[0].accountsFor(evicted) && s.hasCredibleHistory()
	return s.findSource(evicted.Position) == nil && s.FindPresence(evicted) != PresenceGone && !isAccounted
}

// hasCredibleHistory reports whether more sources have completed the cell with their present disks than may lie.
func (s *Survey) hasCredibleHistory() bool {
	count := 0
	for _, source := range s.Sources {
		if source.Report.Disk == DiskComplete || source.Report.HasHistory {
			count++
		}
	}
	return count >= quorum.Intersecting
}

// appendSilentReturners appends the returned members near the cell that are not sources to silent.
func (s *Survey) appendSilentReturners(silent []placement.Position) []placement.Position {
	for _, source := range s.Sources {
		for _, position := range source.Report.Nearby.Returned {
			if s.findSource(position) == nil && !slices.Contains(silent, position) {
				silent = append(silent, position)
			}
		}
	}
	return silent
}

// hasOmittedEvictions reports whether a source knows of evictions near the cell that its report does not list.
func (s *Survey) hasOmittedEvictions() bool {
	return slices.ContainsFunc(s.Sources, func(source Source) bool { return source.Report.Nearby.IsOmitted })
}
