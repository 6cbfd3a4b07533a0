package prune

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	minWindowSize   = 2
	firstWindowSize = 4
	// More than maxWindowSize audits, and one per windowInterval of the round trip, would only wait in the members' queues.
	maxWindowSize  = 16
	windowInterval = 2 * time.Millisecond
	// An audit counts for at most maxWindowTime, so that members that never finish a proof cannot hold up the other cells.
	maxWindowTime = idleScanInterval
)

// auditWindow bounds the running audits without a survey. Their records are usually cached, so that all nodes of a machine together
// would otherwise keep reads and writes waiting for a processor. See journal/decisions/small-audits.md.
type auditWindow struct {
	running []*survey
	size    int
}

// hasRoom reports whether another audit may start at now.
func (w *auditWindow) hasRoom(now sched.Instant, roundTrip time.Duration) bool {
	for len(w.running) > 0 && now.Sub(w.running[0].predictedAt) >= maxWindowTime {
		w.running = w.running[1:]
	}
	return len(w.running) < w.size+int(roundTrip/windowInterval)
}

func (w *auditWindow) addAudit(started *survey) { w.running = append(w.running, started) }

// removeAudit shrinks the window by one if isOverloaded, so that no audit replaces finished, and otherwise grows it by one.
func (w *auditWindow) removeAudit(finished *survey, isOverloaded bool) {
	if w.running = slices.DeleteFunc(w.running, func(other *survey) bool { return other == finished }); isOverloaded {
		w.size = max(w.size-1, minWindowSize)
	} else {
		w.size = min(w.size+1, maxWindowSize)
	}
}
