package gateway

import (
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

const (
	maxConcurrentDiskCalls = 4
	// defaultDiskCallTimeout leaves an upload its 18 s within the 25 s of a request.
	defaultDiskCallTimeout = 5 * time.Second
)

// diskCalls runs accesses to the gateway's own files, so that a hung disk takes few threads, and no request waits long for it.
type diskCalls struct {
	timeout time.Duration
	// running has an element for each call in progress.
	running chan struct{}
	// overdueCount is the number of calls that have outlasted timeout and not ended.
	overdueCount atomic.Int64
}

func newDiskCalls() *diskCalls {
	return &diskCalls{timeout: defaultDiskCallTimeout, running: make(chan struct{}, maxConcurrentDiskCalls)}
}

var errDiskOverdue = newError(schema.CodeUnavailable, "the disk with this gateway's tokens, access log and invitations does not respond")

// runCall returns the error of call, or errDiskOverdue: at once and without calling it while an earlier call is overdue.
// undo, unless nil, follows a call that succeeds after runCall has returned.
func (d *diskCalls) runCall(call func() error, undo func()) error {
	if d.overdueCount.Load() > 0 {
		return errDiskOverdue
	}
	return d.runRequiredCall(call, undo)
}

// runRequiredCall is runCall for a call that must take place, if only after the disk has recovered.
func (d *diskCalls) runRequiredCall(call func() error, undo func()) error {
	result, abandoned, timeout := make(chan error), make(chan struct{}), d.timeout
	if d.overdueCount.Load() > 0 {
		timeout = 0
	}
	go func() {
		d.running <- struct{}{}
		defer func() { <-d.running }()
		err := call()
		select {
		case result <- err:
		case <-abandoned:
			if err == nil && undo != nil {
				undo()
			}
			d.overdueCount.Add(-1)
		}
	}()
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case err := <-result:
		return err
	case <-timer.C:
		d.overdueCount.Add(1)
		close(abandoned)
		return errDiskOverdue
	}
}
