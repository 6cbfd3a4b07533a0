package wire

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	// MaxListCount is the most keys, entries or records in one message.
	MaxListCount = 8192

	entrySize = record.KeySize + 4
)

// KeyList is strictly ascending keys, encoded as one byte string.
type KeyList []record.Key

// MarshalBinary implements encoding.BinaryMarshaler.
func (l KeyList) MarshalBinary() ([]byte, error) {
	packed := make([]byte, 0, len(l)*record.KeySize)
	for index := range l {
		packed = append(packed, l[index][:]...)
	}
	return packed, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *KeyList) UnmarshalBinary(packed []byte) (err error) {
	*l, err = unpackSorted(packed, record.KeySize, func(key record.Key, _ []byte) record.Key { return key })
	return err
}

// EntryList is strictly ascending keys with their records' sizes, encoded as one byte string.
type EntryList []record.Entry

// MarshalBinary implements encoding.BinaryMarshaler.
func (l EntryList) MarshalBinary() ([]byte, error) {
	packed := make([]byte, 0, len(l)*entrySize)
	for index := range l {
		packed = binary.BigEndian.AppendUint32(append(packed, l[index].Key[:]...), l[index].Size)
	}
	return packed, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *EntryList) UnmarshalBinary(packed []byte) (err error) {
	*l, err = unpackSorted(packed, entrySize, func(key record.Key, size []byte) record.Entry {
		return record.Entry{Key: key, Size: min(binary.BigEndian.Uint32(size), record.MaxSize)}
	})
	return err
}

// unpackSorted parses items of itemSize bytes that each start with a key.
func unpackSorted[Item any](packed []byte, itemSize int, build func(key record.Key, suffix []byte) Item) ([]Item, error) {
	if len(packed)%itemSize != 0 || len(packed) > MaxListCount*itemSize {
		return nil, fmt.Errorf("list of %d bytes is not at most %d items of %d bytes", len(packed), MaxListCount, itemSize)
	}
	items := make([]Item, 0, len(packed)/itemSize)
	var previous record.Key
	for item := range slices.Chunk(packed, itemSize) {
		key := record.Key(item)
		if len(items) > 0 && key.Compare(previous) <= 0 {
			return nil, fmt.Errorf("key at index %d is not ascending", len(items))
		}
		items, previous = append(items, build(key, item[record.KeySize:])), key
	}
	return items, nil
}
