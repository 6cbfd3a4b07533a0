package registrar

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// A slot has the CRC-32 of its remainder, the 16-bit length of the encoded value, that value and padding.
const slotValueOffset = crc32.Size + 2

// slotFile is an array of values on disk. It is not safe for concurrent use.
type slotFile[Value any] struct {
	file    vfs.File
	account *quota.Account
	// slotSize is a multiple of a disk sector, so that a torn write damages no other slot.
	slotSize, slotCount int64
}

// openSlotFile creates name if it is missing. The caller syncs its directory.
func openSlotFile[Value any](config Config, name string, slotSize int64) (*slotFile[Value], error) {
	file, err := config.FS.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = config.FS.Create(name)
	}
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &slotFile[Value]{file: file, account: config.Account, slotSize: slotSize, slotCount: info.Size / slotSize}, nil
}

// read returns nil for a slot that is missing or torn.
func (f *slotFile[Value]) read(index int64) (*Value, error) {
	if index < 0 || index >= f.slotCount {
		return nil, nil
	}
	slot := make([]byte, f.slotSize)
	if _, err := f.file.ReadAt(slot, index*f.slotSize); err != nil {
		return nil, err
	}
	end := slotValueOffset + int(binary.BigEndian.Uint16(slot[crc32.Size:]))
	if binary.BigEndian.Uint32(slot) != crc32.ChecksumIEEE(slot[crc32.Size:]) || end > len(slot) {
		return nil, nil
	}
	value := new(Value)
	return value, codec.Decode(slot[slotValueOffset:end], value)
}

// write durably sets the slot at index, which is at most slotCount. After an error, a new slot counts as missing.
func (f *slotFile[Value]) write(index int64, value *Value) error {
	encoded, slot := codec.Encode(value), make([]byte, f.slotSize)
	if copy(slot[slotValueOffset:], encoded) < len(encoded) {
		return fmt.Errorf("value of %d bytes exceeds a slot of %d", len(encoded), f.slotSize)
	}
	binary.BigEndian.PutUint16(slot[crc32.Size:], uint16(len(encoded)))
	binary.BigEndian.PutUint32(slot, crc32.ChecksumIEEE(slot[crc32.Size:]))
	growthBytes := max(index+1-f.slotCount, 0) * f.slotSize
	if growthBytes > 0 {
		if err := f.account.Reserve(quota.PriorityRepair, growthBytes); err != nil {
			return err
		}
	}
	_, err := f.file.WriteAt(slot, index*f.slotSize)
	if err == nil {
		err = f.file.Sync()
	}
	if err != nil {
		f.account.Release(growthBytes)
		return err
	}
	f.slotCount = max(f.slotCount, index+1)
	return nil
}
