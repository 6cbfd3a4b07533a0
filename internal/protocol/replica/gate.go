package replica

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
)

var errStoreClosed = errors.New("the store accepts no records, because the node is departing or stopping")

// GatedStore is a store that a leaving node can close. A write or fetch that was admitted before the leave
// could otherwise store a record after the node has found its store empty.
type GatedStore struct {
	*store.Store
	// gate is held for reading during each Put, and for writing once the store is closed. No task waits for it.
	gate sync.RWMutex
	// isStopping refuses further calls of Put, so that RefusePuts finds a moment without any.
	isStopping atomic.Bool
	// isClosed is set once gate is held for good.
	isClosed atomic.Bool
	// putCounts counts the records of every Put by the first byte of their keys, each after it has become visible.
	putCounts [256]atomic.Uint32
}

// Put is store.Store.Put, but fails once the store is closed.
func (s *GatedStore) Put(priority quota.Priority, records []record.Record) error {
	if s.isStopping.Load() || !s.gate.TryRLock() {
		return errStoreClosed
	}
	defer s.gate.RUnlock()
	defer func() {
		for index := range records {
			s.putCounts[records[index].Key[0]].Add(1)
		}
	}()
	return s.Store.Put(priority, records)
}

// PutRecords is Put with the result as the status of a reply.
func (s *GatedStore) PutRecords(priority quota.Priority, records []record.Record) wire.Status {
	switch err := s.Put(priority, records); {
	case err == nil:
		return wire.StatusOK
	case errors.Is(err, quota.ErrFull):
		return wire.StatusFull
	case errors.Is(err, diskhealth.ErrBusy):
		return wire.StatusBusy
	default:
		return wire.StatusDiskFailed
	}
}

// FindEntry returns the index entry of key. It never blocks.
func (s *GatedStore) FindEntry(key record.Key) (entry record.Entry, isStored bool) {
	if entries := s.AppendEntries(nil, record.Span(key), 1); len(entries) > 0 {
		return entries[0], true
	}
	return record.Entry{}, false
}

// GetVersion returns a number that changes whenever a Put may have stored a record in keys.
func (s *GatedStore) GetVersion(keys record.Range) (version uint32) {
	for index := int(keys.First[0]); index <= int(keys.Last[0]); index++ {
		version += s.putCounts[index].Load()
	}
	return version
}

// CloseIf calls shouldClose unless a Put is in progress. Put fails during that call, and for good if the result is true.
func (s *GatedStore) CloseIf(shouldClose func() bool) (isClosed bool) {
	if !s.gate.TryLock() {
		return false
	}
	if isClosed = shouldClose(); !isClosed {
		s.gate.Unlock()
	} else {
		s.isClosed.Store(true)
	}
	return isClosed
}

// RefusePuts closes the store, and returns once no Put is in progress.
func (s *GatedStore) RefusePuts(runtime sched.Runtime) {
	s.isStopping.Store(true)
	for !s.isClosed.Load() && !s.CloseIf(func() bool { return true }) {
		sched.Sleep(runtime, time.Millisecond)
	}
}
