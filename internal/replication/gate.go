package replication

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/quota"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/store"
)

var errStoreClosed = errors.New("the store accepts no records, because the node is departing")

// GatedStore is a store that a leaving node can close. A write or fetch that was admitted before the leave
// could otherwise store a record after the node has found its store empty.
type GatedStore struct {
	*store.Store
	// gate is held for reading during each Put, and for writing once the store is closed. No task waits for it.
	gate sync.RWMutex
	// putCount counts the calls of Put, each after its records have become visible.
	putCount atomic.Uint64
}

// Put is store.Store.Put, but fails once the store is closed.
func (s *GatedStore) Put(priority quota.Priority, records []record.Record) error {
	if !s.gate.TryRLock() {
		return errStoreClosed
	}
	defer s.gate.RUnlock()
	defer s.putCount.Add(1)
	return s.Store.Put(priority, records)
}

// CloseIf calls shouldClose unless a Put is in progress. Put fails during that call, and for good if the result is true.
func (s *GatedStore) CloseIf(shouldClose func() bool) (isClosed bool) {
	if !s.gate.TryLock() {
		return false
	}
	if isClosed = shouldClose(); !isClosed {
		s.gate.Unlock()
	}
	return isClosed
}
