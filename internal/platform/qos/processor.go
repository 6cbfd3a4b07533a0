package qos

import (
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// The processor's budget counts steps. A step is about the work of one small request. journal/bugs/k131-background-work-keeps-the-processor.md
// has the measurements behind these values.
const (
	// A job takes one step for each stepBytes that it moves, or for each stepDuration that it runs if that is more.
	stepBytes    = 256 << 10
	stepDuration = 2 * time.Millisecond

	sampleInterval = 50 * time.Millisecond
	// maxSchedulingDelay is above the time slice of one competing thread and the slack of a timer. A read needs about 10 to 50 wake-ups.
	maxSchedulingDelay = 8 * time.Millisecond
	// The window is unlimited from limitLifetime after the last sample above maxSchedulingDelay.
	limitLifetime = 2 * time.Second
	// A starved sampler reports late, so without a further sample a scarcity lasts another lifetimeFactor times its delay, up to maxExtraLifetime.
	lifetimeFactor   = 16
	maxExtraLifetime = 20 * time.Second
	// A sample follows minSampledStepCount steps or the end of the credit, so that an idle node has no further wake-ups.
	minSampledStepCount = 8

	// minWindow times serviceFactor is up to 30 MiB/s, which keeps minBytesPerSecond, or a quarter of the time for a slower job.
	minWindow = 1
	// A decrease starts from the steps that were taken, or from minDecreaseWindow.
	minDecreaseWindow = 4
	windowIncrement   = 0.5
	// Processors count as scarce after repeated long delays, until the window exceeds maxScarceWindow.
	maxScarceWindow = 8
	// serviceFactor lets work that has started take more steps than new work, because its delay causes pings, queries and retries.
	serviceFactor = 6
	// maxDebtStepCount bounds what one job, such as one on a hung disk, takes from later ones.
	maxDebtStepCount = 2 * TurnBytes / stepBytes
)

// laneIndex selects a share of the processor's budget. Neither lane can starve the other.
type laneIndex int

const (
	// laneStart has the operations that this node starts.
	laneStart laneIndex = iota
	// laneService has the requests of peers, and the governor's jobs.
	laneService
	laneCount
)

var laneFactors = [laneCount]float64{laneStart: 1, laneService: serviceFactor}

type stepWaiter struct {
	stepCount float64
	deadline  sched.Instant
	admitted  sched.Signal
}

type stepLane struct {
	// credit is the steps that are left of the current interval. It is negative after a large job.
	credit, spentCount float64
	waiters            []*stepWaiter // ascending by deadline
}

func (l *stepLane) spendSteps(stepCount float64) {
	l.credit, l.spentCount = max(l.credit-stepCount, -maxDebtStepCount), l.spentCount+stepCount
}

// startInterval grants stepCount steps, and admits the waiters that they pay for.
func (l *stepLane) startInterval(stepCount float64) {
	l.credit, l.spentCount = min(l.credit+stepCount, stepCount), 0
	admittedCount := 0
	for ; admittedCount < len(l.waiters) && l.credit > 0; admittedCount++ {
		l.spendSteps(l.waiters[admittedCount].stepCount)
		l.waiters[admittedCount].admitted.Notify()
	}
	l.waiters = slices.Delete(l.waiters, 0, admittedCount)
}

// processorBudget limits the steps of background work while the tasks of this process wait for a processor, whichever process occupies it.
// The latency of reads cannot show that: a node with much background work may serve few reads, and still delay those of other nodes on its machine.
type processorBudget struct {
	runtime sched.Runtime
	// meter is nil if computations take no time. Nothing is limited then.
	meter sched.DelayMeter
	// scarceDelay is the time.Duration that getScarceDelay returns before the sched.Instant scarceUntil.
	scarceDelay, scarceUntil atomic.Int64

	mutex sync.Mutex // protects the fields below
	lanes [laneCount]stepLane
	// window is the steps of laneStart per sample, and infinite while there is no limit.
	window     float64
	isSampling bool
	// lastDelay is the last sample above maxSchedulingDelay, from delayedAt.
	lastDelay time.Duration
	delayedAt sched.Instant
}

func newProcessorBudget(runtime sched.Runtime) *processorBudget {
	budget := &processorBudget{runtime: runtime, window: math.Inf(1)}
	budget.startInterval()
	return budget
}

// admitSteps blocks until the lane has credit, or for timeout. Waiters are admitted in the order of their deadlines.
func (p *processorBudget) admitSteps(index laneIndex, stepCount float64, timeout time.Duration) {
	if p.meter == nil {
		return
	}
	lane := &p.lanes[index]
	p.mutex.Lock()
	if !p.isSampling && p.isLimited() && p.isLimitExpired(p.runtime.Now()) {
		p.window = math.Inf(1)
		p.startInterval()
	}
	if lane.credit > 0 || timeout <= 0 {
		if lane.spendSteps(stepCount); p.needsSample() {
			p.startSampler()
		}
		p.mutex.Unlock()
		return
	}
	waiter := &stepWaiter{stepCount: stepCount, deadline: p.runtime.Now().Add(timeout), admitted: p.runtime.NewSignal()}
	insertIndex := sort.Search(len(lane.waiters), func(index int) bool { return lane.waiters[index].deadline > waiter.deadline })
	lane.waiters = slices.Insert(lane.waiters, insertIndex, waiter)
	p.mutex.Unlock()
	if !waiter.admitted.Wait(timeout) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		lane.waiters = slices.DeleteFunc(lane.waiters, func(other *stepWaiter) bool { return other == waiter })
	}
}

