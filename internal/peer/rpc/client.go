// Package rpc sends requests to members and tracks which of them respond.
//
// A slow reply does not show that a peer has stalled, so the client pings a peer that has been silent for a while, in the
// control class. A peer whose ping is overdue is stalled. That only steers requests; it never decides safety.
package rpc

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// A peer's base round trip is its shortest in one baseRoundTripInterval.
	baseRoundTripInterval = 10 * time.Second
	// minTransferBytes is the size of a body whose latency depends on the link's rate.
	minTransferBytes  = 12 << 10
	suspicionDuration = 10 * time.Minute
	// maxTrackedPeerCount bounds the health table. When it is full, only the recipients of the last keptHeartbeatCount heartbeats stay,
	// because their idle round trips are the baseline of the congestion.
	maxTrackedPeerCount = 4096
	keptHeartbeatCount  = maxTrackedPeerCount / 4
	// maxStalledWriteBytes bounds the bodies of the pending writes that were sent to stalled peers. They stay in memory until their timeouts,
	// although their uploads have ended at a quorum and have left the gateway's budget.
	maxStalledWriteBytes = 32 << 20
)

var errStalledWritesFull = fmt.Errorf("%w: not sent, because %d bytes of writes already wait for stalled peers", transport.ErrOverloaded, maxStalledWriteBytes)

// Reply is the result of a request.
type Reply struct {
	Peer *identity.Member
	transport.Message
	// Elapsed is the time from the request to the reply.
	Elapsed time.Duration
	// Err is the transport's error if the peer gave no reply.
	Err error
	// IsInterim marks the report of Fanout.SendWithInterimReply, which has no message.
	IsInterim bool
	// RequestID is that of Fanout.SendWithID, or zero.
	RequestID int32
}

// GetStatus returns the peer's status, or wire.StatusNoReply.
func (r Reply) GetStatus() wire.Status { return wire.Status(r.Kind) }

// Decode returns the header of a successful reply, or nil and the reason.
func Decode[Header any](reply Reply) (*Header, wire.Status) {
	if reply.GetStatus() != wire.StatusOK {
		return nil, reply.GetStatus()
	}
	header, err := wire.Decode[Header](reply.Message)
	if err != nil {
		return nil, wire.StatusMalformed
	}
	return header, wire.StatusOK
}

type peerHealth struct {
	lastReplyAt sched.Instant
	// lastRequestAt is when the peer's latest ping or heartbeat arrived.
	lastRequestAt sched.Instant
	// waitingSince is when the first request after the last reply was sent, or zero.
	waitingSince sched.Instant
	// probeSentAt is when the latest ping was sent, and unansweredSince when the first one after the last reply was.
	probeSentAt, unansweredSince sched.Instant
	isProbing                    bool
	// failedAt is when a request last ended without a reply.
	failedAt sched.Instant
	// downAt is when IsDown becomes true unless the peer replies, or zero if no request has failed since its last reply.
	downAt sched.Instant
	// stallEndedAt is when the peer last replied after a stall.
	stallEndedAt sched.Instant
	// roundTrip is smoothed over control and read requests, of which the latest ended at sampledAt.
	roundTrip time.Duration
	sampledAt sched.Instant
	// baseRoundTrip is the shortest time to any reply since baseRoundTripSince.
	baseRoundTrip      time.Duration
	baseRoundTripSince sched.Instant
	idleRoundTrip      idleRoundTrip
	lastTransferAt     [transport.ClassCount]sched.Instant
	suspectUntil       sched.Instant
	lateUntil          sched.Instant
	pendingPartCount   int
	// heartbeatNumber counts the node's heartbeats up to the latest one to the peer, or is zero.
	heartbeatNumber atomic.Int64
}

