package store

import (
	"cmp"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
)

// DiskCheck establishes that the records that ReadChunks or ConfirmChunks returns after BeginDiskCheck are on a working disk,
// in files that a restart would find. Neither follows from a read, which a read-only device or an unlinked file still serves.
type DiskCheck struct {
	store  *Store
	ticket diskhealth.Ticket
}

// BeginDiskCheck must follow the arrival of the request that the check is for. It never blocks.
func (s *Store) BeginDiskCheck() DiskCheck { return DiskCheck{s, s.disk.FS.TakeTicket()} }

// StartProbe overlaps the write and fsync that Finish may need with the caller's reads. It never blocks.
func (c DiskCheck) StartProbe() { c.store.disk.FS.StartProbe(c.ticket) }

// AwaitOtherWrite waits up to timeout for an fsync that saves Finish its probe.
func (c DiskCheck) AwaitOtherWrite(timeout time.Duration) {
	c.store.disk.FS.AwaitEvidence(c.ticket, timeout)
}

// Finish must follow the reads. It returns nil once a write from after BeginDiskCheck is durable, the next Open would report
// the loss of those records, and the store has not failed.
func (c DiskCheck) Finish() error {
	err := c.store.disk.FS.Confirm(c.ticket)
	if err == nil {
		err = c.store.catalog.SyncEnds()
	}
	return cmp.Or(c.store.GetFailure(), err, c.store.CheckDeviceReads())
}

// CheckDeviceReads returns an error if no read is evidence on this filesystem, so that every DiskCheck fails. It never blocks.
func (s *Store) CheckDeviceReads() error { return s.disk.FS.CheckDeviceReads() }

// GetSyncLatency returns the expected duration of an fsync on the store's disk, or zero if it is unknown. It never blocks.
func (s *Store) GetSyncLatency() time.Duration { return s.disk.FS.GetSyncLatency() }

// VerifyDirectory returns an error if the store has failed, or if a restart would not find its directory. It costs one stat.
func (s *Store) VerifyDirectory() error {
	if err := s.GetFailure(); err != nil {
		return err
	}
	_ = s.disk.FS.VerifyPath(catalog.TombstoneLogName) // The error is sticky.
	return s.GetFailure()
}
