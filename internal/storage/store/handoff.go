package store

import (
	"cmp"
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// SelectAdjacent returns the stored ones of the ascending keys that come first in disk order, up to maxBytes, in key order.
// hasMore reports that others would fit into another call. It never blocks.
// A batch that is half full ends with a segment, because a batch that starts within one takes a seek more.
func (s *Store) SelectAdjacent(keys []record.Key, maxBytes int) (entries []record.Entry, hasMore bool) {
	var owner *catalog.Segment
	byteCount, alignedCount := 0, 0
	for _, item := range s.newBatchReader(keys, segment.CheckPath).unread {
		size := int(item.GetSize())
		if size > maxBytes {
			continue
		}
		if item.Owner != owner && byteCount >= maxBytes/2 {
			alignedCount = len(entries)
		}
		if owner, hasMore = item.Owner, byteCount+size > maxBytes; hasMore {
			entries = entries[:cmp.Or(alignedCount, len(entries))]
			break
		}
		entries, byteCount = append(entries, record.Entry{Key: keys[item.KeyIndex], Size: item.GetSize()}), byteCount+size
	}
	slices.SortFunc(entries, func(a, b record.Entry) int { return a.Key.Compare(b.Key) })
	return entries, hasMore
}

// Reservation is quota that is charged for records that have yet to arrive. It is safe for concurrent use.
type Reservation struct {
	account *quota.Account

	mutex     sync.Mutex // protects heldBytes
	heldBytes int64
}

// ReserveSpace charges quota.PriorityRepair for those of entries that fit, and returns them. The caller must call Release.
func (s *Store) ReserveSpace(entries []record.Entry) (reservation *Reservation, fitting []record.Entry) {
	reservation, fitting = &Reservation{account: s.account}, make([]record.Entry, 0, len(entries))
	if s.account.ReserveForRecords(s.runtime, quota.PriorityRepair, 0) != nil {
		return reservation, nil
	}
	for _, entry := range entries {
		storedBytes := segment.GetStoredBytes(int(entry.Size))
		if storedBytes <= s.account.GetAvailableBytes(quota.PriorityRepair) && s.account.ReserveForRecords(s.runtime, quota.PriorityRepair, storedBytes) == nil {
			fitting, reservation.heldBytes = append(fitting, entry), reservation.heldBytes+storedBytes
		}
	}
	return reservation, fitting
}

// ReleaseFor returns the space of records, directly before the Put that charges it again.
func (r *Reservation) ReleaseFor(records []record.Record) {
	var storedBytes int64
	for _, item := range records {
		storedBytes += segment.GetStoredBytes(len(item.Data))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.releaseLocked(min(storedBytes, r.heldBytes))
}

// Release returns the remaining space.
func (r *Reservation) Release() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.releaseLocked(r.heldBytes)
}

func (r *Reservation) releaseLocked(byteCount int64) {
	r.heldBytes -= byteCount
	r.account.Release(byteCount)
}