// Client sends requests. A request to the local node goes directly to its handler.
type Client struct {
	// Scheduler admits the background work of the whole node. The client tells it the delay of the peers.
	Scheduler *qos.Scheduler

	runtime   sched.Runtime
	transport transport.Transport
	self      identity.PublicKey
	handler   transport.Handler
	// findFounder is nil until SetStableAddresses, and then immutable.
	findFounder func(identity.PublicKey) *identity.Member
	// backlogLimit is zero until EnableShedding, and then immutable.
	backlogLimit time.Duration

	sentBytes, receivedBytes atomic.Int64
	stalledWriteBytes        atomic.Int64
	callCounts               [1 << 8]atomic.Int64 // by wire.Method
	localUsage               [transport.ClassCount]localUsage

	mutex sync.Mutex // protects the fields below and those of peers
	peers map[identity.PublicKey]*peerHealth
	// roundTrip is smoothed over all peers, and is assumed for a peer that has never replied.
	roundTrip time.Duration
	// baseRoundTrip is smoothed over all peers.
	baseRoundTrip time.Duration
	// writeLatency is smoothed over the replies to wire.MethodWrite.
	writeLatency time.Duration
	// queueDelay is smoothed over all peers.
	queueDelay time.Duration
	// unconfirmedDelay is the part of queueDelay that timeouts have added since the latest reply which showed either a queue or none.
	unconfirmedDelay time.Duration
	// promptReplyAt is the time of that reply if it showed no queue, and otherwise zero.
	promptReplyAt sched.Instant
	shortDelays   shortDelayStreak
	sharedQueue   sharedQueue
	slowReplies   slowReplyMeter
	unanswered    unansweredCalls
	// sheddingPingAt is when tryShed last sent a ping, and exemptRefilledAt when its token bucket is full again.
	sheddingPingAt, exemptRefilledAt sched.Instant
	// lastArrivalAt is when the latest reply, ping or heartbeat of any peer arrived, and silenceEndedAt when one last followed minSilenceDuration without any.
	lastArrivalAt, silenceEndedAt sched.Instant
}

// NewClient returns a client for the node with the key self.
func NewClient(runtime sched.Runtime, network transport.Transport, self identity.PublicKey) *Client {
	c := &Client{runtime: runtime, transport: network, self: self, peers: map[identity.PublicKey]*peerHealth{}}
	c.Scheduler = qos.NewScheduler(runtime, c.getPeerDelay)
	return c
}

// Serve starts answering requests. It must precede every request.
func (c *Client) Serve(handler transport.Handler) {
	c.handler, handler = handler, wire.LimitDecoding(handler)
	c.transport.Serve(func(sender identity.PublicKey, class transport.Class, request transport.Message) transport.Message {
		c.observeRequest(sender, wire.Method(request.Kind))
		_, workClass := getWorkClasses(wire.Method(request.Kind))
		c.Scheduler.Yield(workClass, 1)
		reply := handler(sender, class, request)
		c.receivedBytes.Add(measureMessage(request))
		c.sentBytes.Add(measureMessage(reply))
		return reply
	})
}

// isPartMethod reports whether the reply to method waits for the peer's uplink.
func isPartMethod(method wire.Method) bool {
	return method == wire.MethodReadPart || method == wire.MethodWritePart
}

func measureMessage(message transport.Message) int64 {
	return int64(1 + len(message.Header) + len(message.Body))
}

// GetTraffic returns the total size of the messages sent and received.
func (c *Client) GetTraffic() (sentBytes, receivedBytes int64) {
	return c.sentBytes.Load(), c.receivedBytes.Load()
}

// GetWriteLatency returns the smoothed time from a request of wire.MethodWrite to its reply.
func (c *Client) GetWriteLatency() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.writeLatency
}

// GetRoundTrip returns the smoothed time to the reply of a control or read request, over all peers.
func (c *Client) GetRoundTrip() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.roundTrip
}

// GetBaseRoundTrip returns the round-trip time to a typical peer, without the time in queues and on disks.
func (c *Client) GetBaseRoundTrip() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.baseRoundTrip
}

// MarkLate records that peer answers pings, but has not answered a request that needs its disk or its uplink in time. The mark lasts DownTimeout.
func (c *Client) MarkLate(peer *identity.Member) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.getHealth(peer).lateUntil = c.runtime.Now().Add(DownTimeout)
}

// MarkSuspect records that peer has sent wrong bytes.
func (c *Client) MarkSuspect(peer *identity.Member) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.getHealth(peer).suspectUntil = c.runtime.Now().Add(suspicionDuration)
}

// IsConnected reports whether a request to peer needs no handshake.
func (c *Client) IsConnected(peer *identity.Member) bool {
	return peer.Certificate.PublicKey == c.self || c.transport.IsConnected(peer.Certificate.PublicKey)
}

