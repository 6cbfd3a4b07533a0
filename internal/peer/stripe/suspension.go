package stripe

import "sync"

// suspensionTracker suspends a transfer while most of its pending requests wait for their peers' disks.
type suspensionTracker struct {
	setSuspended func(isSuspended bool)

	mutex                      sync.Mutex // protects the fields below and the state of each request
	pendingCount, runningCount int
	isSuspended                bool
}

// addRequest returns the transport.Message.OnSlowHandler of a new request, and the function to call once at its end. Neither blocks.
func (t *suspensionTracker) addRequest() (onSlowHandler func(isRunning bool), finishRequest func()) {
	runningCount, isFinished := 0, false
	onSlowHandler = func(isRunning bool) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		previousCount := runningCount
		if runningCount = 0; isRunning && !isFinished {
			runningCount = 1
		}
		t.addCountsLocked(0, runningCount-previousCount)
	}
	finishRequest = func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.addCountsLocked(-1, -runningCount)
		runningCount, isFinished = 0, true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addCountsLocked(1, 0)
	return onSlowHandler, finishRequest
}

func (t *suspensionTracker) addCountsLocked(pendingCount, runningCount int) {
	t.pendingCount, t.runningCount = t.pendingCount+pendingCount, t.runningCount+runningCount
	if isSuspended := 2*t.runningCount > t.pendingCount; isSuspended != t.isSuspended {
		t.isSuspended = isSuspended
		t.setSuspended(isSuspended)
	}
}
