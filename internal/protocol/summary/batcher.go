// Package summary asks other members for the summaries of their ranges, with concurrent queries for one member in one request.
package summary

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
)

const (
	// Timeout bounds a request for summaries or keys.
	Timeout = 20 * time.Second
	// StragglerDelay bounds the wait for members that respond to pings but send no summary, once the outcome does not depend on them.
	StragglerDelay = 500 * time.Millisecond
	// summaryGatherDelay is how long a query waits for those of the other cells that start at the same time. A congestion adds to it.
	summaryGatherDelay = time.Millisecond
	// maxGatherDelay bounds the wait for the reply to the previous request. The slower a member answers, the fewer and larger are its requests.
	maxGatherDelay = 500 * time.Millisecond
	// queriesPerSlot queries cost about as much as the request that carries them.
	queriesPerSlot = 12
)

// Result is the outcome of one query.
type Result struct {
	Keys record.Range
	// Reply is that of the whole request.
	Reply rpc.Reply
	// Answer is nil after a failure. Otherwise it has at least one part, and no more than the query asked for.
	Answer *wire.SummaryAnswer
}

type pendingQuery struct {
	query   wire.SummaryQuery
	deliver func(Result)
	// isCanceled may be nil.
	isCanceled *atomic.Bool
}

// Batcher sends the concurrent queries for one member in one request.
type Batcher struct {
	Runtime sched.Runtime
	// Call sends one request of a comparison at once, and returns its reply.
	Call func(*identity.Member, transport.Message) rpc.Reply
	// GetCongestion is rpc.Client.GetCongestion.
	GetCongestion func() time.Duration
	// AdmitRequest blocks until the member may be sent a request. countQueries returns its size, which grows while it waits.
	// isUnsent is qos.Work.IsUnsent.
	AdmitRequest func(member *identity.Member, countQueries func() int, isUnsent func() bool) (release func())
	// syncTable requests an exchange of the member tables.
	syncTable      func(*identity.Member)
	exchangedBytes atomic.Int64

	mutex sync.Mutex // protects pending
	// pending has an entry, which may be empty, for each running call of sendQueries.
	pending map[*identity.Member][]pendingQuery
}

// NewBatcher returns a Batcher that calls through client, and exchanges tables with a member that has another view.
func NewBatcher(runtime sched.Runtime, client *rpc.Client, members *membership.Service) *Batcher {
	b := &Batcher{
		Runtime: runtime, GetCongestion: client.GetCongestion,
		AdmitRequest: func(member *identity.Member, countQueries func() int, isUnsent func() bool) func() {
			client.Yield(member, qos.WorkQuery)
			countSlots := func() int { return 1 + countQueries()/queriesPerSlot }
			return client.Scheduler.Admit(qos.Work{Class: qos.WorkQuery, CountSlots: countSlots, IdleRoundTrip: client.GetIdleRoundTrip(member), IsUnsent: isUnsent})
		},
		syncTable: members.RequestSync,
	}
	b.Call = func(member *identity.Member, request transport.Message) rpc.Reply {
		reply := client.Call(member, transport.ClassRepair, request, Timeout)
		b.exchangedBytes.Add(int64(len(request.Header) + len(reply.Header)))
		members.SyncTableOnMismatch(reply)
		return reply
	}
	return b
}

// GetExchangedBytes returns the size of all requests and replies of Call.
func (b *Batcher) GetExchangedBytes() int64 { return b.exchangedBytes.Load() }

// Request queues query, and calls deliver exactly once, in another task. Neither may block.
func (b *Batcher) Request(member *identity.Member, query wire.SummaryQuery, deliver func(Result)) {
	b.RequestUnlessCanceled(member, query, nil, deliver)
}

// RequestUnlessCanceled is Request, but drops query without a call of deliver if isCanceled is set while it is queued.
func (b *Batcher) RequestUnlessCanceled(member *identity.Member, query wire.SummaryQuery, isCanceled *atomic.Bool, deliver func(Result)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.pending == nil {
		b.pending = map[*identity.Member][]pendingQuery{}
	}
	queries, isSending := b.pending[member]
	if b.pending[member] = append(queries, pendingQuery{query, deliver, isCanceled}); !isSending {
		b.Runtime.Go(func() { b.sendQueries(member) })
	}
}

// RequestImmediately is Request without a shared message. A client's read must not wait behind comparisons.
func (b *Batcher) RequestImmediately(member *identity.Member, query wire.SummaryQuery, deliver func(Result)) {
	b.Runtime.Go(func() { b.sendBatch(member, []pendingQuery{{query: query, deliver: deliver}}) })
}

// sendQueries runs for as long as pending has member.
func (b *Batcher) sendQueries(member *identity.Member) {
	for {
		sched.Sleep(b.Runtime, min(summaryGatherDelay+b.GetCongestion(), maxGatherDelay))
		if b.removeEmptyQueue(member) {
			return
		}
		var queries []pendingQuery
		release := b.AdmitRequest(member, func() int { return b.countQueries(member) }, func() bool { return len(queries) == 0 })
		if queries = b.takeQueries(member); len(queries) == 0 {
			release()
			continue
		}
		replied := b.Runtime.NewSignal()
		for batch := range slices.Chunk(queries, wire.MaxQueryCount) {
			b.Runtime.Go(func() {
				b.sendBatch(member, batch)
				release()
				replied.Notify()
			})
		}
		replied.Wait(maxGatherDelay)
	}
}

// removeEmptyQueue removes the queue of member if it is empty, and reports whether it was.
func (b *Batcher) removeEmptyQueue(member *identity.Member) (isEmpty bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isEmpty = len(b.pending[member]) == 0; isEmpty {
		delete(b.pending, member)
	}
	return isEmpty
}

func (b *Batcher) countQueries(member *identity.Member) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.pending[member])
}

// takeQueries empties the queue of member, and returns its queries that are not canceled.
func (b *Batcher) takeQueries(member *identity.Member) []pendingQuery {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queries := b.pending[member]
	b.pending[member] = nil
	return slices.DeleteFunc(queries, func(pending pendingQuery) bool { return pending.isCanceled != nil && pending.isCanceled.Load() })
}

func (b *Batcher) sendBatch(member *identity.Member, batch []pendingQuery) {
	request := wire.Summarize{Queries: make([]wire.SummaryQuery, 0, len(batch))}
	for _, pending := range batch {
		request.Queries = append(request.Queries, pending.query)
	}
	reply, hasDisagreed := b.Call(member, wire.Encode(wire.MethodSummarize, &request)), false
	decoded, _ := rpc.Decode[wire.SummarizeReply](reply)
	for index, pending := range batch {
		result := Result{Keys: pending.query.Range, Reply: reply}
		if decoded != nil && len(decoded.Answers) == len(batch) {
			if answer := &decoded.Answers[index]; len(answer.Parts) > 0 && len(answer.Parts) <= max(pending.query.PartCount, 1) && answer.HasValidReport(&pending.query) {
				result.Answer, hasDisagreed = answer, hasDisagreed || pending.query.IsReportRequested() && !answer.Agrees
			}
		}
		pending.deliver(result)
	}
	if hasDisagreed {
		b.syncTable(member)
	}
}
