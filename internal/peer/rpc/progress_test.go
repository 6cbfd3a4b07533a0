package rpc

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

// blockedLink answers every request after a millisecond, but not before blockedUntil.
type blockedLink struct {
	transport.Transport
	runtime        sched.Runtime
	blockedUntil   sched.Instant
	isTransferring bool
}

func (l *blockedLink) Call(_ transport.Peer, _ transport.Class, _ transport.Message, _ time.Duration, done func(transport.Message, error)) {
	l.runtime.Go(func() {
		sched.Sleep(l.runtime, max(time.Millisecond, l.blockedUntil.Sub(l.runtime.Now())))
		done(wire.StatusOK.NewReply(), nil)
	})
}

func (l *blockedLink) HasProgressed(identity.PublicKey, time.Duration) bool { return l.isTransferring }

func runOnBlockedLink(test func(link *blockedLink, client *Client, peer *identity.Member)) {
	scheduler := simsched.New(1)
	defer scheduler.Close()
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		link := &blockedLink{runtime: runtime, blockedUntil: runtime.Now().Add(10 * time.Second)}
		test(link, NewClient(runtime, link, identity.PublicKey{1}), &identity.Member{})
	})
}

func TestPeerBehindBusyLinkIsNotStalled(t *testing.T) {
	for isTransferring, expected := range map[bool]wire.Status{true: wire.StatusOK, false: wire.StatusNoReply} {
		runOnBlockedLink(func(link *blockedLink, client *Client, peer *identity.Member) {
			link.isTransferring = isTransferring
			if actual := client.Call(peer, transport.ClassRead, wire.MethodRead.NewRequest(), time.Minute).GetStatus(); actual != expected {
				t.Errorf("with isTransferring = %v, status is %q, expected %q", isTransferring, actual, expected)
			}
		})
	}
}

func TestStallDoesNotInflateRoundTrip(t *testing.T) {
	runOnBlockedLink(func(link *blockedLink, client *Client, peer *identity.Member) {
		for range 100 {
			client.Send(peer, transport.ClassRead, wire.MethodRead.NewRequest(), time.Minute, func(Reply) {})
			sched.Sleep(link.runtime, 50*time.Millisecond)
		}
		sched.Sleep(link.runtime, 10*time.Second)
		if delay := client.GetHealth(peer).Delay; delay > probeDelay {
			t.Errorf("round trip is %v after a stall, expected at most %v", delay, probeDelay)
		}
	})
}
