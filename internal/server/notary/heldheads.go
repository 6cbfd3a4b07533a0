package notary

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// heldHead is a member's latest head, which a Collector forwards at dueAt unless the member has reported it by then.
type heldHead struct {
	signed     proof.SignedHead
	dueAt      sched.Instant
	isReported bool
	// isPostponed is set once a report of fewer deletions has moved dueAt for signed.
	isPostponed bool
}

// getHoldDuration exceeds the delay of a member's own report, and leaves half of the time after which a proof is stale.
func (c *Config) getHoldDuration() time.Duration { return c.Network.DepartureTimeout() * 3 / 2 }

// HandleHold answers wire.MethodHoldHead. It keeps one head and one task for each sender.
func (c *Collector) HandleHold(sender *identity.Member, signed *proof.SignedHead) transport.Message {
	if signed.Member != sender.Certificate.PublicKey || !signed.Head.IsValid() {
		return wire.StatusMalformed.NewReply()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return wire.StatusRefused.NewReply()
	}
	held := c.held[signed.Member]
	if held == nil {
		held = &heldHead{isReported: true}
		c.held[signed.Member] = held
		c.config.Runtime.Go(func() { c.forwardWhenDue(held) })
	}
	if signed.Head != held.signed.Head {
		if !held.isReported && signed.Head.DeletionCount <= held.signed.Head.DeletionCount { // The member may have lost the log of the held head.
			c.addHeadLocked(c.newForwardedHead(held.signed))
			held.isReported = true
		}
		if held.isReported {
			held.dueAt = c.config.Runtime.Now().Add(c.config.getHoldDuration())
		}
		held.signed, held.isReported, held.isPostponed = *signed, false, false
	}
	return wire.StatusOK.NewReply()
}

// releaseHead notes that a notary has accepted reported. Any further deletions of the held head are more recent than that report,
// unless that is of another chain. Such reports must not postpone the head for ever, because an audit dates a loss by its arrival.
func (c *Collector) releaseHead(reported proof.SignedHead) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if held := c.held[reported.Member]; held != nil && reported.Head.DeletionCount >= held.signed.Head.DeletionCount {
		held.isReported = true
	} else if held != nil && !held.isPostponed {
		held.dueAt, held.isPostponed = c.config.Runtime.Now().Add(c.config.getHoldDuration()), true
	}
}

// forwardWhenDue removes held at its dueAt, and passes it on to the notaries unless it has been reported.
func (c *Collector) forwardWhenDue(held *heldHead) {
	runtime := c.config.Runtime
	c.mutex.Lock()
	for runtime.Now() < held.dueAt {
		delay := held.dueAt.Sub(runtime.Now())
		c.mutex.Unlock()
		sched.Sleep(runtime, delay)
		c.mutex.Lock()
	}
	delete(c.held, held.signed.Member)
	isReported := held.isReported
	c.mutex.Unlock()
	if !isReported {
		c.forwardHead(held.signed)
	}
}

// forwardHead adds signed to the open batch, for every notary.
func (c *Collector) forwardHead(signed proof.SignedHead) (isAdded bool) {
	return c.addHead(c.newForwardedHead(signed))
}

func (c *Collector) newForwardedHead(signed proof.SignedHead) *relayedHead {
	request := wire.RelayHead{Head: signed}
	for _, notary := range c.config.listPresentNotaries() {
		request.Notaries = append(request.Notaries, notary.Certificate.PublicKey)
	}
	return &relayedHead{request: &request, done: c.config.Runtime.NewSignal()}
}

// Close precedes a clean stop or the end of a leave. It refuses to hold further heads, passes on the unreported ones with the open batch,
// and waits for the notaries for at most flushTimeout.
func (c *Collector) Close() {
	var unreported []proof.SignedHead
	c.mutex.Lock()
	c.isClosed = true
	for _, held := range c.held {
		if !held.isReported {
			held.isReported, unreported = true, append(unreported, held.signed)
		}
	}
	c.mutex.Unlock()
	slices.SortFunc(unreported, func(a, b proof.SignedHead) int { return slices.Compare(a.Member[:], b.Member[:]) })
	for _, signed := range unreported {
		if !c.forwardHead(signed) { // The batch is full.
			c.flushBatch(0)
			c.forwardHead(signed)
		}
	}
	c.flushBatch(flushTimeout)
}

// flushBatch sends the open batch, if any, and waits for the notaries for at most timeout.
func (c *Collector) flushBatch(timeout time.Duration) {
	c.mutex.Lock()
	batch := c.open
	c.open = nil
	c.mutex.Unlock()
	if batch != nil {
		batch.due.Notify()
		batch.done.Wait(timeout)
	}
}
