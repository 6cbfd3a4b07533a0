package store

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

const (
	// maxRequestBytes is the size at which a Put is split into several writes.
	maxRequestBytes = 16 << 20
	// A batch is dense if its key range holds at most maxSparseness stored records for each new one.
	maxSparseness = 4
	// minClientBulkCount is the fewest records in a client batch that is treated as a bulk load.
	minClientBulkCount = 16
)

// Put stores records, whose keys the caller has verified, and returns once all are durable and indexed. For a key
// that is already stored it verifies the copy and the disk, and replaces a damaged copy. It does not keep or modify records.
// An error wraps quota.ErrFull, diskhealth.ErrBusy or ErrFailed if that is the cause; some of the records may then be stored.
func (s *Store) Put(priority quota.Priority, records []record.Record) error {
	for _, stored := range records {
		if len(stored.Data) > record.MaxSize {
			return fmt.Errorf("put record %s: size is %d bytes, limit %d bytes", stored.Key, len(stored.Data), record.MaxSize)
		}
	}
	if err := s.disk.CheckRunning(); err != nil {
		return err
	}
	check := s.BeginDiskCheck()
	missing, hasDuplicates, err := s.selectMissing(priority, records, check)
	if err != nil {
		return fmt.Errorf("verify the stored copies of %d records: %w", len(records), err)
	}
	for len(missing) > 0 {
		count, storedBytes := 0, int64(0)
		for ; count < len(missing) && storedBytes < maxRequestBytes; count++ {
			storedBytes += segment.GetStoredBytes(len(missing[count].Data))
		}
		if err := s.writeBatch(priority, missing[:count], storedBytes); err != nil {
			return fmt.Errorf("put %d records from key %s: %w", count, missing[0].Key, err)
		}
		missing = missing[count:]
	}
	if hasDuplicates {
		return check.Finish()
	}
	return nil
}

// selectMissing returns the records that have no intact copy, distinct and in key order.
func (s *Store) selectMissing(priority quota.Priority, records []record.Record, check DiskCheck) (missing []record.Record, hasDuplicates bool, err error) {
	keys := make([]record.Key, len(records))
	for index := range records {
		keys[index] = records[index].Key
	}
	if s.CheckDeviceReads() != nil {
		keys = nil // Only a new copy justifies a receipt.
	}
	if len(keys) == 1 && s.catalog.Has(keys[0]) {
		check.StartProbe()
	}
	isIntact := make([]bool, len(records))
	if reader := s.newBatchReader(keys, segment.CheckDevice); len(reader.unread) > 0 {
		timeout := sched.Forever // A repair has paid for its download, and limits its own concurrency.
		if priority == quota.PriorityClient {
			timeout = diskhealth.ReadQueueTimeout
		}
		err := s.RunRead(diskhealth.ReadDuplicate, timeout, func() {
			if !s.disk.IsStopping() { // Otherwise the write of the records fails.
				reader.visitAll(visitEach(func(index int, data []byte) { isIntact[index] = bytes.Equal(data, records[index].Data) }))
			}
		})
		if err != nil {
			return nil, false, err
		}
	}
	missing = make([]record.Record, 0, len(records))
	for index, stored := range records {
		if !isIntact[index] {
			missing = append(missing, stored)
		}
	}
	hasDuplicates = len(missing) < len(records)
	slices.SortFunc(missing, func(a, b record.Record) int { return a.Key.Compare(b.Key) })
	return slices.CompactFunc(missing, func(a, b record.Record) bool { return a.Key == b.Key }), hasDuplicates, nil
}

func (s *Store) writeBatch(priority quota.Priority, records []record.Record, storedBytes int64) error {
	if err := s.account.ReserveForRecords(s.runtime, priority, storedBytes); err != nil {
		return err
	}
	s.pendingWriteBytes.Add(storedBytes)
	defer s.pendingWriteBytes.Add(-storedBytes)
	if priority == quota.PriorityClient {
		s.compactor.RecordRequest()
		s.uploads.addPending(1)
		defer s.uploads.addPending(-1)
	}
	err := s.lanes[s.chooseLane(priority, records, storedBytes)].submit(&laneRequest{records: records, storedBytes: storedBytes, isBackground: priority != quota.PriorityClient})
	s.signals.Catalog.Notify()
	return err
}

func (s *Store) chooseLane(priority quota.Priority, records []record.Record, storedBytes int64) laneID {
	isClient := priority == quota.PriorityClient
	if storedBytes >= s.options.getMinBulkBytes() && (!isClient || len(records) >= minClientBulkCount) {
		storedCount, _ := s.catalog.CountRange(record.Range{First: records[0].Key, Last: records[len(records)-1].Key})
		if storedCount <= maxSparseness*int64(len(records)) {
			return laneBulk
		}
	}
	hasLarge := slices.ContainsFunc(records, func(stored record.Record) bool { return len(stored.Data) >= segment.LargeRecordSize })
	isGained := s.compactor.IsGainedKey(records[0].Key)
	switch {
	case isGained && isClient && !hasLarge:
		return laneGainedSmall
	case isGained:
		return laneGainedLarge
	case !isClient:
		return laneRepair
	case hasLarge:
		return laneClientLarge
	default:
		return laneClientSmall
	}
}

// GetUploadBytes returns the quota that is left for uploads. It never blocks.
func (s *Store) GetUploadBytes() int64 { return s.account.GetAvailableBytes(quota.PriorityClient) }
