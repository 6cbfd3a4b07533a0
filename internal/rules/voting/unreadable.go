package voting

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// listUnreadableSources returns the sources whose unreadable data may have the last copy of a saved record, although no ledger names them:
// a member can hold surplus after the group has resolved it, and that group can lose its disks.
func (s *Survey) listUnreadableSources() (unreadable []placement.Position) {
	if s.hasCredibleHistory() && slices.ContainsFunc(s.Sources, func(source Source) bool {
		return source.Report.Disk == DiskComplete && s.Group.Contains(source.Position)
	}) {
		return nil
	}
	for _, source := range s.Sources {
		// Data becomes unreadable only at a start, so a source that has completed the cell since has the records elsewhere.
		if report := &source.Report; report.HasUnreadableData && (report.Disk < DiskIntact || !report.HasHistory) {
			unreadable = append(unreadable, source.Position)
		}
	}
	return unreadable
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
