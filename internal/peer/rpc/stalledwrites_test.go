package rpc

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

func TestWritesForStalledPeersHoldBoundedMemory(t *testing.T) {
	const bodySize, writeCount, timeout = 1 << 20, 100, 25 * time.Second
	scheduler := simsched.New(1)
	defer scheduler.Close()
	var sentCounts []int
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		sched.Sleep(runtime, time.Second)
		client := NewClient(runtime, &delayingPeer{runtime: runtime, delay: time.Hour}, identity.PublicKey{1})
		request, peers := wire.MethodWrite.NewRequest(), [2]identity.Member{}
		request.Body, peers[1].Certificate.PublicKey = make([]byte, bodySize), identity.PublicKey{2}
		for range 3 {
			sentCount := writeCount
			for index := range writeCount {
				client.Send(&peers[index%len(peers)], transport.ClassWrite, request, timeout, func(reply Reply) {
					if errors.Is(reply.Err, errStalledWritesFull) && reply.GetStatus() == wire.StatusNoReply {
						sentCount--
					}
				})
			}
			sentCounts = append(sentCounts, sentCount)
			sched.Sleep(runtime, 2*timeout)
		}
	})
	const expectedCount = maxStalledWriteBytes / bodySize
	if len(sentCounts) != 3 || sentCounts[0] != writeCount || sentCounts[1] != expectedCount || sentCounts[2] != expectedCount {
		t.Errorf("the bursts sent %v writes, expected %d before the stall, and then %d in each", sentCounts, writeCount, expectedCount)
	}
}
