package rpc

import (
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// starvedRuntime reports a scheduling delay of a second in every sample.
type starvedRuntime struct{ sched.Runtime }

func (r starvedRuntime) MeasureDelay(interval time.Duration) time.Duration {
	sched.Sleep(r, interval)
	return time.Second
}

// promptTransport answers every call at once, and keeps the handler.
type promptTransport struct{ handler transport.Handler }

func (p *promptTransport) Serve(handler transport.Handler)   { p.handler = handler }
func (*promptTransport) IsConnected(identity.PublicKey) bool { return true }

func (*promptTransport) Call(_ transport.Peer, _ transport.Class, _ transport.Message, _ time.Duration, done func(transport.Message, error)) {
	done(wire.StatusOK.NewReply(), nil)
}

func TestOnlyBackgroundMethodsYieldAScarceProcessor(t *testing.T) {
	type waits struct{ call, handler bool }
	for method, expected := range map[wire.Method]waits{
		wire.MethodGossip: {true, true}, wire.MethodCompareMembers: {true, true}, wire.MethodList: {true, true}, wire.MethodPush: {true, true},
		wire.MethodSummarize: {false, true}, wire.MethodPing: {}, wire.MethodHeartbeat: {}, wire.MethodEvict: {}, wire.MethodRead: {}, wire.MethodWrite: {},
	} {
		var actual waits
		scheduler := simsched.New(1)
		scheduler.Run(time.Hour, func(runtime sched.Runtime) {
			network, peer := &promptTransport{}, &identity.Member{}
			client := NewClient(runtime, network, identity.PublicKey{1})
			client.Scheduler.SetDelayMeter(starvedRuntime{runtime})
			client.Serve(func(identity.PublicKey, transport.Class, transport.Message) transport.Message {
				return wire.StatusOK.NewReply()
			})
			client.Scheduler.Yield(qos.WorkQuery, 100)
			sched.Sleep(runtime, time.Second)
			hasWaited := func(step func()) bool {
				startedAt := runtime.Now()
				for range 1000 {
					step()
				}
				return runtime.Now() > startedAt
			}
			actual.call = hasWaited(func() { client.Call(peer, transport.ClassControl, method.NewRequest(), time.Second) })
			actual.handler = hasWaited(func() { network.handler(peer.Certificate.PublicKey, transport.ClassControl, method.NewRequest()) })
		})
		if scheduler.Close(); actual != expected {
			t.Errorf("the waits of %v are %+v, expected %+v", method, actual, expected)
		}
	}
}

func TestScarceProcessorIsAnOverloadAndDelaysOnlyBackgroundPings(t *testing.T) {
	scheduler := simsched.New(1)
	defer scheduler.Close()
	process := scheduler.NewProcess("node")
	client := NewClient(process, nil, identity.PublicKey{1})
	client.Scheduler.SetDelayMeter(starvedRuntime{process})
	process.Go(func() {
		for endsAt := process.Now().Add(time.Minute); process.Now() < endsAt; sched.Sleep(process, time.Millisecond) {
			client.Scheduler.Yield(qos.WorkHandler, 1)
		}
	})
	for _, isScarce := range []bool{true, false} {
		scheduler.RunFor(50 * time.Second)
		for class := range transport.ClassCount {
			delay := client.computeProbeDelay(&peerHealth{}, class, process.Now(), 0)
			if isDelayed := isScarce && class > transport.ClassWrite; (delay > scarcePollDelay) != isDelayed || client.Scheduler.IsOverloaded() != isScarce {
				t.Errorf("scarce %t: class %d is pinged after %v, and IsOverloaded is %t", isScarce, class, delay, client.Scheduler.IsOverloaded())
			}
		}
	}
}

// A starting node has only failed heartbeats and pings, and no background work that would make it sample the scheduling delay.
func TestFailedCallsOnAScarceProcessorDelayRetriesAndBackgroundStalls(t *testing.T) {
	runWithPeers(t, func(p *peerSet) {
		p.client.Scheduler.SetDelayMeter(starvedRuntime{p.runtime})
		p.delays[0], p.delays[1] = -1, 3*time.Second
		for range 3 {
			p.client.Send(p.members[0], transport.ClassControl, wire.MethodHeartbeat.NewRequest(), time.Second, func(Reply) {})
			sched.Sleep(p.runtime, 100*time.Millisecond)
		}
		if delay := p.client.GetRetryDelay(); delay < time.Second {
			t.Errorf("GetRetryDelay() = %v at a scheduling delay of 1s, expected at least that", delay)
		}
		for range 3 { // A ping of another peer comes first.
			p.client.CheckHealth(p.members[1], transport.ClassRead, p.runtime.Now().Add(-time.Second))
			sched.Sleep(p.runtime, 500*time.Millisecond)
		}
		for class := range transport.ClassCount {
			if actual, expected := p.client.CheckHealth(p.members[1], class, 0).IsStalled, class <= transport.ClassWrite; actual != expected {
				t.Errorf("class %d: IsStalled = %t with a ping of 1s, expected %t", class, actual, expected)
			}
		}
	})
}

// Two requests to paused peers take both slots that a scarce processor leaves, for their whole timeout.
func TestKnownBugPausedPeersHoldTheSlotsOfQueries(t *testing.T) {
	const requestTimeout, pausedCount = 20 * time.Second, 2
	var longestWait time.Duration
	runWithPeers(t, func(p *peerSet) {
		scheduler := p.client.Scheduler
		scheduler.SetLeaseDuration(5 * time.Minute)
		scheduler.SetDelayMeter(starvedRuntime{p.runtime})
		for range 3 {
			scheduler.NoteFailedCall()
			sched.Sleep(p.runtime, 100*time.Millisecond)
		}
		if !scheduler.IsProcessorScarce() {
			t.Error("IsProcessorScarce() = false after 3 samples of 1s, expected true")
		}
		tasks := sched.NewTaskGroup(p.runtime, len(p.members))
		for index, member := range p.members {
			if index < pausedCount {
				p.delays[index] = time.Hour
			}
			tasks.Go(func() {
				queuedAt := p.runtime.Now()
				defer scheduler.Admit(qos.Work{Class: qos.WorkQuery})()
				longestWait = max(longestWait, p.runtime.Now().Sub(queuedAt))
				p.client.Call(member, transport.ClassRepair, wire.MethodSummarize.NewRequest(), requestTimeout)
			})
			sched.Sleep(p.runtime, time.Millisecond)
		}
		tasks.Wait()
	})
	var symptom error
	if longestWait > requestTimeout/2 {
		symptom = fmt.Errorf("a request to a responsive peer waited %v behind %d paused peers, expected at most %v", longestWait, pausedCount, requestTimeout/2)
	}
	knownbug.Expect(t, "paused-peers-hold-the-slots-of-queries", symptom)
}
