package sched

import (
	"testing"
	"time"
)

// fakeMachine has the three clocks, in nanoseconds. Each reading of the suspend-aware one is followed by preemption.
type fakeMachine struct {
	clock                         offsetClock
	monotonic, wall, suspendAware int64
	preemption                    time.Duration
	systemCallCount               int
}

func (m *fakeMachine) advanceClocks(running, suspended, wallStep time.Duration) {
	m.monotonic, m.suspendAware, m.wall = m.monotonic+int64(running), m.suspendAware+int64(running+suspended), m.wall+int64(running+suspended+wallStep)
}

func (m *fakeMachine) getInstant() Instant {
	return m.clock.getInstant(func() (int64, int64) { return m.monotonic, m.wall }, func() int64 {
		m.systemCallCount++
		defer m.advanceClocks(m.preemption, 0, 0)
		return m.suspendAware
	})
}

func TestOffsetClockCountsSuspend(t *testing.T) {
	machine := fakeMachine{wall: 1e18, suspendAware: 1e9}
	machine.getInstant()
	for _, testCase := range []struct {
		name                                     string
		running, suspended, wallStep, preemption time.Duration
		expectedCallCount                        int
	}{
		{name: "recent offset", running: maxOffsetAge - 1},
		{name: "expired offset", running: 1, expectedCallCount: 1},
		{name: "suspend", suspended: time.Second, expectedCallCount: 1},
		{name: "forward step", wallStep: time.Hour, expectedCallCount: 1},
		{name: "suspend and a larger backward step", suspended: time.Minute, wallStep: -time.Hour, expectedCallCount: 1},
		{name: "preempted measurement", running: time.Second, preemption: time.Minute, expectedCallCount: 1},
		{name: "call after a preempted measurement", expectedCallCount: 1},
	} {
		machine.advanceClocks(testCase.running, testCase.suspended, testCase.wallStep)
		machine.preemption, machine.systemCallCount = testCase.preemption, 0
		if actual := machine.getInstant(); actual != Instant(machine.suspendAware) || machine.systemCallCount != testCase.expectedCallCount {
			t.Errorf("%s: instant is %d after %d system calls, expected %d after %d", testCase.name, actual, machine.systemCallCount, machine.suspendAware, testCase.expectedCallCount)
		}
	}
}

func TestSystemClockIsMonotonicAndNotAhead(t *testing.T) {
	previous := Instant(1)
	for range 100_000 {
		now := System{}.Now()
		if limit := Instant(readSuspendAwareClock()).Add(time.Millisecond); now < previous || now > limit {
			t.Fatalf("Now() = %d, expected %d to %d", now, previous, limit)
		}
		previous = now
	}
}
