package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
)

// RunRead is diskhealth.Monitor.RunRead. It must enclose each read that a client or a peer can cause without another limit.
func (s *Store) RunRead(class diskhealth.ReadClass, timeout time.Duration, read func()) error {
	return s.disk.fs.RunRead(class, timeout, read)
}

// Get returns the checksum-verified bytes of key, which the caller owns, or an error wrapping ErrNotFound or ErrDamaged.
// It reads a copy that is flagged as damaged again, from the device, and clears the flag if its SHA-256 is right.
func (s *Store) Get(key record.Key) ([]byte, error) {
	s.compactor.recordRequest()
	return s.readRecord(key, checkCRC)
}

func (s *Store) readRecord(key record.Key, level checkLevel) ([]byte, error) {
	// Nothing pins a copy while it is read. If it is freed meanwhile, the read fails and the index tells what became of it.
	for {
		s.catalog.mutex.RLock()
		entry, owner := s.catalog.findCopy(key)
		s.catalog.mutex.RUnlock()
		if owner == nil {
			return nil, ErrNotFound
		}
		if entry.isDamaged() {
			level = checkHash
		}
		data, err := s.files.readCopy(&owner.segmentFile, entry, level)
		switch {
		case err == nil:
			if entry.isDamaged() {
				s.catalog.setDamaged(entry, false)
			}
			s.catalog.setVerified(entry)
			return data, nil
		case diskhealth.IsResourceShortage(err):
			return nil, fmt.Errorf("read record %s: %w", key, err)
		case s.catalog.setDamaged(entry, true):
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
				s.disk.fs.Fail(fmt.Errorf("%s is missing or truncated: %w", owner.name, err))
			}
			return nil, fmt.Errorf("%w: key %s in %s at offset %d: %w", ErrDamaged, key, owner.name, entry.offset, err)
		}
	}
}
