package segment

import (
	"errors"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// ErrChecksum reports that a read returned every byte of a copy, and that they are wrong.
var ErrChecksum = errors.New("checksum mismatch")

// CheckLevel is what a read verifies. Each level includes those before it.
type CheckLevel int

const (
	CheckCRC CheckLevel = iota
	// CheckPath fails the store if a restart would not find the file. The read itself still succeeds.
	CheckPath
	// CheckDevice bypasses the page cache, which can outlast the bytes on the device.
	CheckDevice
	CheckHash
)

// GetReadExtent returns what a read of target transfers.
func (l CheckLevel) GetReadExtent(target Extent) Extent {
	if l >= CheckDevice {
		return target.GetEnclosingBlocks()
	}
	return target
}

// ReadAt is ReadExtent for the file of owner.
func (c *FileCache) ReadAt(owner *File, buffer []byte, target Extent, level CheckLevel) (content []byte, err error) {
	err = c.UseFile(owner, func(file vfs.File) error {
		content, err = c.ReadExtent(file, buffer, target, level)
		if level >= CheckPath {
			_ = c.disk.FS.VerifyPath(owner.Name) // The error is sticky.
		}
		return err
	})
	return content, err
}

// ReadCopy returns the data of entry, verified as level requires.
func (c *FileCache) ReadCopy(owner *File, entry Entry, level CheckLevel) ([]byte, error) {
	var buffer []byte
	if size := level.GetReadExtent(entry.GetExtent()).GetLength(); level >= CheckDevice {
		buffer = vfs.NewAlignedBuffer(size)
	} else {
		buffer = make([]byte, size)
	}
	encoded, err := c.ReadAt(owner, buffer, entry.GetExtent(), level)
	if err != nil {
		return nil, err
	}
	data := encoded[EntryHeaderSize:]
	if !owner.Salt.IsIntactEntry(encoded, entry) || level >= CheckHash && record.ComputeKey(data) != entry.Key {
		return nil, ErrChecksum
	}
	return data, nil
}

// ReadExtent returns the bytes of target within buffer, which has room for level.GetReadExtent(target) and is aligned for a device read.
func (c *FileCache) ReadExtent(file vfs.File, buffer []byte, target Extent, level CheckLevel) ([]byte, error) {
	blocks := level.GetReadExtent(target)
	content := buffer[target.Start-blocks.Start:][:target.GetLength()]
	if level < CheckDevice {
		return content, c.disk.Read(file, content, target.Start)
	}
	count, err := file.ReadUncached(buffer[:blocks.GetLength()], int64(blocks.Start))
	if count < int(target.End-blocks.Start) { // Otherwise the file may end within the last block.
		return content, err
	}
	c.disk.CountRead(target.GetLength())
	return content, nil
}
