// Package bulk moves many records from several members to one, for hand-off, repair and catch-up.
//
// A source reads a batch in its disk order and stages it in memory. The receiver pulls it in parts, under one window for the node
// and one for each source, which both follow the queueing delay. journal/decisions/bulk-transfer.md has the thresholds and the measurements.
//
// The package verifies nothing: a record counts as fetched only once the job no longer needs its key.
package bulk

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// pollInterval is the time between two checks for overdue requests.
	pollInterval = 50 * time.Millisecond
	// requestTimeout is that of each call. A request that is overdue long before is repeated.
	requestTimeout = 30 * time.Second
	// After estimateLifetime without a job, the windows and round trips are forgotten.
	estimateLifetime = 10 * time.Second
)

// Outcome is the result of Job.StoreBatch.
type Outcome int

// The outcomes.
const (
	BatchStored Outcome = iota
	BatchMalformed
	// StoreFailed ends the job.
	StoreFailed
)

// Job is a set of records that one member has listed. Only StoreBatch may block.
type Job struct {
	Class transport.Class
	// Rank orders the jobs, lowest first. Equal ranks are served in order of arrival.
	Rank int
	// Entries ascend, and are at most wire.MaxListCount.
	Entries []record.Entry
	Lister  *identity.Member
	// ListSources returns the members that are known to respond, the preferred one first, and those to ask if all of them fail. Lister is among them.
	ListSources func() (responders, fallbacks []*identity.Member)
	IsNeeded    func(record.Key) bool
	// CountBytes is called with the size of each body that arrives.
	CountBytes func(byteCount int)
	// StoreBatch stores those records of a record batch that are among entries. It must not retain the batch.
	StoreBatch func(batch transport.Message, entries []record.Entry) Outcome
}

// Result describes the records that no source has returned. It is incomplete after StoreFailed.
type Result struct {
	// Denied has the keys for which the lister has answered without the record.
	Denied []record.Key
	// IsFailed reports missing records for which the lister has not answered.
	IsFailed bool
}

// Config holds a Downloader's dependencies. Its functions must not block.
type Config struct {
	Runtime     sched.Runtime
	Client      *rpc.Client
	GetPartSize func() int
	// GetForegroundBytes returns the bytes that client reads are about to receive.
	GetForegroundBytes func() int
}

// Downloader runs all jobs of a node, so that they share one view of its link and of each source.
type Downloader struct {
	Config
	events *sched.Queue[func()]
	pacer  linkPacer

	// The task that applies the events owns the fields below, and everything that they refer to.
	jobs    []*job // ascending by rank
	fetches []*fetch
	batches []*batch // ascending by rank, then by age
	parts   []*partRequest

	sources            []*source
	sourcesByKey       map[identity.PublicKey]*source
	window             window
	deliveries         deliveries
	sizer              partSizer
	partSize           int
	isLinkFast         bool
	adjustmentCount    int
	polledAt, adjustAt sched.Instant
}

// NewDownloader returns a downloader whose task runs.
func NewDownloader(config Config) *Downloader {
	d := &Downloader{Config: config, events: sched.NewQueue[func()](config.Runtime)}
	d.Runtime.Go(d.run)
	return d
}

// RunJob returns once each record of added is stored, or every source has been asked for it.
func (d *Downloader) RunJob(added Job) Result {
	running := &job{Job: added, done: d.Runtime.NewSignal()}
	running.shares = splitIntoShares(running)
	d.events.Push(func() {
		d.jobs = append(d.jobs, running)
		slices.SortStableFunc(d.jobs, func(a, b *job) int { return a.Rank - b.Rank })
	})
	running.done.Wait(sched.Forever)
	return running.result
}

func (d *Downloader) run() {
	for {
		d.sources, d.sourcesByKey, d.window, d.adjustmentCount = nil, map[identity.PublicKey]*source{}, newNodeWindow(), 0
		for timeout := sched.Forever; d.applyEvents(timeout) || !d.isIdle(); {
			if d.advance(d.Runtime.Now()); d.isIdle() {
				timeout = estimateLifetime
			} else {
				timeout = pollInterval
			}
		}
	}
}

func (d *Downloader) isIdle() bool { return len(d.jobs)+len(d.fetches)+len(d.parts) == 0 }

// applyEvents returns false if no event has arrived within timeout.
func (d *Downloader) applyEvents(timeout time.Duration) (hasApplied bool) {
	for apply, ok := d.events.Pop(timeout); ok; apply, ok = d.events.Pop(0) {
		apply()
		hasApplied = true
	}
	return hasApplied
}

func (d *Downloader) advance(now sched.Instant) {
	if d.partSize = d.sizer.limitPartSize(d.GetPartSize()); now.Sub(d.polledAt) >= pollInterval {
		d.polledAt = now
		d.expireFetches(now)
		d.expireParts(now)
	}
	if now >= d.adjustAt {
		d.adjustWindows(now)
	}
	d.startFetches(now)
	d.requestParts(now)
	d.jobs = slices.DeleteFunc(d.jobs, func(current *job) bool {
		isDone := len(current.shares)+current.activeCount == 0
		if isDone {
			current.done.Notify()
		}
		return isDone
	})
}

// send calls handle in the downloader's task.
func (d *Downloader) send(target *source, class transport.Class, request transport.Message, handle func(rpc.Reply)) {
	d.Client.Send(target.member, class, request, requestTimeout, func(reply rpc.Reply) {
		d.events.Push(func() {
			if len(reply.Body) >= d.partSize {
				d.isLinkFast = reply.Elapsed < maxFastReplyTime
			}
			if now := d.Runtime.Now(); len(reply.Body) > 0 {
				d.sizer.observeReply(len(reply.Body), reply.Elapsed)
				d.deliveries.observe(now, reply.Elapsed)
				target.deliveries.observe(now, reply.Elapsed)
			}
			handle(reply)
		})
	})
}

func releaseMessage(message transport.Message) {
	if message.Release != nil {
		message.Release()
	}
}

func removeItem[Item comparable](items []Item, removed Item) []Item {
	return slices.DeleteFunc(items, func(item Item) bool { return item == removed })
}
