package replication

import (
	"crypto/sha256"
	"iter"
	"sync"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/qos"
	"github.com/fenwick-commons/fenwick/internal/quota"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	// splitCount is the number of parts into which a range that differs is divided.
	splitCount = 32
	// scanPageSize bounds how long a scan holds the index lock.
	scanPageSize = 512
)

var scanPagePool = sync.Pool{New: func() any { return new([scanPageSize]record.Entry) }}

// scanEntries yields the stored entries in keys.
func (s *Service) scanEntries(keys record.Range) iter.Seq[record.Entry] {
	return func(yield func(record.Entry) bool) {
		buffer := scanPagePool.Get().(*[scanPageSize]record.Entry)
		defer scanPagePool.Put(buffer)
		page := buffer[:0]
		for ok := true; ok; keys, ok = keys.After(page[len(page)-1].Key) {
			page = s.Store.AppendEntries(page[:0], keys, scanPageSize)
			for _, entry := range page {
				if !yield(entry) {
					return
				}
			}
			if len(page) < scanPageSize {
				return
			}
		}
	}
}

// summarize divides keys into at most partCount consecutive ranges with about equal numbers of stored records.
// A partCount of zero gives the totals alone, without a scan.
func (s *Service) summarize(keys record.Range, partCount int) (parts []wire.Summary) {
	totalCount, totalBytes := s.Store.CountRange(keys)
	if partCount == 0 {
		return []wire.Summary{{Last: keys.Last, Count: totalCount, Bytes: totalBytes}}
	}
	hash, part, partSize := sha256.New(), wire.Summary{}, totalCount/int64(partCount)+1
	buffer := make([]byte, 0, 64*record.KeySize) // Hashing one key at a time takes twice as long.
	finishPart := func(last record.Key) {
		hash.Write(buffer)
		part.Last, part.Fingerprint = last, wire.Fingerprint(hash.Sum(nil))
		parts, part, buffer = append(parts, part), wire.Summary{}, buffer[:0]
		hash.Reset()
	}
	for entry := range s.scanEntries(keys) {
		if part.Count == partSize && len(parts) < partCount-1 {
			finishPart(part.Last)
		}
		if buffer = append(buffer, entry.Key[:]...); len(buffer) == cap(buffer) {
			hash.Write(buffer)
			buffer = buffer[:0]
		}
		part.Last, part.Count, part.Bytes = entry.Key, part.Count+1, part.Bytes+int64(entry.Size)
	}
	finishPart(keys.Last)
	return parts
}

// HandleSummarize answers wire.MethodSummarize. It reads the standing before the index: every write that this node
// confirmed in an earlier view is then in the summary.
func (s *Service) HandleSummarize(request *wire.Summarize) transport.Message {
	if !request.Range.IsValid() || request.PartCount < 0 || request.PartCount > splitCount {
		return wire.StatusMalformed.NewReply()
	}
	if s.Store.GetFailure() != nil {
		return wire.StatusDiskFailed.NewReply()
	}
	standing := s.Membership.GetStanding()
	reply := wire.SummarizeReply{CatchingUp: standing.CatchingUp, HasLostData: hasLostData(standing, request.Range)}
	_, isSameGroup := standing.MatchGroup(request.Range, request.Group)
	reply.Agrees = isSameGroup && standing.LeasedAt != 0 // Before its first lease, the node does not know whether it has lost records.
	evicted, _ := s.Membership.ListUnsettledEvictions(request.Range, s.Membership.ListAbsentHolders(request.Range))
	reply.EvictedCount = len(evicted)
	if !s.hasWanted(request.Range) {
		// Without a lease, the node may not know yet that its disk was rolled back.
		now := s.Runtime.Now()
		reply.Complete, reply.Established = standing.MayVoteAbsent(now, request.Range), standing.HasLease(now) && standing.Established.Covers(request.Range)
	}
	reply.Parts = s.summarize(request.Range, request.PartCount)
	return wire.Encode(wire.StatusOK, &reply)
}

// HandleList answers wire.MethodList with the first wire.MaxListCount entries in keys.
func (s *Service) HandleList(keys *record.Range) transport.Message {
	if !keys.IsValid() {
		return wire.StatusMalformed.NewReply()
	}
	entries := wire.EntryList(s.Store.AppendEntries(nil, *keys, wire.MaxListCount))
	return wire.Encode(wire.StatusOK, &entries)
}

func toJobClass(class transport.Class) qos.Class {
	if class == transport.ClassRepair {
		return qos.ClassRepair
	}
	return qos.ClassHandoff
}

// HandleFetch answers wire.MethodFetch with those of the records that are stored intact.
func (s *Service) HandleFetch(sender *identity.Member, class transport.Class, request *wire.Fetch) transport.Message {
	if request.Bytes > transport.MaxBodySize {
		return wire.StatusMalformed.NewReply()
	}
	batch := wire.StatusOK.NewReply()
	if !s.Governor.Run(qos.Flow{Class: toJobClass(class), Peer: sender.Position()}, int(request.Bytes), transferTimeout/2, func() {
		buffer := pool.Get(int(request.Bytes))
		batch.Body, batch.Release = buffer[:0], func() { pool.Put(buffer) }
		s.Store.ReadBatch(request.Keys, func(_ int, data []byte) {
			wire.AppendRecord(&batch, data)
		})
	}) {
		return wire.StatusBusy.NewReply()
	}
	return batch
}

// HandlePush answers wire.MethodPush.
func (s *Service) HandlePush(batch transport.Message) transport.Message {
	records, err := wire.DecodeRecords(batch)
	if err != nil || len(records) == 0 {
		return wire.StatusMalformed.NewReply()
	}
	if !s.Membership.GetStanding().Accepts(record.Span(records[0].Key, records[len(records)-1].Key)) {
		return wire.StatusViewMismatch.NewReply()
	}
	s.Governor.Pace(qos.ClassHandoff, qos.ReceiveCost*len(batch.Body))
	return s.storeRecords(quota.PriorityRepair, records).NewReply()
}
