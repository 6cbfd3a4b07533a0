package sched

import (
	"runtime"
	"time"
)

// DelayMeter is a Runtime whose tasks compete for processors. The simulator's is none, because its computations take no time.
type DelayMeter interface {
	// MeasureDelay sleeps for interval, and returns how long the task then waited for a processor.
	MeasureDelay(interval time.Duration) time.Duration
}

// MeasureDelay implements DelayMeter. The result includes the run queues of the kernel and of Go, and the timer's slack.
func (System) MeasureDelay(interval time.Duration) time.Duration {
	startedAt := time.Now()
	time.Sleep(interval)
	runtime.Gosched() // An expired timer puts its goroutine at the head of a run queue. One that the network wakes starts at the tail.
	return time.Since(startedAt) - interval
}
