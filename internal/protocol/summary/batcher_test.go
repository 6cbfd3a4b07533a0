package summary

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

func TestCanceledQueriesAreNotSent(t *testing.T) {
	var queryCounts []int
	slotCount, resultCount, unsentCount := 0, 0, 0
	scheduler := simsched.New(1)
	defer scheduler.Close()
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		b := &Batcher{Runtime: runtime, GetCongestion: func() time.Duration { return 0 }}
		b.AdmitRequest = func(_ *identity.Member, _ func() int, isUnsent func() bool) func() {
			sched.Sleep(runtime, time.Minute)
			slotCount++
			return func() {
				if slotCount--; isUnsent() {
					unsentCount++
				}
			}
		}
		b.Call = func(member *identity.Member, request transport.Message) rpc.Reply {
			decoded, _ := wire.Decode[wire.Summarize](request)
			queryCounts = append(queryCounts, len(decoded.Queries))
			return rpc.Reply{Peer: member, Message: wire.StatusNoReply.NewReply()}
		}
		var isCanceled atomic.Bool
		shared, countResult := &identity.Member{}, func(Result) { resultCount++ }
		b.Request(shared, wire.SummaryQuery{}, countResult)
		b.RequestUnlessCanceled(shared, wire.SummaryQuery{}, &isCanceled, countResult)
		b.RequestUnlessCanceled(&identity.Member{}, wire.SummaryQuery{}, &isCanceled, countResult)
		sched.Sleep(runtime, time.Second)
		isCanceled.Store(true)
		sched.Sleep(runtime, 10*time.Minute)
	})
	if !slices.Equal(queryCounts, []int{1}) || resultCount != 1 || slotCount != 0 {
		t.Errorf("requests had %v queries, with %d results and %d slots left, expected [1], 1 and 0", queryCounts, resultCount, slotCount)
	}
	if unsentCount != 1 {
		t.Errorf("%d requests were released as unsent, expected 1", unsentCount)
	}
}

type connectedTransport struct{ transport.Transport }

func (connectedTransport) IsConnected(identity.PublicKey) bool { return true }

func TestLargeRequestsTakeMoreSlots(t *testing.T) {
	scheduler := simsched.New(1)
	defer scheduler.Close()
	for queryCount, expected := range map[int]int{1: 24, 3 * queriesPerSlot: 6} {
		admittedCount := 0
		scheduler.Run(time.Hour, func(runtime sched.Runtime) {
			client := rpc.NewClient(runtime, connectedTransport{}, identity.PublicKey{1})
			client.Scheduler.SetLeaseDuration(30 * time.Second)
			b := NewBatcher(runtime, client, &membership.Service{})
			for range 30 {
				runtime.Go(func() {
					b.AdmitRequest(&identity.Member{}, func() int { return queryCount }, nil)
					admittedCount++
				})
			}
			sched.Sleep(runtime, time.Second)
		})
		if admittedCount != expected {
			t.Errorf("%d requests of %d queries were admitted at once, expected %d", admittedCount, queryCount, expected)
		}
	}
}
