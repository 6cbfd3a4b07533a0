package comparison

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/bulk"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// A cell runs concurrentJobCount jobs, so that the end of one overlaps the next. Each reserves up to maxJobBytes of the quota.
	concurrentJobCount = 2
	maxJobBytes        = 1 << 30
	// maxUnfetchedCount bounds the keys that one member can make unfetchable in one comparison.
	maxUnfetchedCount = 1024
)

// fetcher passes the records that one cell lacks to the node's downloader. One task calls add and finishMember.
type fetcher struct {
	service *Service
	class   transport.Class
	keys    record.Range
	// isAbandoned is set once the node has been found not to retain all of keys. It would prune what it fetches.
	isAbandoned atomic.Bool
	sources     []*identity.Member
	// preferred, if not nil, is asked before the lister.
	preferred *identity.Member
	// rank is that of the next jobs.
	rank int
	// isSampling makes the next jobs fail for a sole source.
	isSampling bool
	tasks      *sched.TaskGroup

	queued      []record.Entry
	queuedBytes int

	mutex sync.Mutex // protects the fields below while tasks run
	// responders has the sources that have answered a request of this comparison.
	responders []*identity.Member
	// unfetched has the keys that a member listed, and that neither it nor any source returned.
	unfetched []record.Key
	// listerUnfetchedCount and isListerFailed describe the member whose keys are being fetched.
	listerUnfetchedCount int
	isListerFailed       bool
	isFull, isDiskFailed bool
	// missingSize, with isFull, is the size of the smallest missing record, or 1 if a key list has ended early.
	missingSize uint32
}

func (s *Service) newFetcher(class transport.Class, keys record.Range, sources []*identity.Member) *fetcher {
	return &fetcher{service: s, class: class, keys: keys, sources: sources, tasks: sched.NewTaskGroup(s.Runtime, concurrentJobCount)}
}

// observeReply makes the sender of a successful reply a responder. A fetch from any other member could wait until that has stalled.
func (f *fetcher) observeReply(reply rpc.Reply) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if reply.GetStatus() == wire.StatusOK && slices.Contains(f.sources, reply.Peer) {
		f.responders = append(f.responders, reply.Peer)
	}
}

// isRetained reports whether the node has retained the whole cell at this and every earlier call. It never blocks.
func (f *fetcher) isRetained() bool {
	if !f.service.Membership.GetLocalState().Retained.Covers(f.keys) {
		f.isAbandoned.Store(true)
	}
	return !f.isAbandoned.Load()
}

// hasEveryRecord reports whether the fetcher has stored all that it was given, once it is idle.
func (f *fetcher) hasEveryRecord() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return !f.isFull && !f.isDiskFailed && !f.isAbandoned.Load() && len(f.unfetched) == 0
}

// isStopped reports that the local store cannot take every record of the cell, so that no further member needs listing.
func (f *fetcher) isStopped() bool {
	if !f.isRetained() {
		return true
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isFull || f.isDiskFailed
}

// acceptsEntries reports whether the rest of a key list may have a record that the store takes. Unlike isStopped, it allows for one that is
// smaller than those that did not fit. If it ends a list for lack of space, the missing records may have any size.
func (f *fetcher) acceptsEntries() bool {
	if !f.isRetained() {
		return false
	}
	f.mutex.Lock()
	isFull, isDiskFailed := f.isFull, f.isDiskFailed
	f.mutex.Unlock()
	if isFull && !isDiskFailed && !f.service.Intake.HasSpaceFor(1) {
		f.markFull(1)
		return false
	}
	return !isDiskFailed
}

func (f *fetcher) hasFailed() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isListerFailed
}

// add queues an entry that lister has.
func (f *fetcher) add(lister *identity.Member, entry record.Entry) {
	if f.queued, f.queuedBytes = append(f.queued, entry), f.queuedBytes+int(entry.Size); len(f.queued) == wire.MaxListCount || f.queuedBytes >= maxJobBytes {
		f.flush(lister)
	}
}

func (f *fetcher) flush(lister *identity.Member) {
	s, entries, isBulk := f.service, f.queued, f.rank != rankSmall
	if f.queued, f.queuedBytes = nil, 0; len(entries) == 0 || !f.acceptsEntries() || f.hasFailed() {
		return
	}
	slices.SortFunc(entries, func(a, b record.Entry) int { return a.Key.Compare(b.Key) })
	job := bulk.Job{
		Class: f.class, Rank: f.rank, Entries: entries, Lister: lister,
		ListSources: func() (responders, fallbacks []*identity.Member) { return f.listSources(lister) },
		IsNeeded:    func(key record.Key) bool { return !s.Store.Has(key) && f.isRetained() },
		CountBytes: func(byteCount int) {
			if s.fetchedBytes.Add(int64(byteCount)); isBulk {
				s.bulkFetchedBytes.Add(int64(byteCount))
			}
		},
	}
	isSampling := f.isSampling
	f.tasks.Go(func() {
		if isSampling && !f.admitEntries(lister, entries) {
			f.applyResult(bulk.Result{IsFailed: true}, wire.StatusOK)
			return
		}
		result, status := s.Intake.DownloadEntries(job, f.isRetained)
		if f.applyResult(result, status); status != wire.StatusFull {
			return
		}
		for _, entry := range entries {
			if !s.Store.Has(entry.Key) {
				f.markFull(entry.Size)
			}
		}
	})
}

// markFull stops the fetcher, because a record of size bytes does not fit.
func (f *fetcher) markFull(size uint32) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isFull, f.missingSize = true, min(cmp.Or(f.missingSize, size), size)
}

// listSources implements bulk.Job.ListSources. A small difference is most likely on the lister alone.
func (f *fetcher) listSources(lister *identity.Member) (responders, fallbacks []*identity.Member) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if slices.Contains(f.responders, f.preferred) {
		responders = append(responders, f.preferred)
	}
	for _, member := range append([]*identity.Member{lister}, f.responders...) {
		if !slices.Contains(responders, member) {
			responders = append(responders, member)
		}
	}
	return responders, slices.DeleteFunc(slices.Clone(f.sources), func(member *identity.Member) bool { return slices.Contains(responders, member) })
}

func (f *fetcher) applyResult(result bulk.Result, status wire.Status) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isFull, f.isDiskFailed = f.isFull || status == wire.StatusFull, f.isDiskFailed || status == wire.StatusDiskFailed
	if f.listerUnfetchedCount += len(result.Denied); f.listerUnfetchedCount <= maxUnfetchedCount {
		f.unfetched = append(f.unfetched, result.Denied...)
	}
	f.isListerFailed = f.isListerFailed || result.IsFailed || f.listerUnfetchedCount > maxUnfetchedCount
}

// finishMember waits for the queued entries, and returns false if any is missing because lister failed.
func (f *fetcher) finishMember(lister *identity.Member) bool {
	f.flush(lister)
	f.tasks.Wait()
	isFetched := !f.isListerFailed
	f.isListerFailed, f.listerUnfetchedCount = false, 0
	return isFetched
}
