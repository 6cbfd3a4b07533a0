package rpc

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

func TestCongestionOutlastsRequestsToManyPeers(t *testing.T) {
	const panelSize, idleDelay, queuedDelay = 16, 100 * time.Millisecond, 6 * time.Second
	for _, method := range []wire.Method{wire.MethodRead, wire.MethodPing} {
		scheduler := simsched.New(1)
		scheduler.Run(time.Hour, func(runtime sched.Runtime) {
			sched.Sleep(runtime, time.Second)
			peer := &delayingPeer{runtime: runtime, delay: idleDelay}
			client := NewClient(runtime, peer, identity.PublicKey{1})
			sendRequests := func(method wire.Method, firstIndex, count int) {
				for index := range count {
					member := &identity.Member{}
					binary.BigEndian.PutUint32(member.Certificate.PublicKey[:], uint32(firstIndex+index))
					client.call(member, client.getHealth(member), transport.ClassControl, method.NewRequest(), runtime.Now(), time.Minute, func(Reply) {})
				}
				sched.Sleep(runtime, peer.delay+time.Millisecond)
			}
			sendRequests(wire.MethodHeartbeat, 0, panelSize)
			peer.delay = queuedDelay
			for round := range 10 {
				sendRequests(wire.MethodHeartbeat, 0, panelSize)
				sendRequests(method, panelSize+round*maxTrackedPeerCount, maxTrackedPeerCount)
			}
			if congestion := client.GetCongestion(); congestion < queuedDelay/2 || len(client.peers) > maxTrackedPeerCount {
				t.Errorf("method %v: the congestion is %v with %d tracked peers, expected about %v with at most %d", method, congestion, len(client.peers), queuedDelay, maxTrackedPeerCount)
			}
		})
		scheduler.Close()
	}
}
