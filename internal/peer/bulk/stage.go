package bulk

import (
	"math"
	"slices"
	"sync"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	maxStagedBytes = 256 << 20
	// maxPeerStagedBytes leaves room for batches whose release is still on its way.
	maxPeerStagedBytes = maxSourceBytes + 3*MaxBatchBytes
	// minChargedBytes bounds the number of staged batches.
	minChargedBytes = 64 << 10
	// A staged batch is dropped after one to two stageTimeouts without a request.
	stageTimeout = 20 * time.Second
)

// BatchReader is the part of a store that a Stage calls.
type BatchReader interface {
	// SelectAdjacent returns, in key order, the stored ones of keys that come first in disk order, up to maxBytes.
	SelectAdjacent(keys []record.Key, maxBytes int) (entries []record.Entry, hasMore bool)
	// ReadBatch calls visit for each intact record, with its index in keys.
	ReadBatch(keys []record.Key, visit func(index int, data []byte))
}

// Stage is a source's side of a transfer: it reads batches, and keeps them in memory while their parts are requested.
type Stage struct {
	// ObserveRead, if set before the first request, gets the ascending entries of each intact batch and their concatenated bytes, which it must not keep.
	ObserveRead func(entries []record.Entry, data []byte)

	runtime sched.Runtime
	reader  BatchReader
	pacer   linkPacer

	mutex      sync.Mutex // protects the fields below and those of each batch
	batches    []*stagedBatch
	isExpiring bool
}

type stagedBatch struct {
	peer         placement.Position
	id           wire.BatchID
	chargedBytes int
	// data is nil until the batch has been read. referenceCount counts the table and the replies that have yet to be sent.
	data           []byte
	referenceCount int
	usedAt         sched.Instant
}

// NewStage returns a stage without batches.
func NewStage(runtime sched.Runtime, reader BatchReader) *Stage {
	return &Stage{runtime: runtime, reader: reader}
}

// HandleFetch answers wire.MethodFetch. It waits only for the disk.
func (s *Stage) HandleFetch(peer placement.Position, request *wire.Fetch) transport.Message {
	if request.MaxBytes > MaxBatchBytes || request.MaxInlineBytes > transport.MaxBodySize {
		return wire.StatusMalformed.NewReply()
	}
	for keys := request.Keys; ; {
		selected, hasMore := s.reader.SelectAdjacent(keys, int(request.MaxBytes))
		if !hasMore && record.SumSizes(selected) <= int(request.MaxInlineBytes) {
			return s.readInline(selected)
		}
		staged := s.addBatch(peer, record.SumSizes(selected))
		if staged == nil {
			return wire.StatusBusy.NewReply()
		}
		intact, data := s.readEntries(selected)
		if s.fillBatch(staged, data); len(data) > 0 {
			return wire.Encode(wire.StatusTooLarge, &wire.StagedBatch{ID: staged.id, Entries: intact})
		}
		if s.HandleRelease(peer, staged.id); !hasMore {
			return s.readInline(intact)
		}
		// An empty reply would deny the records behind these damaged ones too.
		keys = slices.DeleteFunc(keys, func(key record.Key) bool {
			index, isSelected := record.SearchEntries(selected, key)
			return isSelected && selected[index].Size > 0
		})
	}
}

func (s *Stage) readInline(entries []record.Entry) transport.Message {
	intact, data := s.readEntries(entries)
	return transport.Message{Kind: uint8(wire.StatusOK), Header: wire.EncodeSizes(intact), Body: data, Release: func() { pool.Put(data) }}
}

// readEntries returns the intact ones of entries, and their concatenation in a pooled buffer.
func (s *Stage) readEntries(entries []record.Entry) (intact []record.Entry, data []byte) {
	keys, byteCount := record.TakeBatch(entries, MaxBatchBytes)
	offsets, isRead := make([]int, len(entries)+1), make([]bool, len(entries))
	for index, entry := range entries {
		offsets[index+1] = offsets[index] + int(entry.Size)
	}
	data = pool.Get(byteCount)
	s.reader.ReadBatch(keys, func(index int, content []byte) {
		copy(data[offsets[index]:offsets[index+1]], content)
		isRead[index] = true
	})
	if !slices.Contains(isRead, false) {
		if s.ObserveRead != nil {
			s.ObserveRead(entries, data)
		}
		return entries, data
	}
	compacted := data[:0]
	for index, entry := range entries {
		if isRead[index] {
			intact, compacted = append(intact, entry), append(compacted, data[offsets[index]:offsets[index+1]]...)
		}
	}
	return intact, compacted
}

