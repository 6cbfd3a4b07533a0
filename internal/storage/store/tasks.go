package store

import (
	"errors"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 30 * time.Second
)

var errClosed = errors.New("store is closed")

// runTask calls pass, which returns how long it can wait, on every notification until the store closes or fails.
func (d *disk) runTask(signal sched.Signal, pass func() (time.Duration, error)) {
	backoff := sched.Backoff{First: minRetryDelay, Max: maxRetryDelay}
	for d.checkWritable() == nil {
		timeout, err := pass()
		if err != nil {
			timeout = min(timeout, backoff.NextDelay())
		} else {
			backoff.Reset()
		}
		signal.Wait(timeout)
	}
}

// checkWritable returns an error if the store has failed or is closed.
func (d *disk) checkWritable() error {
	if d.isClosed.Load() {
		return errClosed
	}
	return d.getFailure()
}

// SetThrottle installs a function that background rewrites call before each chunk of I/O. It may block.
func (d *disk) SetThrottle(throttle func(bytes int, isCompaction bool)) { d.throttle.Store(&throttle) }

var errStopping = errors.New("store is stopping")

// beginStop makes checkRunning fail from now on.
func (d *disk) beginStop() { d.hasBegunStop.Store(true) }

// checkRunning is checkWritable, and also returns an error after BeginStop.
func (d *disk) checkRunning() error {
	if err := d.checkWritable(); err != nil || !d.hasBegunStop.Load() {
		return err
	}
	return errStopping
}

// isStopping reports whether BeginStop has been called.
func (d *disk) isStopping() bool { return d.hasBegunStop.Load() }

// markClosed makes checkWritable fail from now on, and reports whether it was called before.
func (d *disk) markClosed() (wasClosed bool) { return d.isClosed.Swap(true) }

// awaitThrottle passes a chunk of background I/O to the function of SetThrottle, if there is one.
func (d *disk) awaitThrottle(byteCount int64, isCompaction bool) {
	if throttle := d.throttle.Load(); throttle != nil {
		(*throttle)(int(byteCount), isCompaction)
	}
}
