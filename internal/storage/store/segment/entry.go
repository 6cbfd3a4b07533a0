package segment

import (
	"cmp"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	damagedFlag = 1 << 31
	// unverifiedFlag marks a copy that only the footer of a replaced or modified file vouches for.
	unverifiedFlag = 1 << 30
	// LargeRecordSize is the size from which a record has its own lane, and is worth a hole of its own.
	LargeRecordSize = 64 << 10
)

// Location is the position of one copy of a record.
type Location struct {
	Segment      ID
	Offset       uint32
	sizeAndFlags uint32
}

// NewLocation returns the location, without flags, of a record of size bytes.
func NewLocation(id ID, offset, size uint32) Location { return Location{id, offset, size} }

func (l Location) GetSize() uint32    { return l.sizeAndFlags &^ (damagedFlag | unverifiedFlag) }
func (l Location) IsUnverified() bool { return l.sizeAndFlags&unverifiedFlag != 0 }
func (l Location) IsDamaged() bool    { return l.sizeAndFlags&damagedFlag != 0 }
func (l Location) IsLarge() bool      { return l.GetSize() >= LargeRecordSize }

// SetDamaged sets or clears the damage flag, and clears the unverified flag.
func (l *Location) SetDamaged(isDamaged bool) {
	if l.sizeAndFlags = l.GetSize(); isDamaged {
		l.sizeAndFlags |= damagedFlag
	}
}

// SetUnverified sets or clears the unverified flag.
func (l *Location) SetUnverified(isUnverified bool) {
	if l.sizeAndFlags &^= unverifiedFlag; isUnverified {
		l.sizeAndFlags |= unverifiedFlag
	}
}

// GetExtent returns the bytes of the entry, header included.
func (l Location) GetExtent() Extent {
	return Extent{l.Offset, l.Offset + EntryHeaderSize + l.GetSize()}
}

// GetDiskOrder returns a value that identifies the copy, and ascends by segment and then by offset.
func (l Location) GetDiskOrder() uint64 { return uint64(l.Segment)<<32 | uint64(l.Offset) }

// Entry is a key with the location of a copy. It takes 44 bytes and holds no pointer, so the garbage collector does not scan pages.
type Entry struct {
	Key record.Key
	Location
}

func SortByOffset(entries []Entry) {
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Offset, b.Offset) })
}

func SumSizes(entries []Entry) (bytes int64) {
	for slot := range entries {
		bytes += int64(entries[slot].GetSize())
	}
	return bytes
}
