package rpc

import "github.com/fenwick-commons/fenwick/internal/core/identity"

// Expect adds a request to peer that the caller sends by itself. The caller passes its reply to deliver, exactly once.
func (f *Fanout) Expect(peer *identity.Member) (deliver func(Reply)) {
	f.pending = append(f.pending, peer)
	return f.deliver
}
