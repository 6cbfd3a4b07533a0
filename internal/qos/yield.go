package qos

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/sched"
)

const (
	// yieldBytes is about 250 microseconds of reading and hashing.
	yieldBytes = 512 << 10
	// overloadDelay is the mean interval at which a waiting job checks the load again. Each check costs thread wake-ups.
	overloadDelay = 4 * time.Millisecond
)

// Yielder makes a background job wait while the machine is overloaded. A thread that serves a read would otherwise queue
// at each of its wake-ups. See journal/background-budget.md.
type Yielder struct {
	runtime sched.Runtime
	// uncheckedBytes is the part of the job that no check has covered yet. It is zero for a job that never waits.
	uncheckedBytes int
	// creditBytes is the work that remains until the next check.
	creditBytes int
}

// AddBytes accounts for processed bytes. It never holds the job below minBytesPerSecond.
func (y *Yielder) AddBytes(bytes int) {
	if y.creditBytes -= bytes; y.creditBytes > 0 || y.uncheckedBytes == 0 {
		return
	}
	y.creditBytes = min(y.uncheckedBytes, yieldBytes)
	y.uncheckedBytes -= y.creditBytes
	for remaining := time.Duration(y.creditBytes) * time.Second / minBytesPerSecond; remaining > 0 && y.runtime.IsOverloaded(); {
		sleptAt := y.runtime.Now()
		sched.Sleep(y.runtime, min(sched.AddJitter(y.runtime, overloadDelay), remaining))
		remaining -= y.runtime.Now().Sub(sleptAt)
	}
}
