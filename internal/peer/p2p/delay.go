package p2p

import "time"

// clockDriftDivisor bounds how much slower than the local one a peer's clock may run. NTP slews a clock by at most 1/2000.
const clockDriftDivisor = 1000

// delayEstimator tells how long a message has waited in socket buffers, as it does while this process is paused or overloaded.
// It compares the message's transit with the connection's fastest, so the two clocks need not agree. It performs no I/O.
type delayEstimator struct {
	// minOffsetMillis is the lowest difference between the local clock at a message's arrival and the sender's at its departure.
	minOffsetMillis uint32
	// measuredAt is 0 before the first message.
	measuredAt instant
}

// estimateDelay returns a lower bound of the time since a message that arrives at now was sent, unless the sender's clock has stopped in between.
func (e *delayEstimator) estimateDelay(sentAtMillis uint32, now instant) time.Duration {
	offsetMillis := uint32(now.Milliseconds()) - sentAtMillis
	delay := time.Duration(int32(offsetMillis-e.minOffsetMillis))*time.Millisecond - (now-e.measuredAt)/clockDriftDivisor
	if e.measuredAt == 0 || delay <= 0 {
		e.minOffsetMillis, e.measuredAt = offsetMillis, now
		return 0
	}
	return delay
}
