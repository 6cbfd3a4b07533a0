// Package intake downloads records in bulk and stores them, for repairs, joins and the pushes of pruners. It also answers the fetches of peers.
//
// Invariants: a record is stored only if it was requested, matches its key and is no larger than its listed size.
// Nothing is downloaded without reserved space, or while a write is known to fail.
package intake

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/bulk"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
)

// maxPutBytes bounds one write of fetched records, for which an upload's fsync may have to wait.
const maxPutBytes = 3 << 20

// fetchQueueTimeout bounds the wait of a peer's fetch for the disk.
const fetchQueueTimeout = 15 * time.Second

// RankSmall is the rank of a bulk.Job that delays no other by much, and so goes first.
const RankSmall = 0

// Config holds the dependencies of a Service.
type Config struct {
	Runtime    sched.Runtime
	Network    *identity.Network
	Membership *membership.Service
	Store      *replica.GatedStore
	Governor   *qos.Governor
	Stage      *bulk.Stage
	Downloader *bulk.Downloader
	// EndDeferral starts the copy of the deferred cells that keys touches.
	EndDeferral func(keys record.Range, reason string)
}

// Service has the records that the filesystem has refused, which all downloads wait for.
type Service struct {
	Config
	refused refusedRecords
}

// jobIntake stores the records of one bulk.Job in the space that was reserved for them.
type jobIntake struct {
	service     *Service
	class       qos.Class
	reservation *store.Reservation
	isRetained  func() bool

	mutex  sync.Mutex // protects status
	status wire.Status
}

// DownloadEntries runs job for those of its entries for which there is space. It fills in job.StoreBatch, which ends the job once isRetained is false.
// status is wire.StatusOK, wire.StatusFull or wire.StatusDiskFailed.
func (s *Service) DownloadEntries(job bulk.Job, isRetained func() bool) (result bulk.Result, status wire.Status) {
	if status := s.retryRefusedRecords(); status != wire.StatusOK {
		return result, status
	}
	reservation, fitting := s.Store.ReserveSpace(job.Entries)
	defer reservation.Release()
	current := &jobIntake{service: s, class: toJobClass(job.Class), reservation: reservation, isRetained: isRetained, status: wire.StatusOK}
	if len(fitting) < len(job.Entries) {
		current.status = wire.StatusFull
	}
	if job.Entries, job.StoreBatch = fitting, current.storeBatch; len(fitting) > 0 {
		result = s.Downloader.RunJob(job)
	}
	return result, current.status
}

func (i *jobIntake) storeBatch(batch transport.Message, entries []record.Entry) bulk.Outcome {
	if !i.isRetained() {
		return bulk.StoreFailed
	}
	var records []record.Record
	var err error
	i.service.Governor.Run(qos.Flow{Class: i.class}, qos.ReceiveCost*len(batch.Body), sched.Forever, func() { records, err = wire.DecodeRecords(batch) })
	if err != nil {
		return bulk.BatchMalformed
	}
	records = slices.DeleteFunc(records, func(item record.Record) bool {
		// The listed size has decided the reservation, and the chance of a sample.
		index, isRequested := record.SearchEntries(entries, item.Key)
		return !isRequested || len(item.Data) > int(entries[index].Size)
	})
	for len(records) > 0 {
		count := 0
		for byteCount := 0; count < len(records) && byteCount < maxPutBytes; count++ {
			byteCount += len(records[count].Data)
		}
		if !i.putRecords(records[:count]) {
			return bulk.StoreFailed
		}
		records = records[count:]
	}
	return bulk.BatchStored
}

func (i *jobIntake) putRecords(records []record.Record) bool {
	i.reservation.ReleaseFor(records)
	status := i.service.Store.PutRecords(quota.PriorityRepair, records)
	if status == wire.StatusFull {
		i.service.keepRefusedRecords(records)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if status != wire.StatusOK && i.status != wire.StatusDiskFailed {
		i.status = status
	}
	return status == wire.StatusOK
}

// refusedRecords fitted the quota, but not the filesystem. No call tells for certain when that has space again,
// since it may also lack inodes, metadata space or a user's quota. So they are written again before anything else is transferred.
type refusedRecords struct {
	mutex   sync.Mutex // protects the fields below
	records []record.Record
	retryAt sched.Instant
}

func (s *Service) keepRefusedRecords(records []record.Record) {
	var kept []record.Record
	if s.fitsQuota(listSizes(records)) {
		for _, item := range records {
			kept = append(kept, record.Record{Key: item.Key, Data: bytes.Clone(item.Data)})
		}
	}
	s.refused.mutex.Lock()
	defer s.refused.mutex.Unlock()
	s.refused.records = kept
}

// listSizes returns entries that have only the sizes of records.
func listSizes(records []record.Record) []record.Entry {
	entries := make([]record.Entry, len(records))
	for index, item := range records {
		entries[index].Size = uint32(len(item.Data))
	}
	return entries
}

func (s *Service) fitsQuota(entries []record.Entry) bool {
	reservation, fitting := s.Store.ReserveSpace(entries)
	reservation.Release()
	return len(fitting) == len(entries)
}

// retryRefusedRecords returns wire.StatusOK unless a write is known to fail.
func (s *Service) retryRefusedRecords() wire.Status {
	if s.Store.GetFailure() != nil {
		return wire.StatusDiskFailed
	}
	s.refused.mutex.Lock()
	records, now := s.refused.records, s.Runtime.Now()
	isDue := now >= s.refused.retryAt
	if records != nil && isDue {
		s.refused.retryAt = now.Add(s.Network.MaxRetryDelay() / 2)
	}
	s.refused.mutex.Unlock()
	if records == nil {
		return wire.StatusOK
	} else if !isDue || s.Store.PutRecords(quota.PriorityRepair, records) == wire.StatusFull && s.fitsQuota(listSizes(records)) {
		return wire.StatusFull
	}
	s.keepRefusedRecords(nil)
	return wire.StatusOK
}

// HasSpaceFor reports whether a repair could store a record of size bytes. A failed disk has no space. It may write to the disk.
func (s *Service) HasSpaceFor(size uint32) bool {
	return s.retryRefusedRecords() == wire.StatusOK && s.fitsQuota([]record.Entry{{Size: size}})
}
