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

// delayingPeer answers each request after delay, or lets it time out if that is longer than its timeout.
type delayingPeer struct {
	transport.Transport
	runtime sched.Runtime
	delay   time.Duration
}

func (p *delayingPeer) Call(_ transport.Peer, _ transport.Class, _ transport.Message, timeout time.Duration, done func(transport.Message, error)) {
	delay, err := p.delay, error(nil)
	if delay > timeout {
		delay, err = timeout, transport.ErrTimeout
	}
	p.runtime.Go(func() {
		sched.Sleep(p.runtime, delay)
		done(wire.StatusOK.NewReply(), err)
	})
}

// See journal/bugs/stale-congestion.md.
func TestCongestionEndsWithItsCause(t *testing.T) {
	const idleDelay, queuedDelay, timeout = 100 * time.Millisecond, 900 * time.Millisecond, time.Second
	const jitter = 100 * time.Millisecond // The idle round trip drifts by 58 ms during the congestion.
	for _, testCase := range []struct {
		name   string
		method wire.Method
		// delays repeat for 16 requests.
		delays        []time.Duration
		isPeerSending bool
		// The final congestion must be within these bounds.
		minCongestion, maxCongestion time.Duration
	}{
		{"fast writes", wire.MethodWrite, []time.Duration{idleDelay}, false, 0, 0},
		{"fast heartbeats", wire.MethodHeartbeat, []time.Duration{idleDelay}, false, 0, 0},
		{"writes with jitter", wire.MethodWrite, []time.Duration{idleDelay, idleDelay + toleratedQueueDelay + jitter}, false, 0, jitter},
		{"partition", wire.MethodHeartbeat, []time.Duration{time.Hour}, false, 0, 0},
		{"one slow write in five", wire.MethodWrite, []time.Duration{idleDelay, idleDelay, idleDelay, idleDelay, queuedDelay}, false, 1, timeout},
		{"queue beyond the timeout", wire.MethodHeartbeat, []time.Duration{time.Hour}, true, 1, timeout},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			scheduler := simsched.New(1)
			defer scheduler.Close()
			var initial, final time.Duration
			scheduler.Run(time.Hour, func(runtime sched.Runtime) {
				sched.Sleep(runtime, time.Second)
				peer, member := &delayingPeer{runtime: runtime}, &identity.Member{}
				client := NewClient(runtime, peer, identity.PublicKey{1})
				sendRequest := func(method wire.Method, delay time.Duration) {
					peer.delay = delay
					ended := runtime.NewSignal()
					client.call(member, client.getHealth(member), transport.ClassControl, method.NewRequest(), runtime.Now(), timeout, func(Reply) { ended.Notify() })
					if sched.Sleep(runtime, time.Millisecond); testCase.isPeerSending {
						client.observeRequest(member.Certificate.PublicKey, wire.MethodHeartbeat)
					}
					ended.Wait(sched.Forever)
				}
				sendRequest(wire.MethodHeartbeat, idleDelay)
				for range 64 {
					sendRequest(wire.MethodHeartbeat, queuedDelay)
				}
				initial = client.GetCongestion()
				for index := range 16 {
					sendRequest(testCase.method, testCase.delays[index%len(testCase.delays)])
				}
				final = client.GetCongestion()
			})
			if initial == 0 || final < testCase.minCongestion || final > testCase.maxCongestion {
				t.Errorf("GetCongestion() went from %v to %v, expected a positive start and an end within [%v, %v]", initial, final, testCase.minCongestion, testCase.maxCongestion)
			}
		})
	}
}

func TestRequestsLostInAPartitionAreNoCongestion(t *testing.T) {
	const healedAt = sched.Instant(time.Hour)
	for silence, isExpected := range map[time.Duration]bool{minSilenceDuration / 2: true, minSilenceDuration: false} {
		client := Client{lastArrivalAt: healedAt.Add(-silence)}
		client.noteArrival(healedAt)
		for range 64 {
			client.sampleTimeout(&peerHealth{lastRequestAt: healedAt}, healedAt.Add(-time.Second), healedAt.Add(time.Second))
		}
		if congestion := client.GetCongestion(); (congestion > 0) != isExpected {
			t.Errorf("GetCongestion() = %v after a silence of %v, expected a positive one: %t", congestion, silence, isExpected)
		}
	}
}
