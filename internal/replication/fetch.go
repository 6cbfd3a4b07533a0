package replication

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/qos"
	"github.com/fenwick-commons/fenwick/internal/quota"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	// fetchBatchBytes leaves room for the header in a pooled buffer of 1 MiB.
	fetchBatchBytes = 1<<20 - 4*wire.MaxListCount
	// fetchWindow batches are in transfer or in a disk write at a time.
	fetchWindow     = 6
	transferTimeout = 30 * time.Second
	// maxUnfetchedCount bounds the keys that one member can make wanted in one reconciliation.
	maxUnfetchedCount = 1024
)

// fetcher copies records in batches from several members at once. One task calls add and finishMember.
type fetcher struct {
	service *Service
	class   transport.Class
	sources []*identity.Member
	tasks   *sched.TaskGroup

	batch      []record.Entry
	batchBytes int

	mutex       sync.Mutex // protects the fields below while tasks run
	sourceIndex int
	// responders has the sources that have answered a request of this reconciliation.
	responders []*identity.Member
	// pendingSources has the first source of each batch in progress.
	pendingSources []*identity.Member
	// unfetched has the keys that a member listed, and that neither it nor any source returned.
	unfetched []record.Key
	// listerUnfetchedCount and isListerFailed describe the member whose keys are being fetched.
	listerUnfetchedCount int
	isListerFailed       bool
	isFull, isDiskFailed bool
}

func (s *Service) newFetcher(class transport.Class, sources []*identity.Member) *fetcher {
	return &fetcher{
		service: s, class: class, sources: sources, tasks: sched.NewTaskGroup(s.Runtime, fetchWindow),
		sourceIndex: sched.DrawInt(s.Runtime, len(sources)+1),
	}
}

// observeReply makes the sender of a successful reply a responder. A batch sent to any other member could wait until that has stalled.
func (f *fetcher) observeReply(reply rpc.Reply) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if reply.GetStatus() == wire.StatusOK && slices.Contains(f.sources, reply.Peer) {
		f.responders = append(f.responders, reply.Peer)
	}
}

// isStopped reports that the local store takes no more records.
func (f *fetcher) isStopped() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isFull || f.isDiskFailed
}

func (f *fetcher) hasFailed() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isListerFailed
}

// add queues an entry that lister has. Entries of one batch must ascend.
func (f *fetcher) add(lister *identity.Member, entry record.Entry) {
	if len(f.batch) > 0 && (f.batchBytes+int(entry.Size) > fetchBatchBytes || len(f.batch) == wire.MaxListCount || entry.Key.Compare(f.batch[len(f.batch)-1].Key) <= 0) {
		f.flush(lister)
	}
	f.batch, f.batchBytes = append(f.batch, entry), f.batchBytes+int(entry.Size)
}

func (f *fetcher) flush(lister *identity.Member) {
	batch, batchBytes := f.batch, f.batchBytes
	if f.batch, f.batchBytes = nil, 0; len(batch) == 0 || f.isStopped() || f.hasFailed() {
		return
	}
	f.tasks.Go(func() {
		// A small difference is most likely on the lister alone.
		first := f.acquireSource(lister, batchBytes > fetchBatchBytes/4)
		defer f.releaseSource(first)
		f.fetchBatch(lister, f.orderSources(first, lister), batch)
	})
}

// orderSources returns first, lister, the sources that are responders, and then the others.
func (f *fetcher) orderSources(first, lister *identity.Member) (order []*identity.Member) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, source := range slices.Concat([]*identity.Member{first, lister}, f.responders, f.sources) {
		if !slices.Contains(order, source) {
			order = append(order, source)
		}
	}
	return order
}

// acquireSource returns the source to ask first for a batch. If isSpread, that is the next responder in rotation that has no batch
// in progress, so that a slow source occupies one slot of the window and not all of them.
func (f *fetcher) acquireSource(lister *identity.Member, isSpread bool) *identity.Member {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	chosen := lister
	for remainingCount := len(f.sources); isSpread && remainingCount > 0; remainingCount-- {
		f.sourceIndex = (f.sourceIndex + 1) % len(f.sources)
		source := f.sources[f.sourceIndex]
		if slices.Contains(f.responders, source) && !slices.Contains(f.pendingSources, source) && !f.service.Client.GetHealth(source).IsStalled {
			chosen = source
			break
		}
	}
	f.pendingSources = append(f.pendingSources, chosen)
	return chosen
}

func (f *fetcher) releaseSource(source *identity.Member) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index := slices.Index(f.pendingSources, source)
	f.pendingSources = slices.Delete(f.pendingSources, index, index+1)
}

// finishMember waits for the queued entries, and returns false if any is missing because lister failed.
func (f *fetcher) finishMember(lister *identity.Member) bool {
	f.flush(lister)
	f.tasks.Wait()
	isFetched := !f.isListerFailed
	f.isListerFailed, f.listerUnfetchedCount = false, 0
	return isFetched
}

// fetchBatch asks each source in order for what the earlier ones did not return.
func (f *fetcher) fetchBatch(lister *identity.Member, order []*identity.Member, missing []record.Entry) {
	s, hasListerReplied := f.service, false
	for _, source := range order {
		if missing = slices.DeleteFunc(missing, func(entry record.Entry) bool { return s.Store.Has(entry.Key) }); len(missing) == 0 {
			return
		}
		keys, byteCount := record.TakeBatch(missing, transport.MaxBodySize)
		reply := s.Client.Call(source, f.class, wire.Encode(wire.MethodFetch, &wire.Fetch{Keys: keys, Bytes: uint32(byteCount)}), transferTimeout)
		if reply.GetStatus() != wire.StatusOK {
			continue
		}
		var records []record.Record
		var err error
		s.Governor.Run(qos.Flow{Class: toJobClass(f.class)}, qos.ReceiveCost*len(reply.Body), sched.Forever, func() {
			records, err = wire.DecodeRecords(reply.Message)
		})
		hasListerReplied = hasListerReplied || source == lister && err == nil
		s.fetchedBytes.Add(int64(len(reply.Body)))
		records = slices.DeleteFunc(records, func(item record.Record) bool {
			_, isRequested := slices.BinarySearchFunc(keys, item.Key, record.Key.Compare)
			return !isRequested
		})
		status := s.storeRecords(quota.PriorityRepair, records)
		if reply.Release != nil {
			reply.Release()
		}
		if status != wire.StatusOK {
			f.mutex.Lock()
			f.isFull, f.isDiskFailed = f.isFull || status == wire.StatusFull, f.isDiskFailed || status != wire.StatusFull
			f.mutex.Unlock()
			return
		}
	}
	missing = slices.DeleteFunc(missing, func(entry record.Entry) bool { return s.Store.Has(entry.Key) })
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.listerUnfetchedCount += len(missing); len(missing) > 0 && (!hasListerReplied || f.listerUnfetchedCount > maxUnfetchedCount) {
		f.isListerFailed = true
		return
	}
	for _, entry := range missing {
		f.unfetched = append(f.unfetched, entry.Key)
	}
}
