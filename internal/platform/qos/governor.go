// Package qos shares a node among its background work. A Scheduler admits requests, comparisons and transfers by the load,
// and a Governor the jobs on the disk by the latency of reads. Reads, writes and heartbeats never pass through either.
// No job holds a slot of the Governor while it waits for a peer.
package qos

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	defaultSlotCount = 1
	// idleSlotFactor multiplies the slots of a node that serves no reads. See journal/decisions/join-wave-cpu.md.
	idleSlotFactor = 2
	// maxQueuedPerFlow bounds the waiting jobs of one peer in one class. An honest peer has up to 12 fetches in progress.
	maxQueuedPerFlow = 12
	// minJobBytes charges a job for its seek and its signature.
	minJobBytes = 16 << 10
	// TurnBytes is what a long job moves before other jobs get the disk. A hard disk takes 8 times as long for it as for the seek back.
	TurnBytes = 8 << 20
	// ReceiveCost is the work of receiving and storing a byte, relative to that of reading and hashing or sending one.
	ReceiveCost = 3
)

// Class is a kind of background work.
type Class int

// The classes, in order of priority.
const (
	ClassRepair Class = iota
	ClassHandoff
	ClassAudit
	ClassMaintenance
)

// Options are experiment switches. The zero value is the default.
type Options struct {
	// SlotCount is the number of background jobs that use the disk and CPU at a time while the node serves reads.
	SlotCount int `toml:"slot_count"`
	// FixedBytesPerSecond replaces the adaptive budget. It gives a predictable load, but is off because one value is
	// either too slow on an idle node or too fast on a busy one. Set it on a disk shared with other work. See journal/decisions/background-rate.md.
	FixedBytesPerSecond int64 `toml:"fixed_bytes_per_second"`
	// Unthrottled admits every job at once. It is a control for benchmarks: it gains little time and slows reads,
	// so never turn it on in production. See journal/decisions/background-rate.md.
	Unthrottled bool `toml:"unthrottled"`
}

// GetSlotCount returns SlotCount or its default.
func (o Options) GetSlotCount() int { return cmp.Or(max(o.SlotCount, 0), defaultSlotCount) }

// Flow is the unit of fairness: the jobs of one class on behalf of one peer. A flow that is not from NewPeerFlow is local.
type Flow struct {
	Class    Class
	peer     placement.Position
	isRemote bool
}

// NewPeerFlow returns the flow of the peer at position, which may be zero.
func NewPeerFlow(class Class, position placement.Position) Flow {
	return Flow{Class: class, peer: position, isRemote: true}
}

type job struct {
	flow  Flow
	bytes int
	// finishTag is the job's virtual finish time in weighted fair queueing.
	finishTag float64
	admitted  sched.Signal
}

// Governor admits background jobs by weighted fair queueing on bytes, within a number of slots and a byte rate.
type Governor struct {
	runtime     sched.Runtime
	options     Options
	getDiskFill func() float64
	processor   *processorBudget

	mutex        sync.Mutex // protects the fields below
	queue        []*job     // ascending by finishTag
	virtualTime  float64
	runningCount int
	// nextStartAt is when the budget has paid for the jobs started so far.
	nextStartAt  sched.Instant
	isTimerArmed bool
	budget       budget
}

// NewGovernor returns a governor whose jobs share the processor's budget of scheduler. getDiskFill returns the used fraction of the quota and must not block.
func NewGovernor(scheduler *Scheduler, options Options, getDiskFill func() float64) *Governor {
	options.SlotCount = options.GetSlotCount()
	governor := &Governor{runtime: scheduler.runtime, options: options, getDiskFill: getDiskFill, processor: scheduler.processor}
	governor.budget.noteRead(scheduler.runtime.Now()) // A newcomer gets no reads yet, but the nodes that it copies from do.
	return governor
}

// getWeight gives audits a share that grows with disk pressure, because only they free space.
func (g *Governor) getWeight(class Class) float64 {
	switch class {
	case ClassRepair:
		return 16
	case ClassHandoff:
		return 4
	case ClassAudit:
		return 2 + 28*max(0, min(g.getDiskFill(), 1)-0.5)
	default:
		return 0.5
	}
}

// Run runs work, which reads or writes about bytes, once it is admitted. It returns false, without running work,
// if flow belongs to a peer that has too many jobs waiting, or if the job was not admitted within timeout.
func (g *Governor) Run(flow Flow, bytes int, timeout time.Duration, work func()) bool {
	if g.options.Unthrottled {
		work()
		return true
	}
	queued := g.enqueue(flow, max(bytes, minJobBytes))
	if queued == nil || !queued.admitted.Wait(timeout) && g.cancel(queued) {
		return false
	}
	meter := g.processor.startJob(bytes, maxJobWait)
	work()
	meter.chargeBytes(0, 0)
	g.releaseSlot()
	return true
}

