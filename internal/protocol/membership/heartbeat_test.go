package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestLateRepliesExtendALeaseButStartNone(t *testing.T) {
	n := startTestNetwork(t, 20)
	delayReplies := func(delay, duration time.Duration) {
		n.links.Intercept = func(packet *simnet.Packet) {
			if packet.Request != nil && packet.To == n.keys[0] {
				packet.Delay = delay
			}
		}
		n.scheduler.RunFor(duration)
	}
	leasedAt, lateDelay := n.services[0].GetLocalState().LeasedAt, getHeartbeatInterval(n.file)*3/2
	delayReplies(lateDelay, 4*n.file.LeaseDuration())
	if !n.hasLease(0) || n.services[0].GetLocalState().LeasedAt != leasedAt {
		t.Errorf("the lease lapsed with replies after %v", lateDelay)
	}
	delayReplies(n.file.LeaseDuration(), 2*n.file.LeaseDuration())
	n.expectLeases("with replies after a whole lease", 0, 1, false)
	for range 100 {
		delayReplies(n.file.LeaseDuration()*5/8, n.file.LeaseDuration()/50) // Without a lease, a round waits for up to half of one.
		n.expectLeases("with late replies after a lapse", 0, 1, false)
	}
}
