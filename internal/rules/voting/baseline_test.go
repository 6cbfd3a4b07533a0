package voting

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// The whole group is suspect, and one nearby member is evicted.
func TestFaultsSinceTheBaseline(t *testing.T) {
	const startedAt = 100
	for name, testCase := range map[string]struct {
		lossCount, departureCount byte
		change                    func(*Survey)
		expected                  Outcome
	}{
		"3 losses":                  {3, 0, func(*Survey) {}, OutcomeComplete},
		"4 losses":                  {4, 0, func(*Survey) {}, OutcomeIncomplete},
		"3 departures":              {0, 3, func(*Survey) {}, OutcomeComplete},
		"2 losses and 2 departures": {2, 2, func(*Survey) {}, OutcomeIncomplete},
		"no baseline":               {0, 0, func(s *Survey) { s.Baseline = nil }, OutcomeIncomplete},
		"an unasked member":         {0, 0, func(s *Survey) { s.HasUnaskedDistant = true }, OutcomeIncomplete},
		"an outdated table":         {0, 0, func(s *Survey) { s.Sources[1].Report.Nearby.IsOmitted = true }, OutcomeIncomplete},
		"an uncovered marker": {0, 0, func(s *Survey) {
			s.Sources[1].Report.Nearby.Evicted = []Tenure{cellreport.NewMarker([32]byte{0xff})}
		}, OutcomeIncomplete},
	} {
		var departures []placement.Position
		for index := range testCase.departureCount {
			departures = append(departures, placement.Position{10 + index})
		}
		survey := Survey{
			Keys: record.FullRange, IsNearbyCovered: true, FindPresence: func(Tenure) Presence { return PresenceEvicted },
			Baseline: &Baseline{StartedAt: startedAt, IntactSince: map[placement.Position]sched.Instant{}, ListDepartures: func() []placement.Position { return departures }},
		}
		for index := range byte(quorum.GroupSize) {
			source := Source{Position: placement.Position{index}}
			if index >= quorum.GroupSize-testCase.lossCount {
				survey.Baseline.IntactSince[source.Position] = startedAt + 1
			}
			survey.Sources, survey.Group = append(survey.Sources, source), append(survey.Group, source.Position)
		}
		survey.Sources[0].Report.Nearby.Evicted = []Tenure{{Position: placement.Position{9}}}
		if testCase.change(&survey); survey.Evaluate().Outcome != testCase.expected {
			t.Errorf("%s: the verdict is %+v, expected the outcome %d", name, survey.Evaluate(), testCase.expected)
		}
	}
}
