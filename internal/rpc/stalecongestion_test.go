package rpc

import (
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/sim/simsched"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// See journal/stale-congestion.md.
func TestKnownBugCongestionOutlastsFastReplies(t *testing.T) {
	scheduler := simsched.New(1)
	defer scheduler.Close()
	var initial, final time.Duration
	failedCount := 0
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		sched.Sleep(runtime, time.Second)
		client, member := NewClient(runtime, &slowDiskPeer{runtime: runtime}, identity.PublicKey{1}), &identity.Member{}
		var health peerHealth
		for index := range 64 {
			client.sampleQueueDelay(&health, time.Duration(min(index, 1))*time.Second, runtime.Now())
		}
		initial = client.GetCongestion()
		for range 60 {
			if reply := client.Call(member, transport.ClassWrite, wire.MethodWrite.NewRequest(), time.Second); reply.GetStatus() != wire.StatusOK {
				failedCount++
			}
			sched.Sleep(runtime, time.Second)
		}
		final = client.GetCongestion()
	})
	if initial == 0 || failedCount > 0 {
		t.Fatalf("the initial congestion is %v and failedCount = %d, expected a positive duration and 0", initial, failedCount)
	}
	var symptom error
	if final > 0 {
		symptom = fmt.Errorf("GetCongestion() = %v after a minute of fast replies, expected 0", final)
	}
	knownbug.Expect(t, "stale-congestion", symptom)
}
