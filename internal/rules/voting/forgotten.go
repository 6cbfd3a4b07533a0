package voting

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// appendForgottenEvictions appends the evicted members near the cell that are neither sources, gone nor covered to evicted.
func (s *Survey) appendForgottenEvictions(evicted []Tenure) []Tenure {
	isExamined := map[Tenure]bool{}
	for _, source := range s.Sources {
		for _, tenure := range source.Report.Nearby.Evicted {
			if !isExamined[tenure] && !slices.Contains(evicted, tenure) && s.isForgotten(tenure) {
				evicted = append(evicted, tenure)
			}
			isExamined[tenure] = true
		}
	}
	return evicted
}

// maxNamedDistantCount bounds the distant evictions in a verdict, which an alarm prints. Any one of them prevents rule 3.
const maxNamedDistantCount = 64

// appendDistantEvictions is appendForgottenEvictions for Survey.DistantEvicted. If those are too many to name, the marker stands for them,
// because the accepted loss that its alarm asks for applies to those before the latest snapshot. The rest is named after that.
func (s *Survey) appendDistantEvictions(evicted []Tenure) []Tenure {
	namedCount := len(evicted)
	for _, tenure := range s.DistantEvicted {
		switch {
		case slices.Contains(evicted, tenure) || !s.isForgotten(tenure):
		case len(evicted) < namedCount+maxNamedDistantCount:
			evicted = append(evicted, tenure)
		case s.Marker.IsMarker() && s.FindPresence(s.Marker) != PresenceGone:
			return append(evicted[:namedCount], s.Marker)
		default:
			return evicted
		}
	}
	return evicted
}

func (s *Survey) isForgotten(evicted Tenure) bool {
	return s.findSource(evicted.Position) == nil && s.FindPresence(evicted) != PresenceGone && !s.IsCovered(evicted)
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

// hasOmittedEvictions reports whether a source may know, or be about to learn, of evictions near the cell that its report does not list.
func (s *Survey) hasOmittedEvictions() bool {
	return slices.ContainsFunc(s.Sources, func(source Source) bool { return source.Report.Nearby.IsOmitted })
}
