package prunelog

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// tryRecovery is recoverTail, except that a failure before any modification stops the log only until a later call succeeds.
func (l *Log) tryRecovery() error {
	if err := l.recoverTail(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.readFailure = nil; l.tail.id == (FileID{}) {
		l.readFailure, l.failure = l.failure, nil
	}
	l.recoveredCount, l.isRecovered = l.GetDeletionCount(), l.readFailure == nil
	return nil
}

// retryRecovery returns once the newest file has been read.
func (l *Log) retryRecovery() {
	for backoff := (sched.Backoff{First: time.Second, Max: maintenanceInterval}); l.readFailure != nil; { // Only this task writes the field.
		sched.Sleep(l.runtime, backoff.NextDelay())
		_ = l.tryRecovery() // GetFailure keeps reporting the previous error.
	}
}
