package store

import (
	"cmp"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	damagedFlag = 1 << 31
	// unverifiedFlag marks a copy that only the footer of a replaced or modified file vouches for.
	unverifiedFlag = 1 << 30
	// largeRecordSize is the size from which a record has its own lane, and is worth a hole of its own.
	largeRecordSize = 64 << 10
)

// location is the position of one copy of a record.
type location struct {
	segment      segmentID
	offset       uint32
	sizeAndFlags uint32
}

// newLocation returns the location, without flags, of a record of size bytes.
func newLocation(id segmentID, offset, size uint32) location { return location{id, offset, size} }

func (l location) getSize() uint32 { return l.sizeAndFlags &^ (damagedFlag | unverifiedFlag) }

func (l location) isUnverified() bool { return l.sizeAndFlags&unverifiedFlag != 0 }

func (l location) isDamaged() bool { return l.sizeAndFlags&damagedFlag != 0 }

func (l location) isLarge() bool { return l.getSize() >= largeRecordSize }

// setDamaged sets or clears the damage flag, and clears the unverified flag.
func (l *location) setDamaged(isDamaged bool) {
	if l.sizeAndFlags = l.getSize(); isDamaged {
		l.sizeAndFlags |= damagedFlag
	}
}

// setUnverified sets or clears the unverified flag.
func (l *location) setUnverified(isUnverified bool) {
	if l.sizeAndFlags &^= unverifiedFlag; isUnverified {
		l.sizeAndFlags |= unverifiedFlag
	}
}

// getExtent returns the bytes of the entry, header included.
func (l location) getExtent() extent {
	return extent{l.offset, l.offset + entryHeaderSize + l.getSize()}
}

// getDiskOrder returns a value that identifies the copy, and ascends by segment and then by offset.
func (l location) getDiskOrder() uint64 { return uint64(l.segment)<<32 | uint64(l.offset) }

// indexEntry takes 44 bytes and holds no pointer, so the garbage collector does not scan pages.
type indexEntry struct {
	key record.Key
	location
}

func sortByOffset(entries []indexEntry) {
	slices.SortFunc(entries, func(a, b indexEntry) int { return cmp.Compare(a.offset, b.offset) })
}

func sumSizes(entries []indexEntry) (bytes int64) {
	for slot := range entries {
		bytes += int64(entries[slot].getSize())
	}
	return bytes
}
