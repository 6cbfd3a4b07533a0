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

// peerSet is a client and peers that each answer after their own delay. A negative delay makes a peer unreachable.
type peerSet struct {
	transport.Transport
	runtime sched.Runtime
	client  *Client
	members []*identity.Member
	delays  []time.Duration
}

func (p *peerSet) Call(peer transport.Peer, class transport.Class, request transport.Message, timeout time.Duration, done func(transport.Message, error)) {
	if delay := p.delays[peer.PublicKey[1]]; delay >= 0 {
		(&delayingPeer{runtime: p.runtime, delay: delay}).Call(peer, class, request, timeout, done)
	} else {
		done(transport.Message{}, transport.ErrUnreachable)
	}
}

func (p *peerSet) callPeer(index int) wire.Status {
	return p.client.Call(p.members[index], transport.ClassRepair, wire.MethodSummarize.NewRequest(), time.Minute).GetStatus()
}

// runWithPeers calls test once each of 8 peers has answered promptly.
func runWithPeers(t *testing.T, test func(*peerSet)) {
	scheduler, hasReturned := simsched.New(1), false
	defer scheduler.Close()
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		p := &peerSet{runtime: runtime}
		p.client = NewClient(runtime, p, identity.PublicKey{1})
		for index := range 8 {
			p.members = append(p.members, &identity.Member{Certificate: identity.Certificate{PublicKey: identity.PublicKey{2, byte(index)}}})
			p.delays = append(p.delays, time.Millisecond)
			p.callPeer(index)
		}
		sched.Sleep(runtime, time.Second)
		test(p)
		hasReturned = true
	})
	if !hasReturned {
		t.Error("the test has not returned after an hour")
	}
}

func TestSuddenQueueStallsNoPeer(t *testing.T) {
	runWithPeers(t, func(p *peerSet) {
		tasks := sched.NewTaskGroup(p.runtime, len(p.members))
		for index := range p.members {
			p.delays[index] = 1500 * time.Millisecond
			tasks.Go(func() {
				if status := p.callPeer(index); status != wire.StatusOK {
					t.Errorf("peer %d: status = %v, expected %v", index, status, wire.StatusOK)
				}
			})
		}
		tasks.Wait()
		if pingCount := p.client.GetCallCounts()["ping"]; pingCount != 1 {
			t.Errorf("the client sent %d pings, expected 1", pingCount)
		}
	})
}

func TestPauseIsNoticedWithoutOtherRequests(t *testing.T) {
	runWithPeers(t, func(p *peerSet) {
		p.delays[0] = time.Hour
		startedAt := p.runtime.Now()
		status := p.callPeer(0)
		if elapsed := p.runtime.Now().Sub(startedAt); status != wire.StatusNoReply || elapsed > 400*time.Millisecond {
			t.Errorf("status = %v after %v, expected %v within 400ms", status, elapsed, wire.StatusNoReply)
		}
	})
}

func TestStoppedPeerGetsFewCalls(t *testing.T) {
	runWithPeers(t, func(p *peerSet) {
		const duration, maxPingCount = time.Minute, 50
		p.delays[0] = -1
		for startedAt := p.runtime.Now(); p.runtime.Now().Sub(startedAt) < duration; sched.Sleep(p.runtime, 10*time.Millisecond) {
			p.callPeer(0)
		}
		if counts := p.client.GetCallCounts(); counts["ping"] > maxPingCount || counts["summarize"] != int64(len(p.members))+1 {
			t.Errorf("the calls are %v, expected at most %d pings and 1 further request", counts, maxPingCount)
		}
		p.delays[0] = time.Millisecond
		p.client.observeRequest(p.members[0].Certificate.PublicKey, wire.MethodSummarize)
		if status := p.callPeer(0); status != wire.StatusOK {
			t.Errorf("status = %v after a request of the restarted peer, expected %v", status, wire.StatusOK)
		}
	})
}

func TestSlowRepliesOfMostPeersAreAnOverload(t *testing.T) {
	for slowCount, expected := range map[int]bool{2: false, 8: true} {
		runWithPeers(t, func(p *peerSet) {
			for index := range slowCount {
				p.delays[index] = 2 * slowReplyDelay
			}
			for range 2 {
				for _, member := range p.members {
					p.client.Send(member, transport.ClassWrite, wire.MethodWrite.NewRequest(), time.Minute, func(Reply) {})
				}
				sched.Sleep(p.runtime, 3*slowReplyDelay)
			}
			if actual := p.client.Scheduler.IsOverloaded(); actual != expected {
				t.Errorf("IsOverloaded() = %t with %d slow peers, expected %t", actual, slowCount, expected)
			}
			sched.Sleep(p.runtime, slowReplyLifetime)
			if p.client.Scheduler.IsOverloaded() {
				t.Errorf("IsOverloaded() = true %v after the last reply, expected false", slowReplyLifetime)
			}
		})
	}
}
