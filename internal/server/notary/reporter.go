package notary

import (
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
)

// Reporter sends each new head of the node's prune log to the notaries. It is safe for concurrent use.
type Reporter struct {
	config *Config

	mutex sync.Mutex // protects reports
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
		r.config.PruneLog.GetHeadSignal().Wait(sched.Forever)
		if !r.config.PruneLog.GetHead().IsValid() {
			continue
		}
		// The deletions after one change of the table share a report, and their pruners do not all connect at once.
		delay := sched.AddJitter(runtime, period/2)
		sched.Sleep(runtime, delay)
		r.sendHead(func() {})
		sched.Sleep(runtime, period-delay)
	}
}

// Flush reports the present head, and waits for the notaries for at most flushTimeout.
func (r *Reporter) Flush() {
	runtime := r.config.Runtime
	replies, deadline := sched.NewQueue[struct{}](runtime), runtime.Now().Add(flushTimeout)
	for range r.sendHead(func() { replies.Push(struct{}{}) }) {
		replies.Pop(max(0, deadline.Sub(runtime.Now())))
	}
}

// sendHead sends the head to each notary that lacks it, and calls onReply at the end of each of those requests.
func (r *Reporter) sendHead(onReply func()) (requestCount int) {
	head := r.config.PruneLog.GetHead()
	for _, notary := range r.config.listPresentNotaries() {
		key := notary.Certificate.PublicKey
		if !head.IsValid() || r.hasReported(key, head) {
			continue
		}
		requestCount++
		r.config.Client.Send(notary, transport.ClassAudit, wire.Encode(wire.MethodRecordHead, &head), reportTimeout, func(reply rpc.Reply) {
			r.applyReply(key, head, reply)
			onReply()
		})
	}
	return requestCount
}

func (r *Reporter) hasReported(notary identity.PublicKey, head proof.LogHead) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reports[notary].head == head
}

// applyReply repeats an unanswered report. One that was refused is repeated after the notary's next checkpoint.
func (r *Reporter) applyReply(notary identity.PublicKey, head proof.LogHead, reply rpc.Reply) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch receipt, status := rpc.Decode[wire.HeadReceipt](reply); {
	case receipt != nil && head.DeletionCount > r.reports[notary].head.DeletionCount:
		r.reports[notary] = report{head: head, receipt: *receipt}
	case receipt == nil && status != wire.StatusRefused:
		r.config.PruneLog.GetHeadSignal().Notify()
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
	if head.IsValid() && last.head != head {
		r.config.PruneLog.GetHeadSignal().Notify()
	}
}
