package prune

import (
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// commitBarrier lets small audits that end at about the same time commit together, so that they share the fsyncs of the
// prune log and of the tombstones. It is safe for concurrent use.
type commitBarrier struct {
	mutex sync.Mutex // protects the fields below
	// roundCount is the number of audits that may still join waiters.
	roundCount int
	waiters    []sched.Signal
}

func (b *commitBarrier) beginRound() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.roundCount++
}

// endRound returns once every round has ended, or the timeout of any waiting caller has expired. A timeout of zero
// does not wait.
func (b *commitBarrier) endRound(runtime sched.Runtime, timeout time.Duration) {
	signal := runtime.NewSignal()
	b.mutex.Lock()
	b.roundCount--
	isLast := b.roundCount == 0
	if timeout > 0 {
		b.waiters = append(b.waiters, signal)
	}
	b.mutex.Unlock()
	if isLast || timeout > 0 && !signal.Wait(timeout) {
		b.releaseWaiters()
	}
}

func (b *commitBarrier) releaseWaiters() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, waiter := range b.waiters {
		waiter.Notify()
	}
	b.waiters = nil
}
