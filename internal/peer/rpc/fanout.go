package rpc

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// Fanout is a set of concurrent requests whose replies one task receives. It may be dropped with requests pending.
type Fanout struct {
	client  *Client
	class   transport.Class
	timeout time.Duration
	pending []*identity.Member
	// Observe, if set before the first Send, sees every reply, interim ones included, also after the fanout was dropped. It must not block.
	Observe func(Reply)
	// Quorum, if set before the first Send, delays the wake-up of a waiting Receive until that many replies have arrived,
	// one has not succeeded, or the timeout expires. It must be at most the number of requests.
	Quorum int
	// QuorumTimeout, if positive, is the wait after which Quorum no longer applies.
	QuorumTimeout time.Duration

	signal     sched.Signal
	mutex      sync.Mutex // protects the fields below
	replies    []Reply
	replyCount int
	hasFailure bool
}

// NewFanout returns an empty set of requests that each have class and timeout.
func (c *Client) NewFanout(class transport.Class, timeout time.Duration) *Fanout {
	return &Fanout{client: c, class: class, timeout: timeout, signal: c.runtime.NewSignal()}
}

// Send adds a request. It never blocks.
func (f *Fanout) Send(peer *identity.Member, request transport.Message) {
	f.pending = append(f.pending, peer)
	f.client.Send(peer, f.class, request, f.timeout, f.deliver)
}

// SendWithID is Send for a caller that has several requests for one peer. The reply has id as its RequestID.
func (f *Fanout) SendWithID(id int32, peer *identity.Member, request transport.Message) {
	f.pending = append(f.pending, peer)
	f.client.Send(peer, f.class, request, f.timeout, func(reply Reply) {
		reply.RequestID = id
		f.deliver(reply)
	})
}

// SendWithInterimReply is Send, but an interim reply precedes the reply if request has arrived and peer's handler is slow.
func (f *Fanout) SendWithInterimReply(peer *identity.Member, request transport.Message) {
	sentAt, isReported := f.client.runtime.Now(), false
	request.OnSlowHandler = func(bool) {
		reply := Reply{Peer: peer, Elapsed: f.client.runtime.Now().Sub(sentAt), IsInterim: true}
		f.mutex.Lock()
		if isReported {
			f.mutex.Unlock()
			return
		}
		isReported, f.replies = true, append(f.replies, reply)
		f.mutex.Unlock()
		if f.Observe != nil {
			f.Observe(reply)
		}
		f.signal.Notify()
	}
	f.Send(peer, request)
}

// SendAfter adds a request that is sent after delay. It never blocks.
func (f *Fanout) SendAfter(delay time.Duration, peer *identity.Member, request transport.Message) {
	f.pending = append(f.pending, peer)
	f.client.runtime.Go(func() {
		sched.Sleep(f.client.runtime, delay)
		f.client.Send(peer, f.class, request, f.timeout, f.deliver)
	})
}

func (f *Fanout) deliver(reply Reply) {
	if f.Observe != nil {
		f.Observe(reply)
	}
	f.mutex.Lock()
	f.replies = append(f.replies, reply)
	f.replyCount++
	f.hasFailure = f.hasFailure || reply.GetStatus() != wire.StatusOK
	shouldWake := f.hasFailure || f.replyCount >= f.Quorum
	f.mutex.Unlock()
	if shouldWake {
		f.signal.Notify()
	}
}

func (f *Fanout) takeReply() (Reply, bool) {
	f.signal.Wait(0) // A notification for a reply that was already taken must not end the next wait.
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.replies) == 0 {
		return Reply{}, false
	}
	reply := f.replies[0]
	f.replies[0], f.replies = Reply{}, f.replies[1:]
	return reply, true
}

// CountPending returns the number of requests whose reply has not been received.
func (f *Fanout) CountPending() int { return len(f.pending) }

// ListPending returns the peer of each of those requests. The caller must not modify the result.
func (f *Fanout) ListPending() []*identity.Member { return f.pending }

// Receive returns the next reply. It returns false after timeout, or at once if no request is pending.
func (f *Fanout) Receive(timeout time.Duration) (Reply, bool) {
	if len(f.pending) == 0 {
		return Reply{}, false
	}
	reply, ok := f.takeReply()
	if !ok && f.Quorum > 0 && f.QuorumTimeout > 0 && f.QuorumTimeout < timeout {
		if !f.signal.Wait(f.QuorumTimeout) {
			f.mutex.Lock()
			f.Quorum, timeout = 0, timeout-f.QuorumTimeout
			f.mutex.Unlock()
		}
		reply, ok = f.takeReply()
	}
	for isNotified := true; !ok && isNotified; reply, ok = f.takeReply() {
		isNotified = f.signal.Wait(timeout)
	}
	if ok && !reply.IsInterim {
		index := slices.Index(f.pending, reply.Peer)
		f.pending = slices.Delete(f.pending, index, index+1)
	}
	return reply, ok
}

// ReceiveUnlessStalled is like Receive, but also returns false once every pending peer has stalled.
func (f *Fanout) ReceiveUnlessStalled(timeout time.Duration) (Reply, bool) {
	startedAt := f.client.runtime.Now()
	for remaining := timeout; ; {
		if reply, ok := f.Receive(min(remaining, max(probeDelay, (timeout-remaining)/4))); ok {
			return reply, true
		}
		isAnyResponsive := false
		for _, peer := range f.pending {
			isAnyResponsive = !f.client.CheckHealth(peer, f.class, startedAt).IsStalled || isAnyResponsive
		}
		if remaining = timeout - f.client.runtime.Now().Sub(startedAt); !isAnyResponsive || remaining <= 0 {
			return f.Receive(0)
		}
	}
}

// LimitOptionalWait returns timeout, or zero if every pending peer has stalled already. ReceiveUnlessStalled gives such peers time to recover,
// which a caller that can do without their replies need not spend.
func (f *Fanout) LimitOptionalWait(timeout time.Duration) time.Duration {
	if slices.ContainsFunc(f.pending, func(peer *identity.Member) bool { return !f.client.GetHealth(peer).IsStalled }) {
		return timeout
	}
	return 0
}
