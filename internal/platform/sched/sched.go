// Package sched gives protocol and storage code its clock, concurrency and randomness, so that the
// daemon and the deterministic simulator run the same blocking code.
//
// Rules for code that takes a Runtime:
//   - Start tasks only with Runtime.Go. Block only in a Signal, in the types of this package, or in vfs and transport calls.
//     Use no channels, timers, contexts, sync.Cond or sync.WaitGroup.
//   - Never block while holding a sync.Mutex. Use Mutex where a lock spans I/O.
//   - Never let the iteration order of a map affect behavior.
//
// Tasks are not cancelled: they end with the process, or with a simulated crash.
package sched

import (
	"encoding/binary"
	"math"
	"time"
)

// Forever is the timeout that never expires.
const Forever = time.Duration(math.MaxInt64)

// Instant is a positive reading of a monotonic clock that counts suspend. The zero value precedes every reading.
type Instant int64

// Add returns the instant duration after i.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// Runtime is a node's clock, scheduler and source of randomness.
type Runtime interface {
	Now() Instant
	// WallTime is for display and retention only. It may step in either direction.
	WallTime() time.Time
	// Go starts task concurrently.
	Go(task func())
	NewSignal() Signal
	// FillRandom fills buffer with bytes that peers cannot predict.
	FillRandom(buffer []byte)
}

// Signal wakes one task. At most one task waits on it at a time.
type Signal interface {
	// Notify never blocks. Notifications without a waiter collapse into one, which the next Wait consumes.
	Notify()
	// Wait returns true after consuming a notification, or false after timeout. A timeout <= 0 only polls.
	Wait(timeout time.Duration) bool
}

// Sleep blocks for duration.
func Sleep(runtime Runtime, duration time.Duration) { runtime.NewSignal().Wait(duration) }

// DrawInt returns a random integer in [0, limit). limit must be positive.
func DrawInt(runtime Runtime, limit int) int {
	var buffer [8]byte
	runtime.FillRandom(buffer[:])
	return int(binary.LittleEndian.Uint64(buffer[:]) % uint64(limit))
}

// AddJitter returns a random duration between 0.75 and 1.25 times duration.
func AddJitter(runtime Runtime, duration time.Duration) time.Duration {
	return duration*3/4 + duration/2000*time.Duration(DrawInt(runtime, 1000))
}

// AddLateJitter is AddJitter within the last eighth of its range, for periodic work of which only the longest delay matters.
func AddLateJitter(runtime Runtime, duration time.Duration) time.Duration {
	longest := duration * 5 / 4
	return longest - (longest-AddJitter(runtime, duration))/8
}
