package store

import (
	"errors"

	"github.com/fenwick-commons/fenwick/internal/core/record"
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

// readAt is readExtent for the file of owner.
func (c *fileCache) readAt(owner *segmentFile, buffer []byte, target extent, level checkLevel) (content []byte, err error) {
	err = c.useFile(owner, func(file vfs.File) error {
		content, err = c.readExtent(file, buffer, target, level)
		if level >= checkPath {
			_ = c.disk.fs.VerifyPath(owner.name) // The error is sticky.
		}
		return err
	})
	return content, err
}

func (c *fileCache) readCopy(owner *segmentFile, entry indexEntry, level checkLevel) ([]byte, error) {
	var buffer []byte
	if size := level.getReadExtent(entry.getExtent()).getLength(); level >= checkDevice {
		buffer = vfs.NewAlignedBuffer(size)
	} else {
		buffer = make([]byte, size)
	}
	encoded, err := c.readAt(owner, buffer, entry.getExtent(), level)
	if err != nil {
		return nil, err
	}
	data := encoded[entryHeaderSize:]
	if !owner.salt.isIntactEntry(encoded, entry) || level >= checkHash && record.ComputeKey(data) != entry.key {
		return nil, errChecksum
	}
	return data, nil
}

// readExtent returns the bytes of target within buffer, which has room for level.getReadExtent(target) and is aligned for a device read.
func (c *fileCache) readExtent(file vfs.File, buffer []byte, target extent, level checkLevel) ([]byte, error) {
	blocks := level.getReadExtent(target)
	content := buffer[target.start-blocks.start:][:target.getLength()]
	if level < checkDevice {
		return content, c.disk.read(file, content, target.start)
	}
	count, err := file.ReadUncached(buffer[:blocks.getLength()], int64(blocks.start))
	if count < int(target.end-blocks.start) { // Otherwise the file may end within the last block.
		return content, err
	}
	c.disk.countRead(target.getLength())
	return content, nil
}