// Send never blocks. It calls done, which must not block, exactly once.
func (c *Client) Send(peer *identity.Member, class transport.Class, request transport.Message, timeout time.Duration, done func(Reply)) {
	if peer.Certificate.PublicKey == c.self {
		c.sendLocally(peer, class, request, done)
		return
	}
	sentAt := c.runtime.Now()
	if c.tryShed(peer, wire.Method(request.Kind), sentAt) {
		done(Reply{Peer: peer, Message: wire.StatusNoReply.NewReply(), Err: errShed})
		return
	}
	if bodySize := int64(len(request.Body)); class == transport.ClassWrite && bodySize > 0 && c.GetHealth(peer).IsStalled {
		if c.stalledWriteBytes.Add(bodySize) > maxStalledWriteBytes {
			c.stalledWriteBytes.Add(-bodySize)
			done(Reply{Peer: peer, Message: wire.StatusNoReply.NewReply(), Err: errStalledWritesFull})
			return
		}
		deliver := done
		done = func(reply Reply) {
			c.stalledWriteBytes.Add(-bodySize)
			deliver(reply)
		}
	}
	c.mutex.Lock()
	health := c.getHealth(peer)
	c.unanswered.addCall(health, sentAt)
	if health.waitingSince == 0 {
		health.waitingSince = sentAt
	}
	if isPartMethod(wire.Method(request.Kind)) {
		health.pendingPartCount++
	}
	var sendProbe func()
	if health.unansweredSince == 0 { // The reply to request shows the recovery of a stalled peer as well as that to a ping.
		sendProbe = c.startProbe(peer, health, class, sentAt, health.waitingSince)
	}
	c.mutex.Unlock()
	if sendProbe != nil {
		sendProbe()
	}
	c.call(peer, health, class, request, sentAt, timeout, done)
}

func (c *Client) call(peer *identity.Member, health *peerHealth, class transport.Class, request transport.Message,
	sentAt sched.Instant, timeout time.Duration, done func(Reply),
) {
	c.sentBytes.Add(measureMessage(request))
	if callNumber := c.callCounts[request.Kind].Add(1); wire.Method(request.Kind) == wire.MethodHeartbeat {
		health.heartbeatNumber.Store(callNumber)
	}
	target := transport.Peer{PublicKey: peer.Certificate.PublicKey, Addresses: c.listAddresses(peer)}
	method, requestBodySize := wire.Method(request.Kind), len(request.Body) // The callback must not keep the body in memory.
	c.transport.Call(target, class, request, timeout, func(message transport.Message, err error) {
		now := c.runtime.Now()
		c.mutex.Lock()
		if isPartMethod(method) {
			health.pendingPartCount--
		}
		switch {
		case err == nil:
			c.receivedBytes.Add(measureMessage(message))
			c.sharedQueue.addReply(peer, sentAt)
			c.unanswered.addReply(sentAt)
			c.observeReply(health, method, class, max(requestBodySize, len(message.Body)), sentAt.Add(message.DialTime), now)
		case errors.Is(err, transport.ErrOverloaded):
			message = wire.StatusBusy.NewReply()
		default:
			message, health.failedAt = wire.StatusNoReply.NewReply(), now
			if errors.Is(err, transport.ErrTimeout) && isControlMethod(method) {
				c.sampleTimeout(health, sentAt, now)
			}
			c.observeFailure(now)
			if health.lastReplyAt < sentAt {
				health.unansweredSince = 1 // The earliest instant, so that the peer is stalled at once.
				if !errors.Is(err, transport.ErrTimeout) {
					health.downAt = now
				} else if health.downAt == 0 {
					health.downAt = now.Add(DownTimeout)
				}
			}
		}
		c.mutex.Unlock()
		if err != nil {
			c.Scheduler.NoteFailedCall()
		}
		done(Reply{Peer: peer, Message: message, Elapsed: now.Sub(sentAt), Err: err})
	})
}

