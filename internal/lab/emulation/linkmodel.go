package emulation

import "time"

// maxLinkQueueDelay is the size of a link's drop-tail buffer, about one bandwidth-delay product.
const maxLinkQueueDelay = 80 * time.Millisecond

// linkQueue is one direction of a link.
type linkQueue struct{ busyUntil time.Time }

// admitPacket returns the time at which a packet of size bytes that arrives at arrivesAt has been sent, or false if the buffer is full.
// A bytesPerSecond of zero is no limit.
func (q *linkQueue) admitPacket(arrivesAt time.Time, size int, bytesPerSecond float64) (sentAt time.Time, isAdmitted bool) {
	if bytesPerSecond == 0 {
		return arrivesAt, true
	}
	delay := max(q.busyUntil.Sub(arrivesAt), 0)
	if delay > maxLinkQueueDelay {
		return time.Time{}, false
	}
	q.busyUntil = arrivesAt.Add(delay + computeDuration(float64(size), bytesPerSecond))
	return q.busyUntil, true
}
