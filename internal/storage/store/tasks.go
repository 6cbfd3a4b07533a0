package store

import (
	"errors"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// runTask calls pass, which returns how long it can wait, on every notification until the store closes or fails.
func (s *Store) runTask(signal sched.Signal, pass func() (time.Duration, error)) {
	backoff := sched.Backoff{First: minRetryDelay, Max: maxRetryDelay}
	for s.checkWritable() == nil {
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
func (s *Store) checkWritable() error {
	if s.isClosed.Load() {
		return errClosed
	}
	return s.disk.getFailure()
}

// SetThrottle installs a function that background rewrites call before each chunk of I/O. It may block.
func (s *Store) SetThrottle(throttle func(bytes int, isCompaction bool)) { s.throttle.Store(&throttle) }

var errStopping = errors.New("store is stopping")

// BeginStop ends, for good, the work that would delay an exit: every Put that has not begun to write fails,
// and no further rewrite or hole starts. Removals can still be committed. It never blocks.
func (s *Store) BeginStop() { s.isStopping.Store(true) }

// checkRunning is checkWritable, and also returns an error after BeginStop.
func (s *Store) checkRunning() error {
	if err := s.checkWritable(); err != nil || !s.isStopping.Load() {
		return err
	}
	return errStopping
}
