package simnet

import (
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

// Endpoint is the transport.Transport of one process.
type Endpoint struct {
	network   *Network
	process   *simsched.Process
	publicKey identity.PublicKey
	address   string
	handler   transport.Handler
	// connections has the endpoints from which a packet has arrived.
	connections map[*Endpoint]bool
}

// Attach connects process to the network, in place of any earlier endpoint of publicKey.
// Unless address is empty, a caller without a connection must list it among the peer's addresses.
func (n *Network) Attach(process *simsched.Process, publicKey identity.PublicKey, address string) *Endpoint {
	endpoint := &Endpoint{network: n, process: process, publicKey: publicKey, address: address, connections: map[*Endpoint]bool{}}
	n.endpoints[publicKey] = endpoint
	return endpoint
}

// Serve implements transport.Transport.
func (e *Endpoint) Serve(handler transport.Handler) { e.handler = handler }

// IsConnected implements transport.Transport.
func (e *Endpoint) IsConnected(publicKey identity.PublicKey) bool {
	remote := e.network.endpoints[publicKey]
	return e.connections[remote] && !remote.process.HasCrashed()
}

// Call implements transport.Transport. A peer that is not serving gives ErrUnreachable after a round trip.
// A cut, a lost packet, a pause or a crash in the handler gives ErrTimeout.
func (e *Endpoint) Call(peer transport.Peer, class transport.Class, request transport.Message, timeout time.Duration, done func(transport.Message, error)) {
	if e.process.HasCrashed() {
		return
	}
	if peer.PublicKey == e.publicKey {
		panic(fmt.Errorf("call of kind %d is addressed to the local node", request.Kind))
	}
	checkLimits(request)
	c := &call{caller: e, peer: peer, done: done, deadline: e.network.scheduler.Now() + timeout, request: Packet{From: e.publicKey, To: peer.PublicKey, Class: class, Message: request}}
	c.timer = e.network.scheduler.After(timeout, func() { c.fail(transport.ErrTimeout) })
	e.network.send(&c.request, c.deliverRequest)
}

func checkLimits(message transport.Message) {
	if len(message.Header) > transport.MaxHeaderSize || len(message.Body) > transport.MaxBodySize {
		panic(fmt.Errorf("message of kind %d exceeds the limits: header %d bytes, body %d bytes", message.Kind, len(message.Header), len(message.Body)))
	}
}

// call is a request that awaits its reply.
type call struct {
	caller   *Endpoint
	peer     transport.Peer
	request  Packet
	deadline time.Duration
	timer    *simsched.Timer
	done     func(transport.Message, error) // nil once it has been called
}

func (c *call) deliverRequest() {
	network := c.caller.network
	callee := network.endpoints[c.peer.PublicKey]
	if callee == nil || callee.handler == nil || callee.process.HasCrashed() ||
		callee.address != "" && !c.caller.connections[callee] && !slices.Contains(c.peer.Addresses, callee.address) {
		if !network.isCut(c.request.To, c.request.From) {
			network.scheduler.After(network.drawDelay(), func() { c.fail(transport.ErrUnreachable) })
		}
		return
	}
	callee.connections[c.caller] = true
	callee.process.Go(func() {
		network.observe(&c.request)
		message := c.runHandler(callee)
		if callee.process.HasCrashed() {
			return
		}
		checkLimits(message)
		reply := &Packet{From: c.request.To, To: c.request.From, Class: c.request.Class, Message: message, Request: &c.request}
		network.send(reply, func() {
			c.caller.connections[callee] = true
			c.complete(reply, nil)
		})
	})
}

// runHandler returns the reply of callee's handler, and implements transport.Message.OnSlowHandler.
func (c *call) runHandler(callee *Endpoint) transport.Message {
	request, isReported := c.request.Message, false
	request.Timeout = max(c.deadline-c.caller.network.scheduler.Now(), 1)
	if request.OnSlowHandler != nil {
		request.OnSlowHandler = nil
		timer := c.caller.network.scheduler.After(transport.ProgressInterval, func() {
			isReported = true
			c.sendHandlerReport(callee, true)
		})
		defer timer.Stop()
	}
	reply := callee.handler(c.request.From, c.request.Class, request)
	if isReported {
		c.sendHandlerReport(callee, false)
	}
	return reply
}

// sendHandlerReport uses no Packet, because a report overtakes all queued messages.
func (c *call) sendHandlerReport(callee *Endpoint, isRunning bool) {
	network := c.caller.network
	deliver := func() {
		if c.done != nil {
			c.request.Message.OnSlowHandler(isRunning)
		}
	}
	callee.process.Post(func() {
		if !network.isCut(c.request.To, c.request.From) {
			network.scheduler.After(network.Conditions.Delay, func() { c.caller.process.Post(deliver) })
		}
	})
}

func (c *call) fail(err error) { c.complete(nil, err) }

// complete passes the first outcome to the caller's process. If that is paused, a reply and the timeout race when it resumes.
func (c *call) complete(reply *Packet, err error) {
	c.caller.process.Post(func() {
		done := c.done
		if done == nil {
			return
		}
		c.done = nil
		c.timer.Stop()
		if err != nil {
			done(transport.Message{}, err)
			return
		}
		c.caller.network.observe(reply)
		done(reply.Message, nil)
	})
}
