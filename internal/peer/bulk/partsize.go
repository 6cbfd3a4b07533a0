package bulk

import (
	"math/bits"
	"time"
)

const (
	// minPartSize also applies before the first reply.
	minPartSize = 32 << 10
	// A part is expected to arrive within maxPartLatency, which is well below minOverdueTimeout.
	maxPartLatency = 500 * time.Millisecond
)

// partSizer bounds the size of parts by the latency of the latest ones. A short round trip does not show a fast path: behind an upload limit,
// one window of large parts outlasts its requests' timeouts. The zero value has no sample.
type partSizer struct {
	// minPartLatency is the smoothed time that a reply has taken for each minPartSize bytes.
	minPartLatency time.Duration
}

func (s *partSizer) observeReply(byteCount int, latency time.Duration) {
	if byteCount < minPartSize/2 {
		return
	}
	sample := max(latency*minPartSize/time.Duration(byteCount), 1)
	if s.minPartLatency == 0 {
		s.minPartLatency = sample
	}
	s.minPartLatency += (sample - s.minPartLatency) / 4
}

// limitPartSize returns at most partSize.
func (s *partSizer) limitPartSize(partSize int) int {
	if s.minPartLatency == 0 {
		return min(partSize, minPartSize)
	}
	return min(partSize, minPartSize<<min(bits.Len64(uint64(maxPartLatency/s.minPartLatency/2)), 8))
}