// observeReply updates the estimates. sentAt follows any handshake, which is no part of a round trip. The caller holds the mutex.
func (c *Client) observeReply(health *peerHealth, method wire.Method, class transport.Class, bodySize int, sentAt, now sched.Instant) {
	elapsed, isTransfer := now.Sub(sentAt), bodySize >= minTransferBytes
	// The requests that a stall has held up are answered together. Only its one ping is a sample, or the next stall would be noticed late.
	isDelayed := health.unansweredSince != 0 || sentAt < health.stallEndedAt
	// A peer that was slow during an overload gets no reads, and so no further samples. Any reply bounds its round trip.
	if now.Sub(health.sampledAt) > baseRoundTripInterval {
		health.roundTrip = min(health.roundTrip, elapsed)
	}
	switch {
	case method == wire.MethodPing || class <= transport.ClassRead && !isDelayed && !isTransfer:
		c.sampleRoundTrip(health, elapsed)
		health.sampledAt = now
	case method == wire.MethodWrite:
		c.writeLatency += (min(elapsed, 4*c.writeLatency+probeDelay) - c.writeLatency) / 8
	}
	if class <= transport.ClassRead && !isDelayed && !isTransfer || elapsed < health.baseRoundTrip {
		c.sampleBaseRoundTrip(health, elapsed, now)
	}
	if health.idleRoundTrip.canMeasureDelay(elapsed) {
		c.observeReplyDelay(elapsed-health.idleRoundTrip.duration, isControlMethod(method), now)
	}
	if c.noteArrival(now); isControlMethod(method) {
		c.sampleQueueDelay(health, elapsed, now)
	}
	if isTransfer {
		health.lastTransferAt[class] = now
	} else if method == wire.MethodWrite || method == wire.MethodSummarize {
		c.slowReplies.addSample(health, elapsed > slowReplyDelay+health.idleRoundTrip.duration, now)
	}
	if c.isOverdue(health, now) {
		health.stallEndedAt = now
	}
	health.lastReplyAt, health.waitingSince, health.unansweredSince, health.downAt = now, 0, 0, 0
}

// sampleRoundTrip limits each sample, so that one reply from a resumed peer does not inflate the estimates.
func (c *Client) sampleRoundTrip(health *peerHealth, sample time.Duration) {
	sample = min(sample, 4*health.roundTrip+probeDelay)
	health.roundTrip += (sample - health.roundTrip) / 4
	c.roundTrip += (sample - c.roundTrip) / 16
}

// sampleBaseRoundTrip lets the estimate fall faster than it rises, because queues only ever add to a sample.
func (c *Client) sampleBaseRoundTrip(health *peerHealth, sample time.Duration, now sched.Instant) {
	if sample < health.baseRoundTrip || health.baseRoundTrip == 0 || now.Sub(health.baseRoundTripSince) > baseRoundTripInterval {
		health.baseRoundTrip, health.baseRoundTripSince = sample, now
	}
	switch difference := min(health.baseRoundTrip-c.baseRoundTrip, c.baseRoundTrip+probeDelay); {
	case c.baseRoundTrip == 0:
		c.baseRoundTrip = difference
	case difference < 0:
		c.baseRoundTrip += difference / 8
	default:
		c.baseRoundTrip += difference / 16
	}
}

func (c *Client) getHealth(peer *identity.Member) *peerHealth {
	health := c.peers[peer.Certificate.PublicKey]
	if health == nil {
		if len(c.peers) >= maxTrackedPeerCount {
			lastDroppedNumber := max(c.callCounts[wire.MethodHeartbeat].Load()-keptHeartbeatCount, 0)
			maps.DeleteFunc(c.peers, func(_ identity.PublicKey, other *peerHealth) bool {
				return other.heartbeatNumber.Load() <= lastDroppedNumber
			})
		}
		health = &peerHealth{roundTrip: c.roundTrip}
		c.peers[peer.Certificate.PublicKey] = health
	}
	return health
}

// Call sends request and waits for the reply, or until peer has stalled. A peer that has stalled already gets only control requests,
// because it would have to answer all abandoned ones when it recovers.
func (c *Client) Call(peer *identity.Member, class transport.Class, request transport.Message, timeout time.Duration) Reply {
	workClass, _ := getWorkClasses(wire.Method(request.Kind))
	c.Yield(peer, workClass)
	if class != transport.ClassControl && c.GetHealth(peer).IsStalled {
		sched.Sleep(c.runtime, probeDelay) // A ping may show that the stall is over.
		if c.GetHealth(peer).IsStalled {
			return Reply{Peer: peer, Message: wire.StatusNoReply.NewReply()}
		}
	}
	fanout := c.NewFanout(class, timeout)
	fanout.Send(peer, request)
	if reply, ok := fanout.ReceiveUnlessStalled(timeout); ok {
		return reply
	}
	return Reply{Peer: peer, Message: wire.StatusNoReply.NewReply()}
}
