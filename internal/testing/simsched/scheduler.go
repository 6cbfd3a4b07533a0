// Package simsched implements sched.Runtime on coroutines and virtual time. A seed determines every scheduling decision.
//
// One task runs at a time, until it blocks; the next is drawn at random from those that are runnable.
// Time advances only when no task is runnable. Nothing in this package is safe for concurrent use.
//
//	scheduler := simsched.New(seed)
//	defer scheduler.Close()
//	process := scheduler.NewProcess("node-1") // a sched.Runtime
//	scheduler.Run(time.Hour, func(runtime sched.Runtime) { ... })
//
// A crash ends each task with a panic, so its deferred calls run. Hence a task must not block
// while a deferred Unlock is pending for a sync.Mutex that it has released temporarily.
package simsched

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// maxStepsPerInstant is the number of steps or polls without progress of time that counts as a livelock.
const maxStepsPerInstant = 5_000_000

// Scheduler runs the tasks of any number of processes.
type Scheduler struct {
	random    *rand.Rand
	now       time.Duration
	timers    timerHeap
	runnable  []step
	current   *task // nil in a callback and outside a run
	idleTasks []*task
	processes []*Process

	timerCount   uint64
	stepCount    uint64
	instantSteps int
	traceHash    uint64
}

// step resumes task or, if that is nil, calls callback.
type step struct {
	process  *Process
	task     *task
	callback func()
}

// New returns a scheduler at time zero.
func New(seed uint64) *Scheduler { return &Scheduler{random: rand.New(rand.NewPCG(seed, 0))} }

// Now returns the virtual time since New.
func (s *Scheduler) Now() time.Duration { return s.now }

// NewRandom returns an independent generator that the scheduler's seed determines.
func (s *Scheduler) NewRandom() *rand.Rand {
	return rand.New(rand.NewPCG(s.random.Uint64(), s.random.Uint64()))
}

// GetStepCount returns the number of task switches and callbacks so far.
func (s *Scheduler) GetStepCount() uint64 { return s.stepCount }

// GetTraceHash returns a hash of the time and process of every step so far, and of the values given to Trace.
func (s *Scheduler) GetTraceHash() uint64 { return s.traceHash }

// Trace adds value to the trace hash.
func (s *Scheduler) Trace(value uint64) {
	s.traceHash = bits.RotateLeft64(s.traceHash^value, 29)*0x9e3779b97f4a7c15 + 1
}

// RunFor runs for duration of virtual time.
func (s *Scheduler) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

// RunUntil runs until isDone, which it calls before every step, returns true. It returns false after timeout.
// A panic in a task propagates to the caller, with the task's stack in its message.
func (s *Scheduler) RunUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := s.computeDeadline(timeout)
	for !isDone() {
		if len(s.runnable) > 0 {
			s.runStep()
		} else if len(s.timers) > 0 && s.timers[0].deadline <= deadline {
			s.fireTimers()
		} else {
			s.now = deadline
			return false
		}
	}
	return true
}

// Run runs main in a new process until it returns, and panics if that takes longer than timeout of virtual time.
func (s *Scheduler) Run(timeout time.Duration, main func(runtime sched.Runtime)) {
	process, isDone := s.NewProcess("main"), false
	process.Go(func() {
		main(process)
		isDone = true
	})
	if !s.RunUntil(timeout, func() bool { return isDone }) {
		panic(fmt.Errorf("simulated main task did not return within %v", timeout))
	}
}

// Close crashes every process and releases every coroutine. It must not be called from a task.
func (s *Scheduler) Close() {
	for _, process := range s.processes {
		process.Crash()
	}
	for len(s.runnable) > 0 {
		s.runStep()
	}
	for _, idleTask := range s.idleTasks {
		idleTask.stop()
	}
	s.idleTasks = nil
}

func (s *Scheduler) computeDeadline(timeout time.Duration) time.Duration {
	return s.now + min(max(timeout, 0), sched.Forever-s.now)
}

func (s *Scheduler) fireTimers() {
	if deadline := s.timers[0].deadline; deadline > s.now {
		s.now, s.instantSteps = deadline, 0
	}
	for len(s.timers) > 0 && s.timers[0].deadline <= s.now {
		timer := s.timers[0].timer
		timer.Stop()
		timer.callback()
	}
}

func (s *Scheduler) runStep() {
	last := len(s.runnable) - 1
	index := s.random.IntN(last + 1)
	next := s.runnable[index]
	s.runnable[index], s.runnable[last] = s.runnable[last], step{}
	s.runnable = s.runnable[:last]
	if next.process.isPaused {
		next.process.deferredSteps = append(next.process.deferredSteps, next)
		return
	}
	s.stepCount++
	s.Trace(uint64(s.now) + next.process.id<<48)
	if next.task != nil {
		s.current = next.task
		defer func() { s.current = nil }()
		next.task.resume()
	} else if !next.process.hasCrashed {
		next.callback()
	}
}

// detectLivelock panics in the running task, so that the message has its stack.
func (s *Scheduler) detectLivelock() {
	if s.instantSteps++; s.instantSteps > maxStepsPerInstant {
		s.instantSteps = 0
		panic(fmt.Errorf("livelock: %d waits at time %v", maxStepsPerInstant, s.now))
	}
}