// jobMeter charges a running job to laneService.
type jobMeter struct {
	budget *processorBudget
	// paidUntil is when the steps that the job has paid for end.
	paidUntil sched.Instant
}

// startJob blocks until laneService has credit, or for timeout, and charges it for a job that moves bytes.
func (p *processorBudget) startJob(bytes int, timeout time.Duration) jobMeter {
	stepCount := 1 + float64(bytes)/stepBytes
	p.admitSteps(laneService, stepCount, timeout)
	return jobMeter{budget: p, paidUntil: p.runtime.Now().Add(time.Duration(stepCount * float64(stepDuration)))}
}

// chargeBytes charges further bytes, or the time since paidUntil if that is more. It blocks for up to timeout while the lane has no credit.
func (m *jobMeter) chargeBytes(bytes int, timeout time.Duration) {
	runtime := m.budget.runtime
	m.budget.admitSteps(laneService, max(float64(bytes)/stepBytes, float64(runtime.Now().Sub(m.paidUntil))/float64(stepDuration)), timeout)
	m.paidUntil = runtime.Now()
}

func (p *processorBudget) isLimited() bool { return !math.IsInf(p.window, 1) }

// isLimitExpired requires mutex.
func (p *processorBudget) isLimitExpired(now sched.Instant) bool {
	return now.Sub(p.delayedAt) >= limitLifetime && p.getScarceDelay() == 0
}

// needsSample is true whenever a lane lacks credit, because only a sample grants more. The caller holds mutex.
func (p *processorBudget) needsSample() bool {
	return slices.ContainsFunc(p.lanes[:], func(lane stepLane) bool { return lane.credit <= 0 || lane.spentCount >= minSampledStepCount })
}

// requestSamples starts the sampler, whatever the steps so far.
func (p *processorBudget) requestSamples() {
	if p.meter != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.startSampler()
	}
}

// startSampler requires mutex.
func (p *processorBudget) startSampler() {
	if !p.isSampling {
		p.isSampling = true
		p.runtime.Go(p.runSampler)
	}
}

func (p *processorBudget) runSampler() {
	for isSampling := true; isSampling; {
		delay := p.meter.MeasureDelay(sampleInterval)
		p.mutex.Lock()
		p.adjustToDelay(p.runtime.Now(), delay)
		isSampling = p.needsSample()
		p.startInterval()
		p.isSampling = isSampling
		p.mutex.Unlock()
	}
}

// adjustToDelay at least halves the window after a long delay, and otherwise raises it if it was used. The caller holds mutex.
func (p *processorBudget) adjustToDelay(now sched.Instant, delay time.Duration) {
	usedWindow := 0.0
	for index, lane := range p.lanes {
		usedWindow = max(usedWindow, lane.spentCount/laneFactors[index])
	}
	isRepeated := delay > maxSchedulingDelay && p.isLimited()
	shorterDelay := min(delay, p.lastDelay) // One sample may include a pause of the process.
	switch {
	case delay > maxSchedulingDelay:
		divisor := 2.0
		if isRepeated { // Halving alone would take many samples, each of which is that late.
			divisor = max(divisor, float64(shorterDelay)/float64(maxSchedulingDelay))
		}
		p.window, p.lastDelay, p.delayedAt = max(minWindow, min(p.window, max(usedWindow, minDecreaseWindow))/divisor), delay, now
	case p.isLimitExpired(now):
		p.window = math.Inf(1)
	case usedWindow >= p.window/2:
		p.window = increaseFactor*p.window + windowIncrement
	}
	if p.window > maxScarceWindow {
		p.scarceUntil.Store(0)
	} else if isRepeated {
		p.scarceDelay.Store(int64(shorterDelay))
		p.scarceUntil.Store(int64(now.Add(limitLifetime + min(lifetimeFactor*shorterDelay, maxExtraLifetime))))
	}
}

// getScarceDelay returns the scheduling delay while processors are scarce, and otherwise zero.
func (p *processorBudget) getScarceDelay() time.Duration {
	if p.runtime.Now() >= sched.Instant(p.scarceUntil.Load()) {
		return 0
	}
	return time.Duration(p.scarceDelay.Load())
}

func (p *processorBudget) startInterval() {
	for index := range p.lanes {
		p.lanes[index].startInterval(laneFactors[index] * p.window)
	}
}
