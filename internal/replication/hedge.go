package replication

import (
	"sync"

	"github.com/fenwick-commons/fenwick/internal/placement"
)

const (
	// maxHedgeCount takes 0.8 s at 20 Mbit/s with records of smallRecordSize.
	maxHedgeCount = 32
	// maxPeerHedgeCount keeps a member that answers pings but no reads from taking every slot.
	maxPeerHedgeCount = 4
)

// hedgeSlots bounds a node's unanswered hedges: requests for a record that a responsive member is being asked for already.
// A hedge around one slow member is answered at once. On a full link every request is late, and each hedge adds a copy to the queue.
type hedgeSlots struct {
	mutex      sync.Mutex // protects the fields below
	totalCount int
	peerCounts map[placement.Position]int
}

// tryAcquire takes a slot for a hedge to peer. The caller must call release after the reply.
func (h *hedgeSlots) tryAcquire(peer placement.Position) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.totalCount >= maxHedgeCount || h.peerCounts[peer] >= maxPeerHedgeCount {
		return false
	}
	if h.peerCounts == nil {
		h.peerCounts = map[placement.Position]int{}
	}
	h.totalCount++
	h.peerCounts[peer]++
	return true
}

func (h *hedgeSlots) release(peer placement.Position) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.totalCount--
	if h.peerCounts[peer]--; h.peerCounts[peer] == 0 {
		delete(h.peerCounts, peer)
	}
}
