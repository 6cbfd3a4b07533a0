package sched

import (
	"sync"
	"time"
)

// CallLimiter runs calls that can hang, such as accesses to a file, so that those take few threads and no caller waits long.
// It is safe for concurrent use.
type CallLimiter struct {
	// Timeout must not change during a call of a method.
	Timeout time.Duration

	runtime    Runtime
	overdueErr error
	running    *Semaphore

	mutex sync.Mutex // protects overdueCount and the state of each call
	// overdueCount is the number of calls that have outlasted Timeout and not ended.
	overdueCount int
}

// NewCallLimiter returns a limiter that runs up to maxRunningCount calls at once, and returns overdueErr for one that outlasts timeout.
func NewCallLimiter(runtime Runtime, maxRunningCount int, timeout time.Duration, overdueErr error) *CallLimiter {
	return &CallLimiter{runtime: runtime, Timeout: timeout, overdueErr: overdueErr, running: NewSemaphore(runtime, maxRunningCount)}
}

// CountOverdueCalls returns the number of calls that have outlasted the timeout and not ended.
func (l *CallLimiter) CountOverdueCalls() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.overdueCount
}

// RunCall returns the error of call, or the overdue error: at once and without calling it while an earlier call is overdue.
// undo, unless nil, follows a call that succeeds after RunCall has returned.
func (l *CallLimiter) RunCall(call func() error, undo func()) error {
	if l.CountOverdueCalls() > 0 {
		return l.overdueErr
	}
	return l.RunRequiredCall(call, undo)
}

// RunRequiredCall is RunCall for a call that must take place, if only after the earlier ones have ended.
func (l *CallLimiter) RunRequiredCall(call func() error, undo func()) error {
	timeout, ended := l.Timeout, l.runtime.NewSignal()
	if l.CountOverdueCalls() > 0 {
		timeout = 0
	}
	var result error
	var hasEnded, isAbandoned bool
	l.runtime.Go(func() {
		l.running.Acquire()
		defer l.running.Release()
		err := call()
		l.mutex.Lock()
		result, hasEnded = err, true
		isOverdue := isAbandoned
		l.mutex.Unlock()
		if !isOverdue {
			ended.Notify()
			return
		}
		if err == nil && undo != nil {
			undo()
		}
		l.mutex.Lock()
		l.overdueCount--
		l.mutex.Unlock()
	})
	ended.Wait(timeout)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if hasEnded {
		return result
	}
	isAbandoned = true
	l.overdueCount++
	return l.overdueErr
}
