package rpc

import (
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// The limits on the unanswered requests of one class to the local node. Those outlast their callers while the disk is slow,
// and pass none of the transport's limits.
const (
	maxLocalRequestCount = 2048
	maxLocalBytes        = 256 << 20
)

// localUsage counts the unanswered requests of one class to the local node.
type localUsage struct {
	mutex        sync.Mutex // protects the fields below
	requestCount int
	bodyBytes    int
}

func (u *localUsage) reserve(bodyBytes int) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.requestCount == maxLocalRequestCount || u.bodyBytes+bodyBytes > maxLocalBytes {
		return false
	}
	u.requestCount, u.bodyBytes = u.requestCount+1, u.bodyBytes+bodyBytes
	return true
}

func (u *localUsage) release(bodyBytes int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.requestCount, u.bodyBytes = u.requestCount-1, u.bodyBytes-bodyBytes
}

// sendLocally is Send to self, the local node. Beyond the limits, the reply is wire.StatusBusy.
func (c *Client) sendLocally(self *identity.Member, class transport.Class, request transport.Message, done func(Reply)) {
	usage := &c.localUsage[class]
	if !usage.reserve(len(request.Body)) {
		c.runtime.Go(func() { done(Reply{Peer: self, Message: wire.StatusBusy.NewReply()}) })
		return
	}
	c.runtime.Go(func() {
		reply := c.handler(c.self, class, request)
		usage.release(len(request.Body))
		done(Reply{Peer: self, Message: reply})
	})
}