// RunInTurns runs a local job of class that moves about totalBytes. work passes its progress to chargeBytes,
// which blocks after each TurnBytes while other jobs have their share.
func (g *Governor) RunInTurns(class Class, totalBytes int, work func(chargeBytes func(bytes int))) {
	g.RunInTurnsWithYieldLimit(class, totalBytes, sched.Forever, work)
}

// RunInTurnsWithYieldLimit is RunInTurns for a job with a deadline. It waits for the processor's budget only within yieldLimit from now.
func (g *Governor) RunInTurnsWithYieldLimit(class Class, totalBytes int, yieldLimit time.Duration, work func(chargeBytes func(bytes int))) {
	if g.options.Unthrottled {
		work(func(int) {})
		return
	}
	startedAt := g.runtime.Now()
	getMaxWait := func() time.Duration { return min(maxJobWait, yieldLimit-g.runtime.Now().Sub(startedAt)) }
	flow, paidBytes, movedBytes := Flow{Class: class}, min(totalBytes, TurnBytes), 0
	g.enqueue(flow, max(paidBytes, minJobBytes)).admitted.Wait(sched.Forever)
	meter := g.processor.startJob(0, getMaxWait())
	work(func(bytes int) {
		if movedBytes += bytes; movedBytes >= totalBytes {
			meter.chargeBytes(bytes, 0)
			return
		}
		if meter.chargeBytes(bytes, getMaxWait()); movedBytes < paidBytes {
			return
		}
		dueBytes := min(totalBytes, movedBytes+TurnBytes) - paidBytes
		next := g.enqueue(flow, dueBytes) // It must compete for the slot that it is about to release.
		g.releaseSlot()
		next.admitted.Wait(sched.Forever)
		paidBytes += dueBytes
		meter = g.processor.startJob(0, getMaxWait())
	})
	g.releaseSlot()
}

func (g *Governor) releaseSlot() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.runningCount--
	g.dispatch()
}

// Pace blocks until the budget allows a local job of class to move bytes. The job does not keep its slot.
func (g *Governor) Pace(class Class, bytes int) {
	g.Run(Flow{Class: class}, bytes, sched.Forever, func() {})
}

func (g *Governor) enqueue(flow Flow, bytes int) *job {
	weight := g.getWeight(flow.Class)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	startTag, queuedCount := g.virtualTime, 0
	for _, other := range g.queue {
		if other.flow == flow {
			startTag, queuedCount = max(startTag, other.finishTag), queuedCount+1
		}
	}
	if queuedCount >= maxQueuedPerFlow && flow.isRemote {
		return nil
	}
	queued := &job{flow: flow, bytes: bytes, finishTag: startTag + float64(bytes)/weight, admitted: g.runtime.NewSignal()}
	g.queue = append(g.queue, queued)
	slices.SortStableFunc(g.queue, func(a, b *job) int { return cmp.Compare(a.finishTag, b.finishTag) })
	g.dispatch()
	return queued
}

// cancel returns false if the job has been admitted in the meantime.
func (g *Governor) cancel(queued *job) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	index := slices.Index(g.queue, queued)
	if index >= 0 {
		g.queue = slices.Delete(g.queue, index, index+1)
	}
	return index >= 0
}

// dispatch admits jobs while slots and budget last. The caller holds mutex.
func (g *Governor) dispatch() {
	for len(g.queue) > 0 {
		now, slotCount := g.runtime.Now(), g.options.SlotCount
		if !g.budget.isServingReads(now) {
			slotCount *= idleSlotFactor
		}
		if g.runningCount >= slotCount {
			return
		}
		if now < g.nextStartAt {
			g.armTimer(g.nextStartAt.Sub(now))
			return
		}
		next := g.queue[0]
		g.queue = slices.Delete(g.queue, 0, 1)
		g.virtualTime, g.runningCount = next.finishTag, g.runningCount+1
		rate := g.budget.spend(now, next.bytes)
		if g.options.FixedBytesPerSecond > 0 {
			rate = float64(g.options.FixedBytesPerSecond)
		}
		g.nextStartAt = now.Add(time.Duration(float64(next.bytes) / rate * float64(time.Second)))
		next.admitted.Notify()
	}
}

func (g *Governor) armTimer(delay time.Duration) {
	if g.isTimerArmed {
		return
	}
	g.isTimerArmed = true
	g.runtime.Go(func() {
		sched.Sleep(g.runtime, delay)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.isTimerArmed = false
		g.dispatch()
	})
}

// ObserveRead reports the latency of a read of a small record.
func (g *Governor) ObserveRead(source ReadSource, now sched.Instant, latency time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.budget.observeRead(source, now, latency)
}

// ObserveBackgroundRead reports that a job has waited for the disk for duration to get bytes.
func (g *Governor) ObserveBackgroundRead(now sched.Instant, bytes int, duration time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.budget.observeBackgroundRead(now, bytes, duration)
}
