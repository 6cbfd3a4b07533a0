package qos

import (
	"math"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// longDelay is a scheduling delay that shows scarce processors.
const longDelay = maxSchedulingDelay + time.Millisecond

// meteredRuntime is a simulated runtime whose sampler waits for the result of getDelay.
type meteredRuntime struct {
	sched.Runtime
	getDelay func(now sched.Instant) time.Duration
}

func (r meteredRuntime) MeasureDelay(interval time.Duration) time.Duration {
	sched.Sleep(r, interval)
	delay := r.getDelay(r.Now())
	sched.Sleep(r, delay)
	return delay
}

func newMeteredGovernor(t *testing.T, getDelay func(now sched.Instant) time.Duration) *testGovernor {
	g := newTestGovernor(t, 0)
	g.work.SetDelayMeter(meteredRuntime{g.process, getDelay})
	return g
}

// repeatStep calls step once a millisecond from each of taskCount tasks, and returns the count of the calls.
func (g *testGovernor) repeatStep(taskCount int, step func()) *int {
	var stepCount int
	for range taskCount {
		g.process.Go(func() {
			for ; ; stepCount++ {
				step()
				sched.Sleep(g.process, time.Millisecond)
			}
		})
	}
	return &stepCount
}

// measureRate returns the growth of count per second, after settlingTime.
func (g *testGovernor) measureRate(count *int, settlingTime time.Duration) int {
	const seconds = 10
	g.scheduler.RunFor(settlingTime)
	before := *count
	g.scheduler.RunFor(seconds * time.Second)
	return (*count - before) / seconds
}

func TestStepsFollowTheSchedulingDelay(t *testing.T) {
	delay := maxSchedulingDelay
	g := newMeteredGovernor(t, func(sched.Instant) time.Duration { return delay })
	startCount, handlerCount := g.repeatStep(4, func() { g.work.Yield(WorkDial, 1) }), g.repeatStep(4, func() { g.work.Yield(WorkHandler, 1) })
	for _, phase := range []struct {
		delay                  time.Duration
		startRate, handlerRate int
	}{{maxSchedulingDelay, 4000, 4000}, {longDelay, 17, 102}, {0, 4000, 4000}} {
		delay = phase.delay
		startRate, handlerRate := g.measureRate(startCount, limitLifetime+time.Second), g.measureRate(handlerCount, 0)
		if math.Abs(float64(startRate-phase.startRate)) > 1 || math.Abs(float64(handlerRate-phase.handlerRate)) > 1 {
			t.Errorf("at a delay of %v, %d starts and %d handlers ran per second, expected %d and %d", delay, startRate, handlerRate, phase.startRate, phase.handlerRate)
		}
	}
}

func TestStepsSettleAtTheCapacityOfTheProcessor(t *testing.T) {
	const capacityPerInterval = 40
	var stepCount *int
	sampledCount := 0
	g := newMeteredGovernor(t, func(sched.Instant) time.Duration {
		excess := *stepCount - sampledCount - capacityPerInterval
		if sampledCount = *stepCount; excess > 0 {
			return longDelay
		}
		return 0
	})
	stepCount = g.repeatStep(100, func() { g.work.Yield(WorkDial, 1) })
	const capacity = capacityPerInterval * int(time.Second/sampleInterval)
	if rate := g.measureRate(stepCount, time.Second); rate < capacity*2/3 || rate > capacity {
		t.Errorf("%d steps ran per second, expected %d to %d", rate, capacity*2/3, capacity)
	}
}

func TestScarceProcessorLeavesTheGuaranteedRate(t *testing.T) {
	g, megabytes := newMeteredGovernor(t, func(sched.Instant) time.Duration { return longDelay }), 0
	g.repeatStep(100, func() { g.work.Yield(WorkDial, 1) })
	g.process.Go(func() {
		g.RunInTurns(ClassAudit, math.MaxInt, func(chargeBytes func(int)) {
			for ; ; megabytes++ {
				sched.Sleep(g.process, time.Millisecond)
				chargeBytes(1 << 20)
			}
		})
	})
	if rate := g.measureRate(&megabytes, time.Second) << 20; rate < minBytesPerSecond || rate > 2*minBytesPerSecond {
		t.Errorf("a proof reads %d bytes per second, expected %d to %d", rate, minBytesPerSecond, 2*minBytesPerSecond)
	}
}

func TestUrgentStepsPrecedeOthersAndNoneExceedsItsTimeout(t *testing.T) {
	g, longestWaits := newMeteredGovernor(t, func(sched.Instant) time.Duration { return longDelay }), map[WorkClass]time.Duration{}
	yieldFor := func(class WorkClass) {
		startedAt := g.process.Now()
		g.work.Yield(class, 1)
		longestWaits[class] = max(longestWaits[class], g.process.Now().Sub(startedAt))
	}
	g.repeatStep(20, func() { yieldFor(WorkDial) })
	g.scheduler.RunFor(5 * time.Second)
	g.process.Go(func() { yieldFor(WorkExchange) })
	g.scheduler.RunFor(time.Second)
	g.repeatStep(500, func() { yieldFor(WorkDial) })
	g.scheduler.RunFor(10 * time.Second)
	if urgent, other := longestWaits[WorkExchange], longestWaits[WorkDial]; urgent == 0 || urgent > sampleInterval+longDelay || other != maxStartWait {
		t.Errorf("an urgent step waited %v and others up to %v, expected one sample and %v", urgent, other, maxStartWait)
	}
}

func TestIdleNodeTakesNoSamplesAndForgetsItsLimit(t *testing.T) {
	sampleCount, isDone := 0, false
	g := newMeteredGovernor(t, func(sched.Instant) time.Duration {
		sampleCount++
		return longDelay
	})
	g.process.Go(func() { g.work.Yield(WorkDial, minSampledStepCount) })
	if rate := g.measureRate(&sampleCount, time.Second); sampleCount == 0 || rate > 0 {
		t.Fatalf("%d samples were taken, %d per second without work, expected some and 0", sampleCount, rate)
	}
	g.process.Go(func() {
		for range 1000 {
			g.work.Yield(WorkDial, 1)
		}
		isDone = true
	})
	if g.scheduler.RunFor(time.Millisecond); !isDone {
		t.Error("steps wait 11 s after the last delay, expected no limit")
	}
}

func TestOnlyRepeatedDelaysMakeTheProcessorScarce(t *testing.T) {
	lateCount, scarceCount := 0, 0
	var g *testGovernor
	g = newMeteredGovernor(t, func(sched.Instant) time.Duration {
		if g.work.IsProcessorScarce() {
			scarceCount++
		}
		if lateCount--; lateCount >= 0 {
			return longDelay
		}
		return 0
	})
	g.repeatStep(1, func() { g.work.Yield(WorkHandler, 1) })
	for _, count := range []int{1, 10} {
		lateCount, scarceCount = count, 0
		if g.scheduler.RunFor(2 * limitLifetime); (scarceCount > 0) != (count > 1) || g.work.IsProcessorScarce() {
			t.Errorf("%d long delays made the processor scarce in %d samples, and %t afterwards", count, scarceCount, g.work.IsProcessorScarce())
		}
	}
}

func TestLoadIsTheLongerDelayAndIgnoresOnePause(t *testing.T) {
	var peerDelay time.Duration
	delays, loads := []time.Duration{longDelay, longDelay, longDelay, time.Hour, longDelay}, map[time.Duration]bool{}
	var g *testGovernor
	g = newMeteredGovernor(t, func(sched.Instant) (delay time.Duration) {
		if loads[g.work.GetLoad()] = true; len(delays) > 0 {
			delay, delays = delays[0], delays[1:]
		}
		return delay
	})
	g.work.getPeerDelay = func() time.Duration { return peerDelay }
	g.process.Go(func() {
		for len(delays) > 0 {
			g.work.Yield(WorkHandler, 1)
			sched.Sleep(g.process, time.Millisecond)
		}
	})
	if g.scheduler.RunFor(2 * time.Hour); len(loads) != 2 || !loads[0] || !loads[longDelay] {
		t.Errorf("the loads were %v, expected 0 and %v", loads, longDelay)
	}
	if peerDelay = time.Second; g.work.GetLoad() != peerDelay {
		t.Errorf("GetLoad() = %v, expected the peers' delay of %v", g.work.GetLoad(), peerDelay)
	}
}

func TestScarcityOutlastsSlowSamplesAndOnePromptOne(t *testing.T) {
	const longestDelay = 2 * limitLifetime
	delay := longestDelay
	g := newMeteredGovernor(t, func(sched.Instant) time.Duration { return delay })
	takeSample := func() {
		g.process.Go(g.work.NoteFailedCall)
		g.scheduler.RunFor(sampleInterval + delay + time.Millisecond)
	}
	takeSample()
	takeSample()
	for _, delay = range []time.Duration{longestDelay, 0} {
		g.scheduler.RunFor(limitLifetime)
		loadBefore := g.work.GetLoad()
		if takeSample(); loadBefore != longestDelay || g.work.GetLoad() != longestDelay {
			t.Errorf("the load was %v before a sample of %v and %v after it, expected %v", loadBefore, delay, g.work.GetLoad(), longestDelay)
		}
	}
}
