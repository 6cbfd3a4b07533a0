package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// RunRead is diskhealth.Monitor.RunRead. It must enclose each read that a client or a peer can cause without another limit.
func (s *Store) RunRead(class diskhealth.ReadClass, timeout time.Duration, read func()) error {
	return s.disk.FS.RunRead(class, timeout, read)
}

// Get returns the checksum-verified bytes of key, which the caller owns, or an error wrapping ErrNotFound or ErrDamaged.
// It reads a copy that is flagged as damaged again, from the device, and clears the flag if its SHA-256 is right.
func (s *Store) Get(key record.Key) ([]byte, error) {
	s.compactor.RecordRequest()
	return s.readRecord(key, segment.CheckCRC)
}

func (s *Store) readRecord(key record.Key, level segment.CheckLevel) ([]byte, error) {
	// Nothing pins a copy while it is read. If it is freed meanwhile, the read fails and the index tells what became of it.
	for {
		s.catalog.Mutex.RLock()
		entry, owner := s.catalog.FindCopy(key)
		s.catalog.Mutex.RUnlock()
		if owner == nil {
			return nil, ErrNotFound
		}
		if entry.IsDamaged() {
			level = segment.CheckHash
		}
		data, err := s.files.ReadCopy(&owner.File, entry, level)
		switch {
		case err == nil:
			if entry.IsDamaged() {
				s.catalog.SetDamaged(entry, false)
			}
			s.catalog.SetVerified(entry)
			return data, nil
		case diskhealth.IsResourceShortage(err):
			return nil, fmt.Errorf("read record %s: %w", key, err)
		case s.catalog.SetDamaged(entry, true):
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
				s.disk.FS.Fail(fmt.Errorf("%s is missing or truncated: %w", owner.Name, err))
			}
			return nil, fmt.Errorf("%w: key %s in %s at offset %d: %w", ErrDamaged, key, owner.Name, entry.Offset, err)
		}
	}
}
