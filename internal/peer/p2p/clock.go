package p2p

import "time"

// instant is the monotonic time since the process started.
type instant = time.Duration

var processStartTime = time.Now()

func readClock() instant { return time.Since(processStartTime) }

// waitUnlessDone waits for delay, and returns false at once if done is closed.
func waitUnlessDone(done <-chan struct{}, delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return true
	case <-done:
		return false
	}
}

// notify fills signal, which has a capacity of 1, without blocking.
func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
