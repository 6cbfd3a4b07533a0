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

// slowDiskPeer answers pings after a millisecond and other requests after writeDelay, until pausedAt.
type slowDiskPeer struct {
	transport.Transport
	runtime    sched.Runtime
	writeDelay time.Duration
	pausedAt   sched.Instant
	pingCount  int
}

func (p *slowDiskPeer) Call(_ transport.Peer, _ transport.Class, request transport.Message, timeout time.Duration, done func(transport.Message, error)) {
	delay, err := p.writeDelay, error(nil)
	if wire.Method(request.Kind) == wire.MethodPing {
		delay = time.Millisecond
		p.pingCount++
	}
	if p.pausedAt != 0 && p.runtime.Now().Add(delay) >= p.pausedAt {
		delay, err = timeout, transport.ErrTimeout
	}
	p.runtime.Go(func() {
		sched.Sleep(p.runtime, delay)
		done(wire.StatusOK.NewReply(), err)
	})
}

func TestProbesOfSlowWrites(t *testing.T) {
	for _, testCase := range []struct {
		name         string
		writeDelay   time.Duration
		warmupCount  int
		pauseDelay   time.Duration // zero for a peer that is never paused
		maxPingCount int
		maxElapsed   time.Duration
	}{
		{"pings back off during one slow write", 3 * time.Second, 0, 0, 7, 3 * time.Second},
		{"a write of the usual latency needs no ping", 3 * time.Second, 30, 0, 0, 3 * time.Second},
		{"a pause is noticed quickly when writes are fast", 5 * time.Millisecond, 30, time.Millisecond, 1, 300 * time.Millisecond},
		{"a pause is noticed when writes are slow", 3 * time.Second, 30, time.Millisecond, 1, 2 * maxProbeDelay},
		{"a pause in the middle of a write is noticed", 20 * time.Second, 0, time.Second, 7, 3 * time.Second},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			scheduler := simsched.New(1)
			defer scheduler.Close()
			var status wire.Status
			var elapsed time.Duration
			peer := &slowDiskPeer{writeDelay: testCase.writeDelay}
			scheduler.Run(time.Hour, func(runtime sched.Runtime) {
				sched.Sleep(runtime, time.Second)
				peer.runtime = runtime
				client, member := NewClient(runtime, peer, identity.PublicKey{1}), &identity.Member{}
				for range testCase.warmupCount {
					client.Call(member, transport.ClassWrite, wire.MethodWrite.NewRequest(), time.Minute)
				}
				startedAt := runtime.Now()
				if peer.pingCount = 0; testCase.pauseDelay > 0 {
					peer.pausedAt = startedAt.Add(testCase.pauseDelay)
				}
				status = client.Call(member, transport.ClassWrite, wire.MethodWrite.NewRequest(), time.Minute).GetStatus()
				elapsed = runtime.Now().Sub(startedAt)
			})
			expected := wire.StatusOK
			if testCase.pauseDelay > 0 {
				expected = wire.StatusNoReply
			}
			if status != expected || peer.pingCount > testCase.maxPingCount || elapsed > testCase.maxElapsed {
				t.Errorf("status %v after %v and %d pings, expected %v after at most %v and %d pings",
					status, elapsed, peer.pingCount, expected, testCase.maxElapsed, testCase.maxPingCount)
			}
		})
	}
}
