package voting

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// maxClockDriftDivisor bounds the share by which the monotonic clock of a source may be faster than the asker's.
const maxClockDriftDivisor = 16

// ComputeIntactSince returns the time, on the asker's clock, from which a source has lost no record. Its answer has intactDuration, and arrived at receivedAt.
func ComputeIntactSince(receivedAt sched.Instant, intactDuration time.Duration) sched.Instant {
	intactDuration = max(intactDuration, 0)
	return receivedAt.Add(intactDuration/maxClockDriftDivisor - intactDuration)
}

// EarlierComparison is a comparison of the same cell and group, whose answers from outside the group rule 3 may use again.
type EarlierComparison struct {
	StartedAt sched.Instant
	// Members has those that it asked, and the present and evicted ones within its search radius.
	Members []Tenure
}

// CombinedSurvey is a comparison together with the earlier answers of its silent members.
type CombinedSurvey struct {
	Now sched.Instant
	// MaxAge is a departure timeout, in which no member can return, be evicted again, and be waived by an accepted loss.
	MaxAge time.Duration
	// IntactSince is the latest ComputeIntactSince of all those answers, and of the asker.
	IntactSince  sched.Instant
	Asked        []placement.Position
	FindPresence func(Tenure) Presence
}

// MayUse reports whether an answer from earlier counts. Its member may have gained the last copy of a record since.
//
// That record had a copy at StartedAt, on one of Members, or was saved on the group later. That member has lost nothing since and is not gone,
// so it is a source with the record, or has pruned it into the group, which has answered last, or it is evicted, and prevents rule 3.
func (s *CombinedSurvey) MayUse(earlier *EarlierComparison) bool {
	isNew := func(position placement.Position) bool {
		return !slices.ContainsFunc(earlier.Members, func(tenure Tenure) bool { return tenure.Position == position })
	}
	isGone := func(tenure Tenure) bool { return s.FindPresence(tenure) == PresenceGone }
	return s.IntactSince <= earlier.StartedAt && s.Now.Sub(earlier.StartedAt) < s.MaxAge &&
		!slices.ContainsFunc(s.Asked, isNew) && !slices.ContainsFunc(earlier.Members, isGone)
}
