package replication

import (
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// baseline is a complete comparison, and the keys for which it is the latest. marker is that of the snapshot of its view.
type baseline struct {
	keys                record.RangeSet
	startedAt, leasedAt sched.Instant
	marker              voting.Tenure
	// isSupported reports that the node has had support since, in the same lease. A comparison on a stale side misses the records of the other side.
	isSupported bool
}

// baselineTable has the input of each voting.Baseline. The zero value is empty.
type baselineTable struct {
	mutex     sync.Mutex // protects baselines
	baselines []baseline
}

// remove removes keys from every baseline.
func (t *baselineTable) remove(keys record.RangeSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.baselines {
		if earlier := &t.baselines[index]; slices.ContainsFunc(earlier.keys, keys.Overlaps) {
			earlier.keys = earlier.keys.Subtract(keys)
		}
	}
	t.baselines = slices.DeleteFunc(t.baselines, func(earlier baseline) bool { return len(earlier.keys) == 0 })
}

func (t *baselineTable) add(latest baseline) {
	t.remove(latest.keys)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.baselines = append(t.baselines, latest)
}

// noteSupport marks the baselines of the current lease if the node has support at now.
func (t *baselineTable) noteSupport(localState *membership.LocalState, now sched.Instant) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.baselines {
		if known := &t.baselines[index]; known.leasedAt == localState.LeasedAt && localState.HasSupport(now) {
			known.isSupported = true
		}
	}
}

// findStart returns the earliest start of the baselines of keys, and whether every key has one that is valid in localState.
func (t *baselineTable) findStart(localState *membership.LocalState, keys record.Range) (startedAt sched.Instant, isValid bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var covered record.RangeSet
	for _, known := range t.baselines {
		if known.keys.Overlaps(keys) && known.isSupported && known.marker == localState.GetSnapshot().Marker && known.startedAt > localState.IntactSince {
			if covered == nil || known.startedAt < startedAt {
				startedAt = known.startedAt
			}
			covered = covered.Add(known.keys...)
		}
	}
	return startedAt, covered.Covers(keys)
}

// noteBaseline follows a complete comparison.
func (c *comparison) noteBaseline() {
	if c.fetcher.hasEveryRecord() {
		c.service.baselines.add(baseline{
			keys: record.RangeSet{c.cell.Range}, startedAt: c.startedAt, leasedAt: c.localState.LeasedAt,
			marker: c.localState.GetSnapshot().Marker, isSupported: c.localState.HasSupport(c.startedAt),
		})
	}
}

// findBaseline returns the voting.Survey.Baseline of a comparison whose asked members are all sources.
func (c *comparison) findBaseline() *voting.Baseline {
	s := c.service
	startedAt, isValid := s.baselines.findStart(s.Membership.GetLocalState(), c.cell.Range)
	lacksRecord := func(result sourceAnswer) bool { return len(result.answer.Unfetchable) > 0 }
	if !isValid || !c.fetcher.hasEveryRecord() || s.replacements.hasDamagedCopy(c.cell.Range) || slices.ContainsFunc(c.answers, lacksRecord) {
		return nil
	}
	found := &voting.Baseline{StartedAt: startedAt, IntactSince: map[placement.Position]sched.Instant{}}
	for _, result := range c.answers {
		found.IntactSince[result.member.Position()] = result.intactSince
	}
	found.ListDepartures = func() []placement.Position { return s.Membership.ListDeparturesSince(startedAt) }
	return found
}
