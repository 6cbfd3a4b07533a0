package store

import (
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

type laneID int

// Each lane has its own file and fsync, so that no class of writes waits for another.
const (
	laneClientSmall laneID = iota
	laneClientLarge        // client batches with a large record
	laneRepair             // repair batches that are small or scattered among stored keys
	laneBulk               // dense batches
	// Ranges that the node has gained have their own arrival segments, which then die together.
	laneGainedSmall
	laneGainedLarge
	laneCount
)

// A group commit takes no further request at these sizes. An upload's fsync waits in the disk's queue for a whole bulk group.
const (
	maxArrivalGroupBytes = 16 << 20
	maxBulkGroupBytes    = 3 << 20
)

// laneRequest appends records or, if there are none, seals the open segment.
type laneRequest struct {
	records     []record.Record
	storedBytes int64 // reserved by the caller, and then charged to the segment or released
	// isBackground reports that no client waits for the request.
	isBackground bool

	signal sched.Signal
	isDone bool
	err    error
}

// lane appends to one segment at a time by group commit: the request at the head of the queue writes for those behind it.
type lane struct {
	store *Store
	id    laneID
	kind  segment.Kind
	// prefillBytes is that of the lane's writers.
	prefillBytes int64
	// writer appends to target, and is nil without an open segment. Both belong to the request at the head of the queue.
	writer *segment.Writer
	target *catalog.Segment

	mutex sync.Mutex // protects queue
	queue []*laneRequest
}

func (l *lane) seal() { _ = l.submit(&laneRequest{}) } // A segment without a footer is scanned at the next Open.

func (l *lane) submit(request *laneRequest) error {
	if l.id == laneClientSmall || l.id == laneGainedSmall {
		l.store.smallUploads.addPending(1)
		defer l.store.smallUploads.addPending(-1)
	}
	l.mutex.Lock()
	if l.queue = append(l.queue, request); len(l.queue) > 1 {
		request.signal = l.store.runtime.NewSignal()
		l.mutex.Unlock()
		if request.signal.Wait(sched.Forever); request.isDone {
			return request.err
		}
		l.mutex.Lock()
	}
	count, maxGroupBytes := 0, int64(maxArrivalGroupBytes)
	if l.kind == segment.KindBulk {
		maxGroupBytes = maxBulkGroupBytes
	}
	for bytes := int64(0); count < len(l.queue) && bytes < maxGroupBytes; count++ {
		bytes += l.queue[count].storedBytes
	}
	group := slices.Clone(l.queue[:count])
	l.mutex.Unlock()

	startedAt := l.store.runtime.Now()
	err := l.commitGroup(group)
	hasUpload := slices.ContainsFunc(group, func(member *laneRequest) bool { return len(member.records) > 0 && !member.isBackground })
	if l.kind == segment.KindBulk && !slices.ContainsFunc(group, func(member *laneRequest) bool { return !member.isBackground }) {
		l.store.yieldToUploads(startedAt)
	}

	l.mutex.Lock()
	if l.queue = slices.Delete(l.queue, 0, count); len(l.queue) > 0 {
		l.queue[0].signal.Notify()
	}
	l.mutex.Unlock()
	if err != nil {
		for _, member := range group {
			l.store.account.Release(member.storedBytes)
		}
	} else if hasUpload {
		err = l.store.catalog.SyncEnds() // It overlaps the commit of the next group.
	}
	for _, follower := range group[1:] {
		follower.isDone, follower.err = true, err
		follower.signal.Notify()
	}
	return err
}

func (l *lane) commitGroup(group []*laneRequest) (err error) {
	var records []record.Record
	var storedBytes int64
	shouldSeal := false
	for _, request := range group {
		records, storedBytes = append(records, request.records...), storedBytes+request.storedBytes
		shouldSeal = shouldSeal || len(request.records) == 0
	}
	if len(records) > 0 {
		var isFull bool
		isFull, err = l.appendRecords(records, storedBytes)
		shouldSeal = shouldSeal || isFull
	}
	if shouldSeal && l.writer != nil {
		l.sealSegment()
	}
	return err
}

func (l *lane) appendRecords(records []record.Record, storedBytes int64) (isFull bool, err error) {
	s := l.store
	if err = s.disk.CheckRunning(); err == nil && l.writer == nil {
		err = l.openSegment()
	}
	if err == nil {
		err = l.writer.WriteRecords(records)
	}
	if err != nil {
		return false, err
	}
	target, entries, now := l.target, l.writer.Entries[len(l.writer.Entries)-len(records):], s.runtime.Now()
	s.catalog.Mutex.Lock()
	followsPause := s.compactor.RecordAppend(target, now)
	target.Extend(l.writer.GetEnd(), storedBytes)
	s.catalog.Mutex.Unlock()
	s.catalog.RecordEnd(int(l.id), target.Salt, l.writer.GetEnd())
	s.catalog.IndexDurableCopies(entries)

	s.catalog.Mutex.Lock()
	defer s.catalog.Mutex.Unlock()
	s.compactor.RecordWrite(l.kind, storedBytes, now, followsPause)
	// Open scans the unsealed segments, so their size follows that of the store.
	unitBytes := s.options.SegmentBytes
	maxBytes := min(max(s.catalog.GetIndex().GetBytes()/256, unitBytes), 8*unitBytes)
	if l.kind == segment.KindBulk {
		return int64(target.GetDataEnd()) >= max(maxBytes, 4*unitBytes), nil
	}
	return target.GetSmallBytes() >= unitBytes || int64(target.GetDataEnd()) >= max(maxBytes, 8*storedBytes), nil
}

func (l *lane) openSegment() error {
	s := l.store
	created := s.catalog.DrawSegment(l.kind, segment.EdgeBytes+l.prefillBytes) // The data and the footer are each rounded up to a block.
	file, err := s.disk.Create(created.Name)
	if err != nil {
		return err
	}
	if err := s.disk.SyncDirectory(); err != nil {
		_ = file.Close() // The next Open removes the empty file.
		return err
	}
	s.catalog.AddOpenSegment(created, l.seal)
	l.target, l.writer = created, &segment.Writer{Disk: s.disk, File: file, Segment: &created.File, PrefillBytes: l.prefillBytes}
	if err := s.catalog.FlushCatalog(); err != nil {
		l.sealSegment()
		return err
	}
	return nil
}

func (l *lane) sealSegment() {
	s, sealed := l.store, l.target
	s.catalog.Mutex.RLock()
	dead := sealed.GetDead().Extents
	s.catalog.Mutex.RUnlock()
	spans, err := l.writer.WriteFooter(dead) // A failure other than a full disk is sticky, and the entries are durable anyway.
	info, _ := l.writer.File.Stat()          // A wrong stamp only costs a verification.
	_ = l.writer.File.Close()
	l.target, l.writer = nil, nil
	s.catalog.RecordSeal(sealed, spans, info.ComputeStamp(), err == nil)
}
