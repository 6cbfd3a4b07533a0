package rpc

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
)

const (
	// handshakeRequestCount is the processor time of a handshake, in small requests.
	handshakeRequestCount = 4
	// While processors are scarce, background replies are late because that work yields. Asking why would take the time that it needs.
	scarcePollDelay = time.Second
)

// getWorkClasses returns the class in which Client.Call schedules a request of method, and that of its handler.
// Send never blocks, so its callers use Client.Yield. The work of fetches and challenges is a job of the governor.
func getWorkClasses(method wire.Method) (call, handler qos.WorkClass) {
	switch method {
	case wire.MethodGossip, wire.MethodCompareMembers, wire.MethodCompareTombstones, wire.MethodGetSnapshot, wire.MethodList:
		return qos.WorkExchange, qos.WorkHandler
	case wire.MethodPush:
		return qos.WorkPush, qos.WorkHandler
	case wire.MethodSummarize, wire.MethodVerifyCheckpoints: // Queries yield before they are batched.
		return qos.WorkForeground, qos.WorkHandler
	}
	return qos.WorkForeground, qos.WorkForeground
}

// Yield is qos.Scheduler.Yield for one request of class to peer, and for its handshake.
func (c *Client) Yield(peer *identity.Member, class qos.WorkClass) {
	if class == qos.WorkForeground {
		return
	}
	requestCount := 1
	if !c.IsConnected(peer) {
		requestCount += handshakeRequestCount
	}
	c.Scheduler.Yield(class, requestCount)
}

// GetPollDelay returns how much longer than usual background work waits for a reply before it pings the peer or asks for its progress.
// It is zero unless this node's processors are scarce.
func (c *Client) GetPollDelay() time.Duration {
	if c.Scheduler.IsProcessorScarce() {
		return scarcePollDelay
	}
	return 0
}
