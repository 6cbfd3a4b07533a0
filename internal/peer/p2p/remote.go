package p2p

import (
	"container/heap"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// maxPeerConnectionCount bounds the connections to one peer, which overlap while one replaces another, and likewise its bulk and its parallel connections in each direction.
const maxPeerConnectionCount = 2 * transport.MaxExtraConnectionCount

// call is a request that awaits its reply.
type call struct {
	outgoing
	size      int
	heapIndex int
	startedAt instant
	dialTime  time.Duration
	// delayedAt is 0 unless the call is a heartbeat.
	delayedAt instant
	// connection is nil while the call waits for a dial, and for a call that the filter dropped.
	connection *connection
	isDropped  bool
	done       func(transport.Message, error)
}

func failCalls(calls []*call, err error) {
	for _, call := range calls {
		call.done(transport.Message{}, err)
	}
}

// callHeap orders calls by deadline.
type callHeap []*call

func (h callHeap) Len() int           { return len(h) }
func (h callHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h callHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *callHeap) Push(element any) {
	element.(*call).heapIndex = len(*h)
	*h = append(*h, element.(*call))
}

func (h *callHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return last
}

// remote is the state of one peer: its connections, the calls to it and its share of the limits.
type remote struct {
	key identity.PublicKey
	// progressAt is the instant at which a large message last advanced in either direction, or 0.
	progressAt atomic.Int64
	// isMember is set under mutex once Config.IsMember has accepted key.
	isMember atomic.Bool
	// isDialRequested is set while a frameDialRequest of the peer is served.
	isDialRequested atomic.Bool
	// hasNoOtherRelay is set from a frameNoOtherRelay to the peer's next request for a reservation.
	hasNoOtherRelay atomic.Bool

	// mutex protects the fields below and those of the connections. It is never held during I/O or a call's callback.
	mutex sync.Mutex
	// isRemoved is set when the remote has left Transport.remotes.
	isRemoved bool
	// isPinned exempts current from eviction, because it carries a relay reservation.
	isPinned bool
	// connections are in order of age, and current is the one that carries new calls, or nil.
	connections []*connection
	current     *connection

	calls      map[uint32]*call
	lastCallID uint32
	deadlines  callHeap
	// timer fires at timerDeadline, which is 0 if it is stopped, to expire calls and check for stalls. It is reset only for an earlier deadline,
	// so overlapping calls rarely touch it. It stops with the last call, because a needless expiry wakes three threads of an idle process.
	timer         *time.Timer
	timerDeadline instant

	outbound, inbound [transport.ClassCount]usage
	// outsiderBytes is the part of inboundBudget.outsiderBytes that inbound holds.
	outsiderBytes int64

	// addresses are those of the latest call that had any.
	addresses []string
	dialCount int
	// dialError is returned to calls until redialAt.
	dialError error
	redialAt  instant
	// No bulk or parallel connection is dialed before extraRedialAt.
	extraDialCounts [kindCount]int
	extraRedialAt   instant
}

func (r *remote) addCallLocked(call *call, now instant) {
	for r.lastCallID++; r.calls[r.lastCallID] != nil; {
		r.lastCallID++
	}
	call.callID = r.lastCallID
	r.calls[call.callID] = call
	r.outbound[call.lane.getClass()].add(call.size)
	heap.Push(&r.deadlines, call)
	if r.timerDeadline == 0 || call.deadline < r.timerDeadline {
		r.armTimerLocked(min(call.deadline, now+stallCheckInterval), now)
	}
}

func (r *remote) armTimerLocked(deadline, now instant) {
	r.timerDeadline = deadline
	if r.timer == nil {
		r.timer = time.AfterFunc(deadline-now, r.expireCalls)
	} else {
		r.timer.Reset(deadline - now)
	}
}

// removeCallLocked ends call, whose callback the caller must run after it has released the mutex.
func (r *remote) removeCallLocked(call *call) {
	delete(r.calls, call.callID)
	r.outbound[call.lane.getClass()].remove(call.size)
	if heap.Remove(&r.deadlines, call.heapIndex); len(r.deadlines) == 0 {
		r.timer.Stop()
		r.timerDeadline = 0
	}
	c := call.connection
	if c == nil {
		return
	}
	if call.isQueued {
		if call.sentBytes > 0 {
			c.queueSignalLocked(frameHeader{frameType: frameAbort, lane: call.lane})
		}
		c.dequeueLocked(&call.outgoing)
	}
	c.callCount--
	c.sendGoAwayIfDrainedLocked()
}

func (r *remote) removeCallsLocked(isSelected func(*call) bool) []*call {
	selected := slices.DeleteFunc(slices.Clone(r.deadlines), func(call *call) bool { return !isSelected(call) })
	for _, call := range selected {
		r.removeCallLocked(call)
	}
	return selected
}

func (r *remote) expireCalls() {
	var expired []*call
	r.mutex.Lock()
	now := readClock()
	nextCheckAt := now + r.retireStalledLocked(now)
	r.dialForDelayedHeartbeatLocked(now)
	for len(r.deadlines) > 0 && r.deadlines[0].deadline <= now {
		expired = append(expired, r.deadlines[0])
		r.removeCallLocked(r.deadlines[0])
	}
	r.timerDeadline = 0
	if len(r.deadlines) > 0 {
		r.armTimerLocked(min(r.deadlines[0].deadline, nextCheckAt), now)
	}
	r.mutex.Unlock()
	if len(expired) > 0 {
		failCalls(expired, fmt.Errorf("%w: peer %s", transport.ErrTimeout, r.key))
	}
}

func (c *call) isWaiting() bool { return c.connection == nil && !c.isDropped }

// selectConnectionLocked makes the newest usable connection current, and prefers direct ones.
func (r *remote) selectConnectionLocked() {
	r.current = nil
	for _, c := range r.connections {
		if c.isAdopted && !c.isRetired.Load() && (r.current == nil || r.current.isRelayed || !c.isRelayed) {
			r.current = c
		}
	}
}

// adoptLocked starts to use c. Of the two ends, only the one with the lower key (isArbiter) retires
// duplicates, so that simultaneous dials leave exactly one connection.
func (r *remote) adoptLocked(c *connection, address multiaddr.Multiaddr, isArbiter bool) {
	c.isAdopted, c.isRelayed, c.address = true, isRelayAddress(address), address
	r.dialError, r.redialAt = nil, 0
	r.selectConnectionLocked()
	current := r.current
	if current == nil {
		return
	}
	for _, other := range r.connections {
		if other == current || !other.isAdopted && other.kind == kindMain {
			continue
		}
		// If the peer has restarted, its kernel answers with a reset, which fails the calls on the stale connection.
		other.queueSignalLocked(frameHeader{frameType: framePing})
		if isArbiter && other.kind == kindMain && other.streamCount.Load() == 0 {
			other.retireLocked()
		}
	}
	for _, call := range r.deadlines {
		if call.isWaiting() {
			now := readClock()
			call.dialTime = now - call.startedAt
			current.assignCallLocked(call, now)
		}
	}
}
