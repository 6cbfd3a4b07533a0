package exchange

import (
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// While a member returns, most of its neighbors have another view at some time, and one exchange brings the same records as all.
// So the exchanges that RequestSync starts are spacingPerMember apart for each member, at most maxSpacing, and further under congestion.
const (
	spacingPerMember        = 2 * time.Millisecond
	maxSpacing              = 2 * time.Second
	spacingCongestionFactor = 4
)

// syncRequests has the state of RequestSync.
type syncRequests struct {
	mutex     sync.Mutex // protects the fields below
	isRunning bool
	// latestPeer has been requested since the last exchange began, or is nil.
	latestPeer *identity.Member
}

// RequestSync is SyncTable for background work that asks again while the views differ. After a recent exchange it waits,
// and then asks only the latest of the peers that were requested meanwhile. It never blocks.
func (e *Exchanger) RequestSync(peer *identity.Member) {
	e.requests.mutex.Lock()
	defer e.requests.mutex.Unlock()
	if e.requests.latestPeer = peer; !e.requests.isRunning {
		e.requests.isRunning = true
		e.client.Runtime.Go(e.runRequestedSyncs)
	}
}

// runRequestedSyncs does not wait for an exchange, so that a slow peer delays no other.
func (e *Exchanger) runRequestedSyncs() {
	for peer := e.requests.takePeer(); peer != nil; peer = e.requests.takePeer() {
		e.SyncTable(peer)
		spacing := min(time.Duration(e.node.GetView().MemberCount)*spacingPerMember, maxSpacing)
		sched.Sleep(e.client.Runtime, spacing+spacingCongestionFactor*e.client.GetCongestion())
	}
}

// takePeer returns nil, and ends the run, if no peer has been requested.
func (r *syncRequests) takePeer() (peer *identity.Member) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	peer, r.latestPeer, r.isRunning = r.latestPeer, nil, r.latestPeer != nil
	return peer
}
