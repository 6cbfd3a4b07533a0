package voting

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestEarlierAnswerCountsOnlyWithoutALoss(t *testing.T) {
	const startedAt, now = sched.Instant(time.Hour), sched.Instant(time.Hour + time.Minute)
	asked, other := placement.Position{1}, placement.Position{2}
	earlier := &EarlierComparison{StartedAt: startedAt, Members: []Tenure{{Position: asked}, {Position: other}}}
	for name, testCase := range map[string]struct {
		change   func(*CombinedSurvey)
		expected bool
	}{
		"no change":                  {func(*CombinedSurvey) {}, true},
		"a member is evicted":        {func(s *CombinedSurvey) { s.FindPresence = func(Tenure) Presence { return PresenceEvicted } }, true},
		"a member is gone":           {func(s *CombinedSurvey) { s.FindPresence = func(Tenure) Presence { return PresenceGone } }, false},
		"a later loss":               {func(s *CombinedSurvey) { s.IntactSince = ComputeIntactSince(now, time.Second) }, false},
		"a source with a fast clock": {func(s *CombinedSurvey) { s.IntactSince = ComputeIntactSince(now, 61*time.Second) }, false},
		"an earlier release":         {func(s *CombinedSurvey) { s.IntactSince = ComputeIntactSince(now, 0) }, false},
		"a wider radius":             {func(s *CombinedSurvey) { s.Asked = append(s.Asked, placement.Position{3}) }, false},
		"an expired answer":          {func(s *CombinedSurvey) { s.MaxAge = time.Minute }, false},
	} {
		survey := CombinedSurvey{
			Now: now, MaxAge: 10 * time.Minute, IntactSince: ComputeIntactSince(now, 2*time.Minute),
			Asked: []placement.Position{asked}, FindPresence: func(Tenure) Presence { return PresenceMember },
		}
		if testCase.change(&survey); survey.MayUse(earlier) != testCase.expected {
			t.Errorf("%s: MayUse() = %t, expected %t", name, !testCase.expected, testCase.expected)
		}
	}
}
