package rpc

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestAnyFastReplyReplacesAStaleRoundTrip(t *testing.T) {
	const slowDelay, fastDelay = 100 * time.Millisecond, time.Millisecond
	for age, isReplaced := range map[time.Duration]bool{baseRoundTripInterval / 2: false, baseRoundTripInterval: true} {
		runWithPeers(t, func(p *peerSet) {
			peer := p.members[0]
			p.delays[0] = slowDelay
			for range 20 {
				p.client.Call(peer, transport.ClassControl, wire.MethodPing.NewRequest(), time.Second)
			}
			sched.Sleep(p.runtime, age)
			p.delays[0] = fastDelay
			p.client.Call(peer, transport.ClassRepair, wire.MethodSummarize.NewRequest(), time.Second)
			if actual := p.client.GetHealth(peer).Delay; (actual == fastDelay) != isReplaced {
				t.Errorf("the delay is %v after %v without a sample, expected %v: %t", actual, age, fastDelay, isReplaced)
			}
		})
	}
}

// dialingPeer answers each request after a handshake of two round trips.
type dialingPeer struct{ delayingPeer }

func (p *dialingPeer) Call(_ transport.Peer, _ transport.Class, _ transport.Message, _ time.Duration, done func(transport.Message, error)) {
	p.runtime.Go(func() {
		sched.Sleep(p.runtime, 3*p.delay)
		done(transport.Message{Kind: uint8(wire.StatusOK), DialTime: 2 * p.delay}, nil)
	})
}

func TestHandshakeIsNoPartOfARoundTrip(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	runWithPeers(t, func(p *peerSet) {
		client := NewClient(p.runtime, &dialingPeer{delayingPeer{runtime: p.runtime, delay: roundTrip}}, p.client.self)
		for _, member := range p.members {
			client.Call(member, transport.ClassRead, wire.MethodRead.NewRequest(), time.Second)
		}
		if actual := client.GetBaseRoundTrip(); actual != roundTrip {
			t.Errorf("the base round trip is %v, expected %v", actual, roundTrip)
		}
	})
}
