package qos

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// The longest waits for the processor's budget, after which work runs regardless.
const (
	// MaxStartWait is for work that only a deadline of minutes depends on.
	MaxStartWait = 3 * time.Second
	// MaxUrgentWait is for work that a lease, a client or a peer's timeout may depend on. It precedes the work that can wait longer.
	MaxUrgentWait = 250 * time.Millisecond
	maxJobWait    = time.Second
)

// YieldBeforeStart precedes background work that sends about requestCount requests. It blocks for up to timeout while processors are scarce,
// and otherwise returns at once. The caller must hold no lock, and should start its timeouts afterwards.
func (g *Governor) YieldBeforeStart(requestCount int, timeout time.Duration) {
	g.processor.admitSteps(laneStart, float64(requestCount), timeout)
}

// YieldBeforeHandler precedes the handler of a peer's background request. It blocks for up to MaxUrgentWait while processors are scarce.
func (g *Governor) YieldBeforeHandler() { g.processor.admitSteps(laneService, 1, MaxUrgentWait) }

// IsProcessorScarce reports that tasks still wait for a processor although background work is near its least rate. It never blocks.
func (g *Governor) IsProcessorScarce() bool {
	return g.runtime.Now() < sched.Instant(g.processor.scarceUntil.Load())
}
