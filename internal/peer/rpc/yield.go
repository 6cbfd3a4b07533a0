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

// yieldPolicy says where the requests of a method wait while processors are scarce. With the zero value they never do,
// which is right for clients' requests, leases, evictions, and the parts of a transfer, whose timing measures the link.
type yieldPolicy struct {
	// callTimeout bounds the wait in Client.Call. Send never blocks, so its callers use Client.Yield.
	callTimeout time.Duration
	// shouldHandlerYield is false for fetches and challenges, whose work is a job of the governor.
	shouldHandlerYield bool
}

func getYieldPolicy(method wire.Method) yieldPolicy {
	switch method {
	case wire.MethodGossip, wire.MethodCompareMembers, wire.MethodCompareTombstones, wire.MethodGetSnapshot, wire.MethodList:
		return yieldPolicy{callTimeout: qos.MaxUrgentWait, shouldHandlerYield: true}
	case wire.MethodPush:
		return yieldPolicy{callTimeout: qos.MaxStartWait, shouldHandlerYield: true}
	case wire.MethodSummarize, wire.MethodVerifyCheckpoints: // Queries yield before they are batched.
		return yieldPolicy{shouldHandlerYield: true}
	}
	return yieldPolicy{}
}

// SetGovernor makes background requests and their handlers yield the processor.
func (c *Client) SetGovernor(governor *qos.Governor) { c.governor.Store(governor) }

// Yield is qos.Governor.YieldBeforeStart for one request to peer, and for its handshake.
func (c *Client) Yield(peer *identity.Member, timeout time.Duration) {
	governor := c.governor.Load()
	if governor == nil || timeout == 0 {
		return
	}
	requestCount := 1
	if !c.IsConnected(peer) {
		requestCount += handshakeRequestCount
	}
	governor.YieldBeforeStart(requestCount, timeout)
}

// YieldBeforeWork is Yield for local background work that takes about as long as requestCount small requests.
func (c *Client) YieldBeforeWork(requestCount int, timeout time.Duration) {
	if governor := c.governor.Load(); governor != nil {
		governor.YieldBeforeStart(requestCount, timeout)
	}
}

func (c *Client) yieldBeforeHandler(method wire.Method) {
	if governor := c.governor.Load(); governor != nil && getYieldPolicy(method).shouldHandlerYield {
		governor.YieldBeforeHandler()
	}
}

func (c *Client) isProcessorScarce() bool {
	governor := c.governor.Load()
	return governor != nil && governor.IsProcessorScarce()
}

// GetPollDelay returns how much longer than usual background work waits for a reply before it pings the peer or asks for its progress.
// It is zero unless this node's processors are scarce.
func (c *Client) GetPollDelay() time.Duration {
	if c.isProcessorScarce() {
		return scarcePollDelay
	}
	return 0
}
