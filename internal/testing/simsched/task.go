package simsched

import (
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// errCrashed is the panic value that ends the tasks of a crashed process.
var errCrashed = errors.New("simulated process has crashed")

// task is a coroutine that runs one function after another.
type task struct {
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	stop   func()
	timer  Timer

	process      *Process
	processIndex int // in process.tasks
	function     func()
	signal       *signal // set while the task is blocked
	wasNotified  bool
}

func (s *Scheduler) acquireTask() *task {
	if last := len(s.idleTasks) - 1; last >= 0 {
		idleTask := s.idleTasks[last]
		s.idleTasks = s.idleTasks[:last]
		return idleTask
	}
	t := &task{}
	t.timer = Timer{scheduler: s, heapIndex: -1, callback: func() { t.wake(false) }}
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		t.yield = yield
		for ok := true; ok; ok = yield(struct{}{}) {
			t.run()
			s.idleTasks = append(s.idleTasks, t)
		}
	})
	return t
}

func (t *task) run() {
	process := t.process
	defer func() {
		process.removeTask(t)
		t.process, t.function = nil, nil
		if value := recover(); value != nil && !process.hasCrashed {
			panic(fmt.Sprintf("%s at %v: %v\n%s", process.name, process.scheduler.now, value, debug.Stack()))
		}
	}()
	if !process.hasCrashed {
		t.function()
	}
}

func (t *task) wake(wasNotified bool) {
	t.timer.Stop()
	t.signal.waiter, t.signal, t.wasNotified = nil, nil, wasNotified
	t.process.enqueue(step{task: t})
}

// signal implements sched.Signal. It blocks whichever task calls Wait, so a test's task can call into any process.
type signal struct {
	scheduler *Scheduler
	waiter    *task
	isPending bool
}

func (s *signal) Notify() {
	if s.waiter != nil {
		s.waiter.wake(true)
	} else {
		s.isPending = true
	}
}

func (s *signal) Wait(timeout time.Duration) bool {
	current := s.scheduler.current
	if current != nil && current.process.hasCrashed {
		panic(errCrashed)
	}
	s.scheduler.detectLivelock()
	switch {
	case current == nil && timeout > 0:
		panic(fmt.Errorf("wait with timeout %v outside a task, for example in a callback that must not block", timeout))
	case s.waiter != nil:
		panic(errors.New("two tasks wait on one signal"))
	case s.isPending || timeout <= 0:
		wasPending := s.isPending
		s.isPending = false
		return wasPending
	}
	s.waiter, current.signal = current, s
	if timeout != sched.Forever {
		current.timer.start(timeout)
	}
	current.yield(struct{}{})
	if current.process.hasCrashed {
		panic(errCrashed)
	}
	return current.wasNotified
}
