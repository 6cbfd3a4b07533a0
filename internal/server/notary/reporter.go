package notary

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	reportTimeout = 10 * time.Second
	// flushTimeout is how long an auditor's request or a departure waits for a notary.
	flushTimeout = time.Second
	// maxCollectorCount is the number of collectors that one report tries in turn.
	maxCollectorCount = 3
	// maxHoldAttemptCount bounds the requests for one head to members that never hold it.
	maxHoldAttemptCount = 3
)

// Reporter sends each new head of the node's prune log to the notaries. It is safe for concurrent use.
type Reporter struct {
	config *Config
	cache  *Cache
	// reportDue is notified if a notary may lack the head.
	reportDue sched.Signal

	mutex sync.Mutex // protects the fields below
	// collector has passed the previous report on to every notary, or holds a head. It is nil after a failure.
	collector *identity.Member
	// isHeadHeld is set until the next report, which must reach collector to release that head.
	isHeadHeld bool
	// reports has the last head that each notary has accepted.
	reports map[identity.PublicKey]report
}

type report struct {
	head    proof.LogHead
	receipt wire.HeadReceipt
	// isRecorded is set once a checkpoint has shown that the head is in the notary's log.
	isRecorded bool
}

// run reports within a departure timeout of a deletion, and at most once in that time. It sleeps while nothing changes.
func (r *Reporter) run() {
	runtime, period := r.config.Runtime, r.config.Network.DepartureTimeout()
	for {
		r.reportDue.Wait(sched.Forever)
		if !r.config.PruneLog.GetHead().IsValid() {
			continue
		}
		// The deletions after one change of the table share a report, and their pruners do not all connect at once.
		delay := sched.AddJitter(runtime, period/2)
		sched.Sleep(runtime, delay)
		r.startReport(false)
		sched.Sleep(runtime, period-delay)
	}
}

// Flush reports the present head, and waits for the notaries for at most flushTimeout.
func (r *Reporter) Flush() { r.startReport(true).Wait(flushTimeout) }

// startReport sends the head to each notary that lacks it, and then notifies the returned signal.
func (r *Reporter) startReport(isUrgent bool) sched.Signal {
	done, head := r.config.Runtime.NewSignal(), r.config.PruneLog.GetHead()
	if len(r.listLacking(head)) == 0 {
		done.Notify()
		return done
	}
	r.config.Runtime.Go(func() {
		r.sendHead(r.signHead(head), isUrgent)
		if len(r.listLacking(head)) > 0 {
			r.reportDue.Notify()
		}
		done.Notify()
	})
	return done
}

func (r *Reporter) signHead(head proof.LogHead) proof.SignedHead {
	var logStartedAt int64
	for _, checkpoint := range r.cache.ListCheckpoints() {
		logStartedAt = max(logStartedAt, checkpoint.Log.StartedAt)
	}
	return proof.SignHead(r.config.Network.Authority, r.config.Key, head, logStartedAt)
}

// watchHead has another member hold each new head at once, so that the notaries get it even if the node fails before its report.
func (r *Reporter) watchHead() {
	runtime, log := r.config.Runtime, r.config.PruneLog
	var retryAt sched.Instant
	for remainingCount := 0; ; {
		timeout := sched.Forever
		if remainingCount > 0 {
			timeout = max(0, retryAt.Sub(runtime.Now()))
		}
		if log.GetHeadSignal().Wait(timeout) {
			r.reportDue.Notify()
			remainingCount = maxHoldAttemptCount
		}
		if runtime.Now() < retryAt {
			continue
		}
		head := log.GetHead()
		recoveredCount, _ := log.GetRecoveredCount() // The nodes of a mass restart must not all connect to the collectors.
		if head.DeletionCount > recoveredCount && len(r.listLacking(head)) > 0 && !r.requestHold(r.signHead(head)) {
			retryAt, remainingCount = runtime.Now().Add(r.config.getForwardTimeout()), remainingCount-1
		} else {
			remainingCount = 0
		}
	}
}

// requestHold reports whether a collector, or in a small network a notary, holds signed. The node itself does not count.
func (r *Reporter) requestHold(signed proof.SignedHead) bool {
	for range maxCollectorCount {
		collector := r.selectCollector()
		if collector == nil || collector.Certificate.PublicKey == signed.Member {
			return r.sendHoldRequests(signed, r.listLacking(signed.Head))
		}
		isHeld := r.sendHoldRequests(signed, []*identity.Member{collector})
		r.mutex.Lock()
		if r.collector, r.isHeadHeld = nil, isHeld; isHeld {
			r.collector = collector
		}
		r.mutex.Unlock()
		if isHeld {
			return true
		}
	}
	return false
}

