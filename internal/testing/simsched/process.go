package simsched

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// Epoch is the wall time at virtual time zero.
var Epoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Process is one run of a simulated program. It implements sched.Runtime. A restart is a new Process.
type Process struct {
	scheduler       *Scheduler
	name            string
	id              uint64
	random          *rand.Rand
	monotonicOffset time.Duration
	wallOffset      time.Duration
	tasks           []*task
	deferredSteps   []step // became runnable during a pause
	isPaused        bool
	hasCrashed      bool
}

// NewProcess returns a process without tasks. Its monotonic clock has an origin of its own:
// its machine has booted either just now or up to 30 days ago.
func (s *Scheduler) NewProcess(name string) *Process {
	process := &Process{scheduler: s, name: name, id: uint64(len(s.processes)), random: s.NewRandom()}
	uptime := time.Millisecond + time.Duration(s.random.Int64N(2)*s.random.Int64N(int64(30*24*time.Hour)))
	process.monotonicOffset = uptime - s.now
	s.processes = append(s.processes, process)
	return process
}

// Now implements sched.Runtime. The clock advances during a pause.
func (p *Process) Now() sched.Instant { return sched.Instant(p.scheduler.now + p.monotonicOffset) }

// WallTime implements sched.Runtime.
func (p *Process) WallTime() time.Time { return Epoch.Add(p.scheduler.now + p.wallOffset) }

// StepWallClock moves the wall clock by offset, which may be negative.
func (p *Process) StepWallClock(offset time.Duration) { p.wallOffset += offset }

// Go implements sched.Runtime.
func (p *Process) Go(function func()) {
	if p.hasCrashed {
		return
	}
	t := p.scheduler.acquireTask()
	t.process, t.processIndex, t.function = p, len(p.tasks), function
	p.tasks = append(p.tasks, t)
	p.enqueue(step{task: t})
}

// Post calls callback as soon as the process runs, and never if it crashes first. callback must not block.
func (p *Process) Post(callback func()) { p.enqueue(step{callback: callback}) }

// NewSignal implements sched.Runtime.
func (p *Process) NewSignal() sched.Signal { return &signal{scheduler: p.scheduler} }

// FillRandom implements sched.Runtime.
func (p *Process) FillRandom(buffer []byte) {
	var word [8]byte
	for len(buffer) > 0 {
		binary.LittleEndian.PutUint64(word[:], p.random.Uint64())
		buffer = buffer[copy(buffer, word[:]):]
	}
}

// Pause stops the process like SIGSTOP. A task that pauses its own process continues until it blocks.
func (p *Process) Pause() { p.isPaused = !p.hasCrashed }

// Resume ends a pause.
func (p *Process) Resume() {
	p.scheduler.runnable = append(p.scheduler.runnable, p.deferredSteps...)
	p.isPaused, p.deferredSteps = false, nil
}

// Crash ends every task. A task that crashes its own process continues until it next waits.
func (p *Process) Crash() {
	p.hasCrashed = true
	p.Resume()
	for _, t := range p.tasks {
		if t.signal != nil {
			t.wake(false)
		}
	}
}

// IsPaused reports whether the process is paused.
func (p *Process) IsPaused() bool { return p.isPaused }

// HasCrashed reports whether Crash has been called.
func (p *Process) HasCrashed() bool { return p.hasCrashed }

// GetTaskCount returns the number of tasks that have not ended.
func (p *Process) GetTaskCount() int { return len(p.tasks) }

func (p *Process) enqueue(next step) {
	next.process = p
	p.scheduler.runnable = append(p.scheduler.runnable, next)
}

func (p *Process) removeTask(t *task) {
	last := len(p.tasks) - 1
	p.tasks[last].processIndex = t.processIndex
	p.tasks[t.processIndex], p.tasks = p.tasks[last], p.tasks[:last]
}
