package replication

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// maxHedgeCount takes 0.8 s at 20 Mbit/s with records of smallRecordSize.
	maxHedgeCount = 32
	// maxPeerHedgeCount keeps a member that answers pings but no reads from taking every slot.
	maxPeerHedgeCount = 4
)

// hedgeSlots bounds the hedges that may be queued on a node's link: requests for a record that a responsive member is being asked for already.
// A hedge around one slow member is answered at once. On a full link every request is late, and each hedge adds a copy to the queue.
type hedgeSlots struct {
	// overtakenBefore is a sched.Instant. A hedge that was sent earlier waits for its member and not for the link, so it takes no slot.
	overtakenBefore atomic.Int64

	mutex   sync.Mutex // protects pending
	pending []*hedge
}

type hedge struct {
	peer   placement.Position
	sentAt sched.Instant
}

// observeReply notes a reply at now, while replies take up to elapsed. It has overtaken each hedge that is older than twice that.
func (h *hedgeSlots) observeReply(now sched.Instant, elapsed time.Duration) {
	if bound := int64(now.Add(-2 * elapsed)); bound > h.overtakenBefore.Load() {
		h.overtakenBefore.Store(bound) // A concurrent store of a lower bound only keeps a slot until the next reply.
	}
}

// tryAcquire returns a slot for a hedge to peer, or nil. The caller must call release after the reply.
func (h *hedgeSlots) tryAcquire(peer placement.Position, now sched.Instant) *hedge {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pending = slices.DeleteFunc(h.pending, func(other *hedge) bool { return int64(other.sentAt) < h.overtakenBefore.Load() })
	peerCount := 0
	for _, other := range h.pending {
		if other.peer == peer {
			peerCount++
		}
	}
	if len(h.pending) >= maxHedgeCount || peerCount >= maxPeerHedgeCount {
		return nil
	}
	h.pending = append(h.pending, &hedge{peer, now})
	return h.pending[len(h.pending)-1]
}

func (h *hedgeSlots) release(slot *hedge) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pending = slices.DeleteFunc(h.pending, func(other *hedge) bool { return other == slot })
}