// sendHoldRequests returns true as soon as another member among receivers has accepted signed.
func (r *Reporter) sendHoldRequests(signed proof.SignedHead, receivers []*identity.Member) bool {
	fanout := r.config.Client.NewFanout(transport.ClassAudit, reportTimeout)
	for _, receiver := range receivers {
		if receiver.Certificate.PublicKey != signed.Member {
			fanout.Send(receiver, wire.Encode(wire.MethodHoldHead, &signed))
		}
	}
	for {
		reply, hasReply := fanout.ReceiveUnlessStalled(r.config.getForwardTimeout())
		if !hasReply || wire.Status(reply.Kind) == wire.StatusOK {
			return hasReply
		}
	}
}

// listLacking returns the present notaries that have accepted neither head nor a later one.
func (r *Reporter) listLacking(head proof.LogHead) []*identity.Member {
	notaries := r.config.listPresentNotaries()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(notaries, func(notary *identity.Member) bool {
		return !head.IsValid() || r.reports[notary.Certificate.PublicKey].head.DeletionCount >= head.DeletionCount
	})
}

// sendHead returns once a collector, or in a small network each notary, has answered or timed out.
func (r *Reporter) sendHead(signed proof.SignedHead, isUrgent bool) {
	for range maxCollectorCount {
		collector := r.selectCollector()
		if collector == nil {
			r.sendDirectly(signed)
			return
		}
		if r.sendThrough(collector, signed, isUrgent) {
			return
		}
	}
}

// selectCollector keeps a collector while that saves a handshake. It returns nil if the network needs none.
func (r *Reporter) selectCollector() *identity.Member {
	r.mutex.Lock()
	previous, isHeadHeld := r.collector, r.isHeadHeld
	r.mutex.Unlock()
	view := r.config.Membership.GetLocalState().View
	if previous != nil && view.GetMember(previous.Position()) == previous && (isHeadHeld || r.config.Client.IsConnected(previous)) {
		return previous
	}
	return drawCollector(r.config.Runtime, view)
}

// sendThrough reports whether collector has answered.
func (r *Reporter) sendThrough(collector *identity.Member, signed proof.SignedHead, isUrgent bool) bool {
	request := wire.RelayHead{Head: signed, IsUrgent: isUrgent}
	for _, notary := range r.listLacking(signed.Head) {
		request.Notaries = append(request.Notaries, notary.Certificate.PublicKey)
	}
	timeout := r.config.getBatchDelay() + r.config.getForwardTimeout()*3/2
	reply, _ := rpc.Decode[wire.RelayHeadReply](
		r.config.Client.Call(collector, transport.ClassAudit, wire.Encode(wire.MethodRelayHead, &request), timeout))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.collector, r.isHeadHeld = nil, false
	if reply == nil {
		return false
	}
	if len(reply.Receipts) == len(request.Notaries) {
		r.collector = collector
	}
	for _, receipt := range reply.Receipts {
		if slices.Contains(request.Notaries, receipt.Notary) {
			r.addReceipt(signed.Head, receipt)
		}
	}
	return true
}

func (r *Reporter) sendDirectly(signed proof.SignedHead) {
	fanout := r.config.Client.NewFanout(transport.ClassAudit, reportTimeout)
	for _, notary := range r.listLacking(signed.Head) {
		fanout.Send(notary, wire.Encode(wire.MethodRecordHeads, &wire.RecordHeads{Heads: []proof.SignedHead{signed}}))
	}
	for message, hasReply := fanout.Receive(sched.Forever); hasReply; message, hasReply = fanout.Receive(sched.Forever) {
		reply, _ := rpc.Decode[wire.RecordHeadsReply](message)
		if reply != nil && reply.Accepted.Get(0) && reply.Receipt.Notary == message.Peer.Certificate.PublicKey {
			r.mutex.Lock()
			r.addReceipt(signed.Head, reply.Receipt)
			r.mutex.Unlock()
		}
	}
}

// addReceipt requires mutex.
func (r *Reporter) addReceipt(head proof.LogHead, receipt wire.HeadReceipt) {
	if head.DeletionCount > r.reports[receipt.Notary].head.DeletionCount { // Replies can overtake each other.
		r.reports[receipt.Notary] = report{head: head, receipt: receipt}
	}
}

// observeCheckpoint starts a report if the notary lacks the head, or has stopped before it recorded it.
func (r *Reporter) observeCheckpoint(checkpoint proof.NotaryCheckpoint) {
	head := r.config.PruneLog.GetHead()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	last := r.reports[checkpoint.Log.Notary]
	if checkpoint.Log.StartedAt == last.receipt.StartedAt && checkpoint.EntryCount > last.receipt.EntryCount {
		last.isRecorded = true
	} else if checkpoint.Log.StartedAt > last.receipt.StartedAt && !last.isRecorded {
		last = report{}
	}
	r.reports[checkpoint.Log.Notary] = last
	if head.IsValid() && last.head.DeletionCount < head.DeletionCount {
		r.reportDue.Notify()
	}
}
