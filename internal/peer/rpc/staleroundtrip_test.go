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
