package p2p

import (
	"math/bits"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// byteCosts weights the classes: backlogged lanes share a connection in inverse proportion to their cost.
var byteCosts = [transport.ClassCount]uint64{
	transport.ClassControl: 1,
	transport.ClassRead:    4,
	transport.ClassWrite:   16,
	transport.ClassRepair:  64,
	transport.ClassHandoff: 128,
	transport.ClassAudit:   256,
}

// outgoing is a request, a reply or a tunnel segment that waits in a sendQueue.
type outgoing struct {
	previous, next *outgoing
	isQueued       bool
	frameType      frameType
	lane           lane
	callID         uint32
	deadline       instant
	message        transport.Message
	sentBytes      int
}

// laneSet has one bit for each lane.
type laneSet uint32

// sendQueue orders the chunks of one connection by start-time fair queueing. A lane that was idle is served next,
// and no lane starves.
type sendQueue struct {
	lanes [laneCount]struct {
		head, tail *outgoing
		// startTime is the virtual time of the lane's next chunk.
		startTime uint64
	}
	backlogged  laneSet
	virtualTime uint64
}

func (q *sendQueue) push(item *outgoing) {
	list := &q.lanes[item.lane]
	item.previous, item.isQueued = list.tail, true
	if list.tail == nil {
		list.head = item
		list.startTime = max(list.startTime, q.virtualTime)
		q.backlogged |= 1 << item.lane
	} else {
		list.tail.next = item
	}
	list.tail = item
}

func (q *sendQueue) remove(item *outgoing) {
	list := &q.lanes[item.lane]
	if item.previous == nil {
		list.head = item.next
	} else {
		item.previous.next = item.next
	}
	if item.next == nil {
		list.tail = item.previous
	} else {
		item.next.previous = item.previous
	}
	item.previous, item.next, item.isQueued = nil, nil, false
	if list.head == nil {
		q.backlogged &^= 1 << item.lane
	}
}

// peek returns the item whose chunk is next among the lanes outside excluded, or nil.
func (q *sendQueue) peek(excluded laneSet) *outgoing {
	var best *outgoing
	for candidates := q.backlogged &^ excluded; candidates != 0; candidates &= candidates - 1 {
		list := &q.lanes[bits.TrailingZeros32(uint32(candidates))]
		// A lane that the upload limiter held back saves up no credit.
		list.startTime = max(list.startTime, q.virtualTime)
		if best == nil || list.startTime < q.lanes[best.lane].startTime {
			best = list.head
		}
	}
	return best
}

// charge records that l has sent size bytes.
func (q *sendQueue) charge(l lane, size int) {
	q.virtualTime = q.lanes[l].startTime
	class := l.getClass()
	if l == tunnelLane {
		class = transport.ClassControl // It carries the heartbeats of circuits, whose other messages yield through their sendWindow.
	}
	q.lanes[l].startTime += uint64(size) * byteCosts[class]
}
