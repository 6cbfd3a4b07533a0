package monitor

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

type progressState struct {
	// archiveBytes is the size of all records, extrapolated from neighbors. Keys are hashes, so any share of them has that share of the bytes.
	archiveBytes      float64
	inbound, outbound health.Meter
	// arrival tells a join from a return. It is empty while the node is neither joining nor catching up.
	arrival api.Activity
	// isNew is true from a start with an empty store until the first arrival has ended.
	isNew bool
	// earlierFetchedBytes is what the node had fetched when pending, the unfinished keys of a return, last changed.
	pending             record.RangeSet
	earlierFetchedBytes int64
	// surplus is in ascending order of time.
	surplus []surplusKeys
}

// surplusKeys is keys that the node has not had to keep since one instant.
type surplusKeys struct {
	keys  record.RangeSet
	since sched.Instant
}

func (s *Service) countRecords(keys record.RangeSet) (totalCount, totalBytes int64) {
	for _, current := range keys {
		count, bytes := s.CountRange(current)
		totalCount, totalBytes = totalCount+count, totalBytes+bytes
	}
	return totalCount, totalBytes
}

// measureProgress returns the activities in progress. The caller holds mutex.
func (s *Service) measureProgress(snapshot *Snapshot, now sched.Instant) []api.Progress {
	status := &snapshot.Status
	outbound := health.Work{Activity: api.ActivityReclaim, DoneBytes: status.Counters.PrunedBytes, RemainingBytes: status.SurplusBytes, IsCounter: true}
	outbound.IsBlocked = health.IsAllSurplusBlocked(status)
	if status.State == identity.StateLeaving {
		outbound.Activity = api.ActivityLeave
	}
	progress := append([]api.Progress{}, s.progress.inbound.Update(now, s.measureInbound(snapshot))...)
	return append(progress, s.progress.outbound.Update(now, outbound)...)
}

func (s *Service) measureInbound(snapshot *Snapshot) health.Work {
	status, state := &snapshot.Status, &s.progress
	switch isJoining := status.State == identity.StateJoining; {
	case !isJoining && !snapshot.IsCatchingUp:
		state.arrival, state.isNew = "", false
	case state.arrival != "":
	case isJoining && snapshot.View.Self.GetRelativeIncarnation() == 1 || state.isNew:
		state.arrival = api.ActivityJoin
	default:
		state.arrival = api.ActivityReturn
	}
	_, storedBytes := s.countRecords(snapshot.Pending)
	expectedBytes := max(storedBytes, int64(state.archiveBytes*health.NewSpans(snapshot.Pending).GetShare()))
	switch keptBytes := status.RecordBytes - status.SurplusBytes - status.SpareBytes; state.arrival {
	case api.ActivityJoin:
		return health.Work{Activity: api.ActivityJoin, DoneBytes: keptBytes, RemainingBytes: expectedBytes - storedBytes}
	case api.ActivityReturn: // The node has most of its records already, so a stored one counts only once it is compared or if it was just fetched.
		if !slices.Equal(state.pending, snapshot.Pending) {
			state.pending, state.earlierFetchedBytes = snapshot.Pending, status.Counters.FetchedBytes
		}
		fetchedBytes := min(storedBytes, status.Counters.FetchedBytes-state.earlierFetchedBytes)
		return health.Work{Activity: api.ActivityReturn, DoneBytes: max(0, keptBytes-storedBytes) + fetchedBytes, RemainingBytes: expectedBytes - fetchedBytes}
	}
	return health.Work{Activity: api.ActivityRepair, DoneBytes: status.Counters.FetchedBytes, RemainingBytes: expectedBytes - storedBytes, IsCounter: true}
}

// measureSurplusAge returns for how long the node has had its oldest surplus. The caller holds mutex.
func (s *Service) measureSurplusAge(snapshot *Snapshot, now sched.Instant) time.Duration {
	state := &s.progress
	if snapshot.Status.SurplusCount == 0 {
		state.surplus = nil
		return 0
	}
	kept := snapshot.View.Retained.Add(snapshot.Status.SpareKeys...)
	known := kept
	for index := range state.surplus {
		older := &state.surplus[index]
		older.keys = older.keys.Subtract(kept)
		known = known.Add(older.keys...)
	}
	state.surplus = slices.DeleteFunc(append(state.surplus, surplusKeys{known.Complement(), now}), func(surplus surplusKeys) bool {
		count, _ := s.countRecords(surplus.keys)
		return count == 0
	})
	if len(state.surplus) == 0 {
		return 0
	}
	return now.Sub(state.surplus[0].since)
}
