package qos

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// Scheduler admits the background work of one node, by the policy of each WorkClass and by one load signal.
// Heartbeats, evictions and clients' requests have no class, and so never wait. It is safe for concurrent use.
// See journal/decisions/one-scheduler.md.
type Scheduler struct {
	runtime sched.Runtime
	// getPeerDelay returns by how much queues delay the replies of most peers.
	getPeerDelay func() time.Duration
	processor    *processorBudget
	retries      retryBucket
	queues       [workClassCount]slotQueue
}

// NewScheduler returns a scheduler whose load includes the result of getPeerDelay, which must not call the scheduler.
// It does not limit the use of the processor until SetDelayMeter.
func NewScheduler(runtime sched.Runtime, getPeerDelay func() time.Duration) *Scheduler {
	s := &Scheduler{runtime: runtime, getPeerDelay: getPeerDelay, processor: newProcessorBudget(runtime)}
	for class := range s.queues {
		s.queues[class].scheduler, s.queues[class].policy = s, &policies[class]
	}
	return s
}

// SetDelayMeter makes background work yield the processor while meter shows long delays. It must precede all work.
func (s *Scheduler) SetDelayMeter(meter sched.DelayMeter) { s.processor.meter = meter }

// SetLeaseDuration sizes the adaptive limits. It must precede all work.
func (s *Scheduler) SetLeaseDuration(leaseDuration time.Duration) {
	for class := range s.queues {
		s.queues[class].adaptive.leaseDuration = leaseDuration
	}
}

// GetLoad returns the load signal: the queueing delay at this node's processor or at most of its peers, whichever is longer.
// It is zero in a healthy network, and never blocks.
func (s *Scheduler) GetLoad() time.Duration {
	return max(s.getPeerDelay(), s.processor.getScarceDelay())
}

// IsOverloaded reports a positive load. Work that can wait then does.
func (s *Scheduler) IsOverloaded() bool { return s.GetLoad() > 0 }

// GetSchedulingDelay returns how long tasks wait for a processor while IsProcessorScarce, and otherwise zero. It takes no lock.
func (s *Scheduler) GetSchedulingDelay() time.Duration { return s.processor.getScarceDelay() }

// NoteFailedCall samples the scheduling delay, which an idle node does not. The cause may be scarce processors, which each retry makes scarcer.
// It never blocks.
func (s *Scheduler) NoteFailedCall() { s.processor.requestSamples() }

// IsProcessorScarce reports that tasks still wait for a processor although background work is near its least rate. It never blocks.
func (s *Scheduler) IsProcessorScarce() bool { return s.processor.getScarceDelay() > 0 }

// Yield precedes work of class that takes about as long as stepCount small requests. It blocks for up to the class's maxYield while
// processors are scarce, and otherwise returns at once. The caller must hold no lock, and should start its timeouts afterwards.
func (s *Scheduler) Yield(class WorkClass, stepCount int) {
	if policy := &policies[class]; policy.maxYield > 0 {
		s.processor.admitSteps(policy.lane, float64(stepCount), policy.maxYield)
	}
}
