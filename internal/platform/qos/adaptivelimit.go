package qos

import (
	"cmp"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// The smallest adaptive limit has one slot for each leasePerSlot of a lease.
	leasePerSlot = 1250 * time.Millisecond
	// It has one more for each roundTripPerSlot of the shortest round trip, during which requests are in no queue.
	roundTripPerSlot = 5 * time.Millisecond
	// A reply is late if it has waited in queues for over 1/lateReplyDivisor of a lease.
	lateReplyDivisor = 16
	// While processors are scarce, a reply that has waited for over maxScarceQueueDelay halves the limit, also below its smallest size.
	maxScarceQueueDelay = 500 * time.Millisecond
	// That ends ceilingLifetime after the scarcity, because the replies of distant peers may always be as late.
	ceilingLifetime = time.Minute
)

// adaptiveLimit bounds the unanswered requests of a class, so that the queues which they cause stay far shorter than a lease.
// It needs no measured load, which would come too late: all nodes react to a change of the view at once.
type adaptiveLimit struct {
	leaseDuration time.Duration
	// extraCount is the size of the limit beyond the smallest.
	extraCount int
	// shortestRoundTrip is the least idle round trip so far. That of one member rises during a long congestion.
	shortestRoundTrip time.Duration
	// ceiling, unless zero, bounds the limit. The scheduling delay alone cannot do that: a kernel runs a process that has waited for replies first,
	// so the delay is short whenever the limit has been narrow.
	ceiling          int
	ceilingExpiresAt sched.Instant
}

func (l *adaptiveLimit) addRoundTrip(idleRoundTrip time.Duration) {
	if idleRoundTrip > 0 {
		l.shortestRoundTrip = min(cmp.Or(l.shortestRoundTrip, idleRoundTrip), idleRoundTrip)
	}
}

func (l *adaptiveLimit) countSlots(minCount int) int {
	count := max(int(l.leaseDuration/leasePerSlot), minCount) + int(l.shortestRoundTrip/roundTripPerSlot) + l.extraCount
	if l.ceiling >= count {
		l.ceiling = 0
	}
	return cmp.Or(l.ceiling, count)
}

// adjustCeiling takes a reply at now that leaves usedCount slots in use. Only scarce processors start a ceiling, and prompt replies raise it until it ends.
func (l *adaptiveLimit) adjustCeiling(now sched.Instant, queueDelay time.Duration, isScarce bool, usedCount, minCount int) {
	if isScarce {
		l.ceilingExpiresAt = now.Add(ceilingLifetime)
	}
	switch {
	case now >= l.ceilingExpiresAt:
		l.ceiling = 0
	case l.ceiling == 0 && !isScarce:
	case queueDelay > maxScarceQueueDelay:
		l.ceiling = max(cmp.Or(l.ceiling, usedCount)/2, minCount)
	case l.ceiling > 0:
		l.ceiling++
	}
}

// addReply doubles a limit that is in use with each round trip, unless the replies are late.
func (l *adaptiveLimit) addReply(queueDelay time.Duration, waitingCount int) {
	if isLate := queueDelay > l.leaseDuration/lateReplyDivisor; isLate || waitingCount == 0 {
		l.extraCount = max(l.extraCount-1, 0)
	} else {
		l.extraCount++
	}
}
