package repair

import (
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// Triggers collects the events for which a Service compares cells, apart from changes of the local state. It is safe for concurrent use.
type Triggers struct {
	runtime sched.Runtime
	network *identity.Network
	// repairSignal wakes the repair task, and pauseSignal the periodic check.
	repairSignal, pauseSignal sched.Signal
	// hasFoundRunningGroup is set by NewGroupProbe, and cleared by the repairScheduler during a catch-up.
	hasFoundRunningGroup atomic.Bool

	mutex sync.Mutex // protects hintedKeys
	// hintedKeys has the requested comparisons that the repair task has not taken yet.
	hintedKeys record.RangeSet
}

// NewTriggers takes the signal of membership.Service.Subscribe, and notifies it of its own events too.
func NewTriggers(runtime sched.Runtime, network *identity.Network, changed sched.Signal) *Triggers {
	return &Triggers{runtime: runtime, network: network, repairSignal: changed, pauseSignal: runtime.NewSignal()}
}

// NotePause has every cell checked, because the process was paused. It never blocks.
func (s *Triggers) NotePause() { s.pauseSignal.Notify() }

// RequestComparison has the repair task compare keys. It never blocks.
func (s *Triggers) RequestComparison(keys record.RangeSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hintedKeys = replica.AddHintedKeys(s.hintedKeys, keys, s.network.GetRingCount(), replica.MaxHintedRangeCount)
	s.repairSignal.Notify()
}

func (s *Triggers) takeHintedKeys() (keys record.RangeSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys, s.hintedKeys = s.hintedKeys, nil
	return keys
}

// NewGroupProbe returns a function that takes the answers for one cell. It sets hasFoundRunningGroup once enough members
// have reported that they are complete, so soon that they are not overloaded.
func (s *Triggers) NewGroupProbe() func(*wire.SummaryAnswer) {
	var completeCount atomic.Int32
	deadline := s.runtime.Now().Add(summary.StragglerDelay)
	return func(answer *wire.SummaryAnswer) {
		if answer != nil && answer.Report.Disk == voting.DiskComplete && completeCount.Add(1) == quorum.Intersecting &&
			s.runtime.Now() < deadline && !s.hasFoundRunningGroup.Swap(true) {
			s.repairSignal.Notify()
		}
	}
}
