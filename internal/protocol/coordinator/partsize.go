package coordinator

import (
	"math/bits"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/flow"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
)

// journal/decisions/large-records.md and journal/decisions/parallel-connections.md have the measurements behind these constants.
const (
	// A part has minPartSize at distantRoundTrip. A connection's rate is inversely proportional to its round trip, and so is the part size.
	minPartSize       = 32 << 10
	distantRoundTrip  = 60 * time.Millisecond
	minPartsPerSecond = 8

	// parallelWindowFactor is the number of parts of replica.ParallelPartSize that take the place of one of minPartSize in a window.
	parallelWindowFactor = 3
	// With parallelConnectionCount further connections to each holder, a group's second round trip fills 100 Mbit/s at 80 ms.
	parallelConnectionCount = 6
	// Nothing in TCP spaces the initial windows of different connections, which together overflow a router's queue.
	// So one transfer sends at most parallelRate bytes per second, which fits in 100 Mbit/s.
	parallelRate = 10_500_000
	// slowStartWindowFactor lets the window of a read on one connection grow for 5 round trips.
	slowStartWindowFactor = 2
)

// choosePartSize returns the size of a part, and the bytes that one connection carries in the same time as a distant one carries minPartSize.
func (s *peerClient) choosePartSize() (partSize, scaledSize int) {
	if s.Options.PartBytes > 0 {
		return s.Options.PartBytes, s.Options.PartBytes
	}
	factor := int(distantRoundTrip / max(s.Client.GetBaseRoundTrip(), 100*time.Microsecond))
	scaledSize = minPartSize * max(factor, 1)
	return min(scaledSize, replica.MaxPartSize), scaledSize
}

// limitPartSize reduces partSize until link carries minPartsPerSecond, so that slow peers show progress and share a record even at a short round trip.
func limitPartSize(partSize int, link *flow.Link) int {
	return min(partSize, minPartSize<<bits.Len(uint(link.GetState().BytesPerSecond/(2*minPartsPerSecond*minPartSize))))
}

// getWholeSizeLimit returns the size of the largest record that is written in one message.
func (s *peerClient) getWholeSizeLimit() int {
	partSize, _ := s.choosePartSize()
	return min(2*partSize, replica.SmallRecordSize)
}

// partPlan is how the parts of one read or upload travel.
type partPlan struct {
	// partSize and scaledSize are as in choosePartSize.
	partSize, scaledSize int
	// windowFactor multiplies the number of parts that a peer has pending.
	windowFactor         int
	extraConnectionCount int
	partInterval         time.Duration
}

// planParts spreads a record over parallel connections if the peers are distant and few. In a large network, those connections
// are ready only when the transfer ends, and are seldom used again. See journal/decisions/read-tail.md.
func (s *peerClient) planParts(view *membership.View) partPlan {
	partSize, scaledSize := s.choosePartSize()
	if scaledSize != minPartSize || view.Ring.Len() > forwardingMemberCount {
		return partPlan{partSize: partSize, scaledSize: scaledSize, windowFactor: 1}
	}
	return partPlan{replica.ParallelPartSize, scaledSize, parallelWindowFactor, parallelConnectionCount, replica.ParallelPartSize * time.Second / parallelRate}
}

// planReadParts is planParts for a read, whose window on a single distant connection follows the slow start.
func (s *peerClient) planReadParts(view *membership.View) partPlan {
	plan := s.planParts(view)
	if plan.scaledSize == minPartSize && plan.extraConnectionCount == 0 {
		plan.windowFactor = slowStartWindowFactor
	}
	return plan
}
