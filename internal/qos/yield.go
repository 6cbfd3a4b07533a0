package qos

import "time"

// yieldBytes is about 100 microseconds of hashing.
const yieldBytes = 128 << 10

// Yielder makes a background job give up its processor at short intervals. On a machine whose cores are all busy, a thread
// that serves a read otherwise waits a whole time slice at each of its wake-ups. See journal/background-budget.md.
type Yielder struct {
	governor *Governor
	bytes    int
	// lostTime is how long other threads ran instead of the job.
	lostTime   time.Duration
	hasYielded bool
}

// AddBytes accounts for processed bytes.
func (y *Yielder) AddBytes(bytes int) {
	if y.bytes += bytes; y.bytes >= yieldBytes && !y.governor.options.Unthrottled {
		runtime := y.governor.runtime
		startedAt := runtime.Now()
		runtime.Yield()
		y.bytes, y.hasYielded, y.lostTime = 0, true, y.lostTime+runtime.Now().Sub(startedAt)
	}
}
