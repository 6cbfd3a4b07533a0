package rpc

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/transport"
)

// Fanout is a set of concurrent requests whose replies one task receives. It may be dropped with requests pending.
type Fanout struct {
	client  *Client
	class   transport.Class
	timeout time.Duration
	replies *sched.Queue[Reply]
	pending []*identity.Member
	// Observe, if set before the first Send, sees every reply, also after the fanout was dropped. It must not block.
	Observe func(Reply)
}

// NewFanout returns an empty set of requests that each have class and timeout.
func (c *Client) NewFanout(class transport.Class, timeout time.Duration) *Fanout {
	return &Fanout{client: c, class: class, timeout: timeout, replies: sched.NewQueue[Reply](c.runtime)}
}

// Send adds a request. It never blocks.
func (f *Fanout) Send(peer *identity.Member, request transport.Message) {
	f.pending = append(f.pending, peer)
	f.client.Send(peer, f.class, request, f.timeout, f.deliver)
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
	f.replies.Push(reply)
}

// CountPending returns the number of requests whose reply has not been received.
func (f *Fanout) CountPending() int { return len(f.pending) }

// Receive returns the next reply. It returns false after timeout, or at once if no request is pending.
func (f *Fanout) Receive(timeout time.Duration) (Reply, bool) {
	if len(f.pending) == 0 {
		return Reply{}, false
	}
	reply, ok := f.replies.Pop(timeout)
	if ok {
		index := slices.Index(f.pending, reply.Peer)
		f.pending = slices.Delete(f.pending, index, index+1)
	}
	return reply, ok
}

// ReceiveUnlessStalled is like Receive, but also returns false once every pending peer has stalled.
func (f *Fanout) ReceiveUnlessStalled(timeout time.Duration) (Reply, bool) {
	startedAt := f.client.runtime.Now()
	for remaining := timeout; ; {
		if reply, ok := f.Receive(min(remaining, probeDelay)); ok {
			return reply, true
		}
		isAnyResponsive := false
		for _, peer := range f.pending {
			isAnyResponsive = !f.client.checkHealth(peer, startedAt).IsStalled || isAnyResponsive
		}
		if remaining = timeout - f.client.runtime.Now().Sub(startedAt); !isAnyResponsive || remaining <= 0 {
			return f.Receive(0)
		}
	}
}
