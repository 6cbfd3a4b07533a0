package replication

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
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// summaryGatherDelay is how long a query waits for those of the other cells that start at the same time. A congestion adds to it.
	summaryGatherDelay = time.Millisecond
	// maxGatherDelay bounds the wait for the reply to the previous request. The slower a member answers, the fewer and larger are its requests.
	maxGatherDelay = 500 * time.Millisecond
	// syncSpacingFactor times the congestion is the least time between two exchanges of tables.
	syncSpacingFactor = 4
)

// summaryResult is the outcome of one query.
type summaryResult struct {
	keys record.Range
	// reply is that of the whole request.
	reply rpc.Reply
	// answer is nil after a failure. Otherwise it has at least one part, and no more than the query asked for.
	answer *wire.SummaryAnswer
}

type pendingQuery struct {
	query   wire.SummaryQuery
	deliver func(summaryResult)
}

// summaryBatcher sends the concurrent queries for one member in one request.
type summaryBatcher struct {
	runtime sched.Runtime
	call    func(*identity.Member, transport.Message) rpc.Reply
	// getCongestion is rpc.Client.GetCongestion.
	getCongestion func() time.Duration
	// admitRequest blocks until the member may be sent a request. See requestWindow.
	admitRequest func(member *identity.Member, countQueries func() int) (release func())
	// syncTable starts a comparison of the member tables.
	syncTable  func(*identity.Member)
	nextSyncAt atomic.Int64 // a sched.Instant

	mutex sync.Mutex // protects pending
	// pending has an entry, which may be empty, for each running call of sendQueries.
	pending map[*identity.Member][]pendingQuery
}

// request queues query, and calls deliver exactly once, in another task. Neither may block.
func (b *summaryBatcher) request(member *identity.Member, query wire.SummaryQuery, deliver func(summaryResult)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queries, isSending := b.pending[member]
	if b.pending[member] = append(queries, pendingQuery{query, deliver}); !isSending {
		b.runtime.Go(func() { b.sendQueries(member) })
	}
}

// requestImmediately is request without a shared message. A client's read must not wait behind comparisons.
func (b *summaryBatcher) requestImmediately(member *identity.Member, query wire.SummaryQuery, deliver func(summaryResult)) {
	b.runtime.Go(func() { b.sendBatch(member, []pendingQuery{{query, deliver}}) })
}

// sendQueries runs for as long as pending has member.
func (b *summaryBatcher) sendQueries(member *identity.Member) {
	for {
		sched.Sleep(b.runtime, min(summaryGatherDelay+b.getCongestion(), maxGatherDelay))
		if b.removeEmptyQueue(member) {
			return
		}
		release, replied := b.admitRequest(member, func() int { return b.countQueries(member) }), b.runtime.NewSignal()
		for batch := range slices.Chunk(b.takeQueries(member), wire.MaxQueryCount) {
			b.runtime.Go(func() {
				b.sendBatch(member, batch)
				release()
				replied.Notify()
			})
		}
		replied.Wait(maxGatherDelay)
	}
}

// removeEmptyQueue removes the queue of member if it is empty, and reports whether it was.
func (b *summaryBatcher) removeEmptyQueue(member *identity.Member) (isEmpty bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isEmpty = len(b.pending[member]) == 0; isEmpty {
		delete(b.pending, member)
	}
	return isEmpty
}

func (b *summaryBatcher) countQueries(member *identity.Member) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.pending[member])
}

// takeQueries empties the queue of member.
func (b *summaryBatcher) takeQueries(member *identity.Member) []pendingQuery {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queries := b.pending[member]
	b.pending[member] = nil
	return queries
}

func (b *summaryBatcher) sendBatch(member *identity.Member, batch []pendingQuery) {
	request := wire.Summarize{Queries: make([]wire.SummaryQuery, 0, len(batch))}
	for _, pending := range batch {
		request.Queries = append(request.Queries, pending.query)
	}
	reply, hasDisagreed := b.call(member, wire.Encode(wire.MethodSummarize, &request)), false
	decoded, _ := rpc.Decode[wire.SummarizeReply](reply)
	for index, pending := range batch {
		result := summaryResult{keys: pending.query.Range, reply: reply}
		if decoded != nil && len(decoded.Answers) == len(batch) {
			if answer := &decoded.Answers[index]; len(answer.Parts) > 0 && len(answer.Parts) <= max(pending.query.PartCount, 1) && answer.HasValidReport(&pending.query) {
				result.answer, hasDisagreed = answer, hasDisagreed || pending.query.IsReportRequested() && !answer.Agrees
			}
		}
		pending.deliver(result)
	}
	// During a congestion most members disagree for a while, and one exchange brings the same records as all.
	if now := b.runtime.Now(); hasDisagreed && now >= sched.Instant(b.nextSyncAt.Load()) {
		b.nextSyncAt.Store(int64(now.Add(syncSpacingFactor * b.getCongestion())))
		b.syncTable(member)
	}
}
