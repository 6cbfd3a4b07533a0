package rpc

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// cutFixture feeds a Client the results of its requests, on a clock of its own.
type cutFixture struct {
	client    Client
	reachable peerHealth
	now       sched.Instant
}

func newCutFixture() *cutFixture {
	f := &cutFixture{now: sched.Instant(time.Hour)}
	f.addReply(wire.MethodPing, time.Millisecond)
	return f
}

func (f *cutFixture) addReply(method wire.Method, elapsed time.Duration) {
	f.now = f.now.Add(time.Millisecond)
	f.client.observeReply(&f.reachable, method, transport.ClassControl, 0, f.now.Add(-elapsed), f.now)
}

// addTimeouts has 64 pings time out, to a peer whose own pings arrive. beforeTimeout runs while each is pending.
func (f *cutFixture) addTimeouts(beforeTimeout func()) {
	for range 64 {
		sentAt := f.now
		f.now = f.now.Add(minPingTimeout)
		f.client.noteArrival(f.now)
		beforeTimeout()
		f.client.sampleTimeout(&peerHealth{lastRequestAt: f.now}, sentAt, f.now)
	}
}

func TestTimeoutsBesidePromptRepliesAreNoCongestion(t *testing.T) {
	f := newCutFixture()
	f.addTimeouts(func() { f.addReply(wire.MethodRead, time.Millisecond) })
	if f.client.queueDelay != 0 {
		t.Errorf("queueDelay = %v beside prompt replies, expected 0", f.client.queueDelay)
	}
	f.addTimeouts(func() { f.addReply(wire.MethodPing, time.Second/2) })
	if congestion := f.client.GetCongestion(); congestion < time.Second/2 {
		t.Errorf("GetCongestion() = %v beside late pings, expected over their delay of 500ms", congestion)
	}
}

func TestPromptReplyTakesBackTheTimeoutsOfACut(t *testing.T) {
	for firstDelay, isCongested := range map[time.Duration]bool{time.Millisecond: false, time.Second: true} {
		f := newCutFixture()
		if f.addTimeouts(func() {}); f.client.GetCongestion() < time.Second {
			t.Fatalf("GetCongestion() = %v without any reply, expected over 1s", f.client.GetCongestion())
		}
		f.addReply(wire.MethodPing, firstDelay)
		f.addReply(wire.MethodPing, time.Millisecond)
		if congestion := f.client.GetCongestion(); (congestion > 0) != isCongested {
			t.Errorf("GetCongestion() = %v after a first reply in %v, expected a positive one: %t", congestion, firstDelay, isCongested)
		}
	}
}
