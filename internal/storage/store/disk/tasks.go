package disk

import (
	"errors"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	MinRetryDelay = 50 * time.Millisecond
	MaxRetryDelay = 30 * time.Second
)

var errClosed = errors.New("store is closed")

// RunTask calls pass, which returns how long it can wait, on every notification until the store closes or fails.
func (d *Disk) RunTask(signal sched.Signal, pass func() (time.Duration, error)) {
	backoff := sched.Backoff{First: MinRetryDelay, Max: MaxRetryDelay}
	for d.CheckWritable() == nil {
		timeout, err := pass()
		if err != nil {
			timeout = min(timeout, backoff.NextDelay())
		} else {
			backoff.Reset()
		}
		signal.Wait(timeout)
	}
}

// CheckWritable returns an error if the store has failed or is closed.
func (d *Disk) CheckWritable() error {
	if d.isClosed.Load() {
		return errClosed
	}
	return d.GetFailure()
}

// SetThrottle installs a function that background rewrites call before each chunk of I/O. It may block.
func (d *Disk) SetThrottle(throttle func(bytes int, isCompaction bool)) { d.throttle.Store(&throttle) }

var errStopping = errors.New("store is stopping")

// BeginStop makes CheckRunning fail from now on.
func (d *Disk) BeginStop() { d.hasBegunStop.Store(true) }

// CheckRunning is CheckWritable, and also returns an error after BeginStop.
func (d *Disk) CheckRunning() error {
	if err := d.CheckWritable(); err != nil || !d.hasBegunStop.Load() {
		return err
	}
	return errStopping
}

// IsStopping reports whether BeginStop has been called.
func (d *Disk) IsStopping() bool { return d.hasBegunStop.Load() }

// MarkClosed makes CheckWritable fail from now on, and reports whether it was called before.
func (d *Disk) MarkClosed() (wasClosed bool) { return d.isClosed.Swap(true) }

// AwaitThrottle passes a chunk of background I/O to the function of SetThrottle, if there is one.
func (d *Disk) AwaitThrottle(byteCount int64, isCompaction bool) {
	if throttle := d.throttle.Load(); throttle != nil {
		(*throttle)(int(byteCount), isCompaction)
	}
}
