package replication

import (
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// comparisonService decides when to compare which cell, runs the comparisons, and applies their verdicts to the ledger.
type comparisonService struct {
	*Config
	*summarizer
	intake       *Intake
	alarms       *alarmSet
	summaries    *summary.Batcher
	unfetchable  *replica.UnfetchableSet
	replacements *replacementTable

	shortage    spaceShortage
	admission   *admissionWindow
	slots       transferSlots
	stalls      stallTracker
	attempts    attemptTable
	agreements  agreementTable
	differences differenceSet
	// repairSignal wakes the repair task, and pauseSignal the periodic check.
	repairSignal, pauseSignal sched.Signal
	// hasFoundRunningGroup is set by newGroupProbe, and cleared by the repairScheduler during a catch-up.
	hasFoundRunningGroup atomic.Bool

	mutex sync.Mutex // protects hintedKeys
	// hintedKeys has the requested comparisons that the repair task has not taken yet.
	hintedKeys record.RangeSet
}

// requestComparison has the repair task compare keys. It never blocks.
func (s *comparisonService) requestComparison(keys record.RangeSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hintedKeys = replica.AddHintedKeys(s.hintedKeys, keys, s.Network.GetRingCount(), replica.MaxHintedRangeCount)
	s.repairSignal.Notify()
}

func (s *comparisonService) takeHintedKeys() (keys record.RangeSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys, s.hintedKeys = s.hintedKeys, nil
	return keys
}

// fetchDeferredPart fetches the records of a part of a deferred cell, which stays deferred. It returns true on success.
func (s *comparisonService) fetchDeferredPart(part placement.Cell) bool {
	c := s.newComparison(part, transport.ClassRepair)
	return c != nil && c.askMembers(c.localState.GetMembers(part.Group), nil).Outcome != voting.OutcomeFailed && !c.fetcher.isStopped()
}

// newPresenceFinder returns a lookup of the former holders of keys.
func (c *Config) newPresenceFinder(keys record.Range) func(voting.Tenure) voting.Presence {
	return func(tenure voting.Tenure) voting.Presence { return c.Membership.FindPresence(tenure, keys) }
}
