package sched

import (
	"crypto/rand"
	"time"
)

// System is the Runtime of a real process.
type System struct{}

var (
	processStart  = time.Now()
	systemClock   offsetClock
	systemWorkers workerPool
)

// Now implements Runtime.
func (System) Now() Instant { return systemClock.getInstant(readGoClocks, readSuspendAwareClock) }

func readGoClocks() (monotonic, wall int64) {
	now := time.Now()
	return int64(now.Sub(processStart)), now.UnixNano()
}

// WallTime implements Runtime.
func (System) WallTime() time.Time { return time.Now() }

// Go implements Runtime.
func (System) Go(task func()) { systemWorkers.startTask(task) }

// NewSignal implements Runtime.
func (System) NewSignal() Signal { return make(channelSignal, 1) }

// FillRandom implements Runtime.
func (System) FillRandom(buffer []byte) {
	_, _ = rand.Read(buffer) // crypto/rand.Read never returns an error.
}

type channelSignal chan struct{}

func (s channelSignal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s channelSignal) Wait(timeout time.Duration) bool {
	if timeout == Forever {
		<-s
		return true
	}
	select {
	case <-s:
		return true
	default:
	}
	if timeout <= 0 {
		return false
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-s:
		return true
	case <-timer.C:
		return false
	}
}