// addBatch returns nil if byteCount more bytes would exceed a limit.
func (s *Stage) addBatch(peer placement.Position, byteCount int) *stagedBatch {
	added := &stagedBatch{peer: peer, id: wire.BatchID(sched.DrawInt(s.runtime, math.MaxInt)), chargedBytes: max(byteCount, minChargedBytes), referenceCount: 1}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	totalBytes, peerBytes := added.chargedBytes, added.chargedBytes
	for _, other := range s.batches {
		if totalBytes += other.chargedBytes; other.peer == peer {
			peerBytes += other.chargedBytes
		}
	}
	if totalBytes > maxStagedBytes || peerBytes > maxPeerStagedBytes {
		return nil
	}
	if s.batches = append(s.batches, added); !s.isExpiring {
		s.isExpiring = true
		s.runtime.Go(s.expireBatches)
	}
	return added
}

func (s *Stage) fillBatch(staged *stagedBatch, data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	staged.data, staged.usedAt = data, s.runtime.Now()
}

// expireBatches runs while there is a batch.
func (s *Stage) expireBatches() {
	for isExpiring := true; isExpiring; {
		sleptAt := s.runtime.Now()
		sched.Sleep(s.runtime, stageTimeout)
		s.mutex.Lock()
		s.removeBatchesLocked(func(staged *stagedBatch) bool { return staged.usedAt < sleptAt })
		isExpiring = len(s.batches) > 0
		s.isExpiring = isExpiring
		s.mutex.Unlock()
	}
}

func (s *Stage) removeBatchesLocked(isSelected func(*stagedBatch) bool) {
	s.batches = slices.DeleteFunc(s.batches, func(staged *stagedBatch) bool {
		isRemoved := staged.data != nil && isSelected(staged)
		if isRemoved {
			staged.dropReferenceLocked()
		}
		return isRemoved
	})
}

func (b *stagedBatch) dropReferenceLocked() {
	if b.referenceCount--; b.referenceCount == 0 {
		pool.Put(b.data)
	}
}

// HandlePart answers wire.MethodFetchPart. It waits for no disk, so its latency is that of the network.
func (s *Stage) HandlePart(peer placement.Position, request *wire.FetchPart) transport.Message {
	reply := s.findPart(peer, request)
	if request.IsDistant {
		s.waitForUplink(len(reply.Body))
	}
	return reply
}

func (s *Stage) findPart(peer placement.Position, request *wire.FetchPart) transport.Message {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.batches, func(staged *stagedBatch) bool { return staged.id == request.ID && staged.peer == peer })
	if index < 0 {
		return wire.StatusNotHeld.NewReply()
	}
	staged, end := s.batches[index], uint64(request.Offset)+uint64(request.Length)
	if end > uint64(len(staged.data)) || request.Length > transport.MaxBodySize {
		return wire.StatusMalformed.NewReply()
	}
	staged.referenceCount, staged.usedAt = staged.referenceCount+1, s.runtime.Now()
	return transport.Message{Kind: uint8(wire.StatusOK), Body: staged.data[request.Offset:end], Release: func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		staged.dropReferenceLocked()
	}}
}

// HandleRelease answers wire.MethodReleaseBatch.
func (s *Stage) HandleRelease(peer placement.Position, id wire.BatchID) transport.Message {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeBatchesLocked(func(staged *stagedBatch) bool { return staged.id == id && staged.peer == peer })
	return wire.StatusOK.NewReply()
}

// HandleReadClock answers wire.MethodReadClock. It never blocks.
func (s *Stage) HandleReadClock() transport.Message {
	return wire.Encode(wire.StatusOK, new(s.runtime.Now()))
}
