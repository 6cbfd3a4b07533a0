package qos

import (
	"cmp"
	"time"
)

const (
	// The smallest adaptive limit has one slot for each leasePerSlot of a lease.
	leasePerSlot = 1250 * time.Millisecond
	// It has one more for each roundTripPerSlot of the shortest round trip, during which requests are in no queue.
	roundTripPerSlot = 5 * time.Millisecond
	// A reply is late if it has waited in queues for over 1/lateReplyDivisor of a lease.
	lateReplyDivisor = 16
)

// adaptiveLimit bounds the unanswered requests of a class, so that the queues which they cause stay far shorter than a lease.
// It needs no measured load, which would come too late: all nodes react to a change of the view at once.
type adaptiveLimit struct {
	leaseDuration time.Duration
	// extraCount is the size of the limit beyond the smallest.
	extraCount int
	// shortestRoundTrip is the least idle round trip so far. That of one member rises during a long congestion.
	shortestRoundTrip time.Duration
}

func (l *adaptiveLimit) addRoundTrip(idleRoundTrip time.Duration) {
	if idleRoundTrip > 0 {
		l.shortestRoundTrip = min(cmp.Or(l.shortestRoundTrip, idleRoundTrip), idleRoundTrip)
	}
}

func (l *adaptiveLimit) countSlots(minCount int) int {
	return max(int(l.leaseDuration/leasePerSlot), minCount) + int(l.shortestRoundTrip/roundTripPerSlot) + l.extraCount
}

// addReply doubles a limit that is in use with each round trip, unless the replies are late. The counts are of the other requests.
func (l *adaptiveLimit) addReply(queueDelay time.Duration, admittedCount, waitingCount int) {
	switch isLate := queueDelay > l.leaseDuration/lateReplyDivisor; {
	case admittedCount+waitingCount == 0: // The next burst starts with the smallest limit.
		l.extraCount = 0
	case isLate || waitingCount == 0:
		l.extraCount = max(l.extraCount-1, 0)
	default:
		l.extraCount++
	}
}
