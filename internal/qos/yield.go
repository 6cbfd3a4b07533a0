package qos

import "github.com/fenwick-commons/fenwick/internal/sched"

// yieldBytes is about 100 microseconds of hashing.
const yieldBytes = 128 << 10

// Yielder makes a background job give up its processor at short intervals. On a machine whose cores are all busy, a thread
// that serves a read otherwise waits a whole time slice at each of its wake-ups. See journal/background-budget.md.
type Yielder struct {
	Runtime sched.Runtime
	bytes   int
}

// AddBytes accounts for processed bytes.
func (y *Yielder) AddBytes(bytes int) {
	if y.bytes += bytes; y.bytes >= yieldBytes {
		y.bytes = 0
		y.Runtime.Yield()
	}
}
