package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

var errChecksum = errors.New("checksum mismatch")

// checkLevel is what a read verifies. Each level includes those before it.
type checkLevel int

const (
	checkCRC checkLevel = iota
	// checkPath fails the store if a restart would not find the file. The read itself still succeeds.
	checkPath
	// checkDevice bypasses the page cache, which can outlast the bytes on the device.
	checkDevice
	checkHash
)

// getReadExtent returns what a read of target transfers.
func (l checkLevel) getReadExtent(target extent) extent {
	if l >= checkDevice {
		return target.getEnclosingBlocks()
	}
	return target
}

// RunRead is diskhealth.Monitor.RunRead. It must enclose each read that a client or a peer can cause without another limit.
func (s *Store) RunRead(class diskhealth.ReadClass, timeout time.Duration, read func()) error {
	return s.disk.fs.RunRead(class, timeout, read)
}

// Get returns the checksum-verified bytes of key, which the caller owns, or an error wrapping ErrNotFound or ErrDamaged.
// It reads a copy that is flagged as damaged again, from the device, and clears the flag if its SHA-256 is right.
func (s *Store) Get(key record.Key) ([]byte, error) {
	s.recordRequest()
	return s.readRecord(key, checkCRC)
}

func (s *Store) readRecord(key record.Key, level checkLevel) ([]byte, error) {
	// Nothing pins a copy while it is read. If it is freed meanwhile, the read fails and the index tells what became of it.
	for {
		s.mutex.RLock()
		entry, owner := s.findCopy(key)
		s.mutex.RUnlock()
		if owner == nil {
			return nil, ErrNotFound
		}
		if entry.isDamaged() {
			level = checkHash
		}
		data, err := s.readCopy(owner, entry, level)
		switch {
		case err == nil:
			if entry.isDamaged() {
				s.setDamaged(entry, false)
			}
			s.setVerified(entry)
			return data, nil
		case diskhealth.IsResourceShortage(err):
			return nil, fmt.Errorf("read record %s: %w", key, err)
		case s.setDamaged(entry, true):
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
				s.disk.fs.Fail(fmt.Errorf("%s is missing or truncated: %w", owner.name, err))
			}
			return nil, fmt.Errorf("%w: key %s in %s at offset %d: %w", ErrDamaged, key, owner.name, entry.offset, err)
		}
	}
}

// findCopy returns the entry of key and its segment, which is nil if key is not indexed. The caller holds the mutex.
func (s *Store) findCopy(key record.Key) (indexEntry, *segment) {
	if entry := s.index.find(key); entry != nil {
		return *entry, s.getSegment(entry.segment)
	}
	return indexEntry{}, nil
}

// isIndexed reports whether the index still refers to the copy entry. The caller holds the mutex.
func (s *Store) isIndexed(entry indexEntry) bool {
	current := s.index.find(entry.key)
	return current != nil && current.getDiskOrder() == entry.getDiskOrder()
}

// readAt is disk.readExtent for the file of owner.
func (s *Store) readAt(owner *segment, buffer []byte, target extent, level checkLevel) (content []byte, err error) {
	err = s.files.useFile(owner, func(file vfs.File) error {
		content, err = s.disk.readExtent(file, buffer, target, level)
		if level >= checkPath {
			_ = s.disk.fs.VerifyPath(owner.name) // The error is sticky.
		}
		return err
	})
	return content, err
}

func (s *Store) readCopy(owner *segment, entry indexEntry, level checkLevel) ([]byte, error) {
	var buffer []byte
	if size := level.getReadExtent(entry.getExtent()).getLength(); level >= checkDevice {
		buffer = vfs.NewAlignedBuffer(size)
	} else {
		buffer = make([]byte, size)
	}
	encoded, err := s.readAt(owner, buffer, entry.getExtent(), level)
	if err != nil {
		return nil, err
	}
	data := encoded[entryHeaderSize:]
	if !owner.salt.isIntactEntry(encoded, entry) || level >= checkHash && record.ComputeKey(data) != entry.key {
		return nil, errChecksum
	}
	return data, nil
}

// setDamaged sets or clears the flag of the copy entry, and returns false if the index no longer refers to it.
func (s *Store) setDamaged(entry indexEntry, isDamaged bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isIndexed(entry) {
		return false
	}
	entry.sizeAndFlags = entry.getSize() | damagedFlag
	if !isDamaged {
		entry.sizeAndFlags &^= damagedFlag
		s.rewriteSignal.Notify() // No rewrite has moved the copy while it was flagged.
	}
	s.indexCopy(entry)
	return true
}
