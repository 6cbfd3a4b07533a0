package repair

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
	"github.com/fenwick-commons/fenwick/internal/rules/repairpolicy"
)

// silenceTracker follows each member that a poll has found silent, until it answers or is evicted. It is safe for concurrent use.
type silenceTracker struct {
	departureTimeout time.Duration

	mutex    sync.Mutex // protects the fields below
	silences map[placement.Position]silence
	history  repairpolicy.SilenceHistory
}

// silence has the first and the latest poll that a member has not answered.
type silence struct{ firstAt, latestAt sched.Instant }

func newSilenceTracker(departureTimeout time.Duration) *silenceTracker {
	return &silenceTracker{departureTimeout: departureTimeout, silences: map[placement.Position]silence{}}
}

// addAnswers records a poll that ended at now. answers is nil for the members that were silent.
func (t *silenceTracker) addAnswers(now sched.Instant, answers map[placement.Position]*wire.SummaryAnswer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for position, answer := range answers {
		switch known, isKnown := t.silences[position]; {
		case answer == nil && isKnown:
			t.silences[position] = silence{firstAt: known.firstAt, latestAt: now}
		case answer == nil:
			t.silences[position] = silence{firstAt: now, latestAt: now}
		case isKnown:
			delete(t.silences, position)
			t.history.AddRecovery()
		}
	}
}

// removeEnded records the eviction of each silent member for which isPresent is false. It forgets those that are no longer polled.
func (t *silenceTracker) removeEnded(now sched.Instant, isPresent func(placement.Position) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.silences, func(position placement.Position, known silence) bool {
		if now.Sub(known.latestAt) > t.departureTimeout+summary.Timeout {
			return true
		}
		isEvicted := !isPresent(position)
		if isEvicted {
			t.history.AddEviction()
		}
		return isEvicted
	})
}

// isEvictionOverdue reports whether the member at position has answered no poll for a departure timeout.
func (t *silenceTracker) isEvictionOverdue(position placement.Position) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known := t.silences[position]
	return known.latestAt.Sub(known.firstAt) >= t.departureTimeout
}

// chooseAction is repairpolicy.ChooseAction for a group with holderCount holders, whose members at silent have not answered.
func (t *silenceTracker) chooseAction(holderCount int, silent []placement.Position) repairpolicy.Action {
	group := repairpolicy.Group{HolderCount: holderCount, SilentCount: len(silent), IsEvictionOverdue: slices.ContainsFunc(silent, t.isEvictionOverdue)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return repairpolicy.ChooseAction(group, t.history)
}
