package notary

import (
	"crypto/sha256"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
)

const (
	// minRelayedMemberCount is the number of active members from which heads go through collectors.
	minRelayedMemberCount = 64
	// maxBatchDelay, with the 66 collectors of 40,000 members, limits a notary to 17 requests per second.
	maxBatchDelay = 4 * time.Second
	// maxHeadsPerSender lets an urgent head follow one that is waiting, but no member fill a batch.
	maxHeadsPerSender = 2
)

// drawCollector returns one of the few members that pass heads on, or nil if the network is too small to need any.
// They are the members nearest to fixed points, so that all views agree on most, and a notary keeps its connections.
func drawCollector(runtime sched.Runtime, view *membership.View) *identity.Member {
	if view.ActiveCount < minRelayedMemberCount {
		return nil
	}
	collectorCount := int(math.Sqrt(float64(view.ActiveCount))) / 3
	point := sha256.Sum256(append([]byte("fenwick head collector\x00"), byte(sched.DrawInt(runtime, collectorCount))))
	for position := range view.Ring.WalkNearestByIdentity(point) {
		if member := view.GetMember(position); member.State == identity.StateActive {
			return member
		}
	}
	return nil
}

func (c *Config) getBatchDelay() time.Duration {
	return min(c.Network.DepartureTimeout()/16, maxBatchDelay)
}

// getForwardTimeout returns how long a collector waits for the notaries.
func (c *Config) getForwardTimeout() time.Duration {
	return min(c.Network.DepartureTimeout()/4, reportTimeout)
}

// Collector passes the heads of other members on to the notaries in batches, so that a notary needs no connection to
// each member. It also forwards the last head of a member that fails before its report. It saves nothing, and cannot forge a head.
// It is safe for concurrent use.
type Collector struct {
	config *Config

	mutex sync.Mutex // protects the fields below, and their heads
	// open is the batch that takes further heads, or nil.
	open *headBatch
	held map[identity.PublicKey]*heldHead
	// isClosed is set by Close.
	isClosed bool
}

type headBatch struct {
	heads []*relayedHead
	// due ends the wait for further heads, and done is notified once the notaries have answered or timed out.
	due, done sched.Signal
}

type relayedHead struct {
	request *wire.RelayHead
	// reply is complete once done has been notified.
	reply wire.RelayHeadReply
	done  sched.Signal
}

// HandleRelay answers wire.MethodRelayHead, once the notaries have answered or timed out.
func (c *Collector) HandleRelay(sender *identity.Member, request *wire.RelayHead) transport.Message {
	if request.Head.Member != sender.Certificate.PublicKey || len(request.Notaries) > proof.MaxCheckpointCount {
		return wire.StatusMalformed.NewReply()
	}
	head := &relayedHead{request: request, done: c.config.Runtime.NewSignal()}
	if !c.addHead(head) {
		return wire.StatusBusy.NewReply()
	}
	head.done.Wait(sched.Forever)
	if len(head.reply.Receipts) > 0 {
		c.releaseHead(request.Head)
	}
	return wire.Encode(wire.StatusOK, &head.reply)
}

func (c *Collector) addHead(head *relayedHead) (isAdded bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.addHeadLocked(head)
}

func (c *Collector) addHeadLocked(head *relayedHead) (isAdded bool) {
	if c.open == nil {
		batch := &headBatch{due: c.config.Runtime.NewSignal(), done: c.config.Runtime.NewSignal()}
		c.open = batch
		c.config.Runtime.Go(func() { c.forwardBatch(batch) })
	}
	senderCount := 0
	for _, other := range c.open.heads {
		if other.request.Head.Member == head.request.Head.Member {
			senderCount++
		}
	}
	if senderCount == maxHeadsPerSender || len(c.open.heads) == wire.MaxHeadCount {
		return false
	}
	c.open.heads = append(c.open.heads, head)
	if head.request.IsUrgent {
		c.open.due.Notify()
	}
	return true
}

// forwardBatch closes batch once it is due, sends each notary its heads, and passes the receipts to their senders.
func (c *Collector) forwardBatch(batch *headBatch) {
	batch.due.Wait(c.config.getBatchDelay())
	c.mutex.Lock()
	if c.open == batch {
		c.open = nil
	}
	c.mutex.Unlock()

	replies, sent := sched.NewQueue[rpc.Reply](c.config.Runtime), map[*identity.Member][]*relayedHead{}
	for _, notary := range c.config.listPresentNotaries() {
		var request wire.RecordHeads
		for _, head := range batch.heads {
			if slices.Contains(head.request.Notaries, notary.Certificate.PublicKey) {
				request.Heads, sent[notary] = append(request.Heads, head.request.Head), append(sent[notary], head)
			}
		}
		if len(request.Heads) > 0 {
			c.config.Client.Send(notary, transport.ClassAudit, wire.Encode(wire.MethodRecordHeads, &request), reportTimeout, replies.Push)
		}
	}
	deadline := c.config.Runtime.Now().Add(c.config.getForwardTimeout())
	for range len(sent) {
		reply, hasReply := replies.Pop(max(0, deadline.Sub(c.config.Runtime.Now())))
		if !hasReply {
			break
		}
		recorded, _ := rpc.Decode[wire.RecordHeadsReply](reply)
		for index, head := range sent[reply.Peer] {
			if recorded != nil && recorded.Accepted.Get(index) && recorded.Receipt.Notary == reply.Peer.Certificate.PublicKey {
				head.reply.Receipts = append(head.reply.Receipts, recorded.Receipt)
			}
		}
	}
	for _, head := range batch.heads {
		head.done.Notify()
	}
	batch.done.Notify()
}
