package memfs

import (
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// sectorSize is the unit that a power loss writes entirely or not at all.
const sectorSize = 512

// block is immutable once it is part of a content, so that contents share blocks.
type block [vfs.BlockSize]byte

var zeroBlock = new(block)

// content is one version of a file. A nil or missing block is a hole. Bytes past size are zero.
type content struct {
	size   int64
	blocks []*block
}

func (c content) clone() content { return content{c.size, slices.Clone(c.blocks)} }

func (c content) getBlock(index int64) *block {
	if index < int64(len(c.blocks)) {
		return c.blocks[index]
	}
	return nil
}

func (c content) getBytes(index int64) *block {
	if found := c.getBlock(index); found != nil {
		return found
	}
	return zeroBlock
}

type inode struct {
	number           uint64
	changeCount      int64
	isDirectory      bool
	current, durable content
	allocatedBytes   int64  // of current
	referenceCount   int    // directory entries and open files
	isCached         []bool // by block index
}

func (n *inode) clone() *inode {
	return &inode{number: n.number, changeCount: n.changeCount, isDirectory: n.isDirectory, current: n.current.clone(), durable: n.durable.clone(), allocatedBytes: n.allocatedBytes}
}

func (n *inode) getInfo() vfs.FileInfo {
	return vfs.FileInfo{ID: vfs.FileID{Inode: n.number}, Size: n.current.size, AllocatedBytes: n.allocatedBytes, ChangeTime: n.changeCount}
}

// dropUnsynced reverts each unsynced change for which keep returns false, and makes the result durable.
func (n *inode) dropUnsynced(keep func() bool) {
	result := content{size: n.durable.size}
	if keep() {
		result.size = n.current.size
	}
	n.allocatedBytes = 0
	for index := range vfs.RoundUp(result.size) / vfs.BlockSize {
		survivor := n.durable.getBlock(index)
		if current := n.current.getBlock(index); current != survivor && keep() {
			survivor = current
			if current != nil && current != zeroBlock {
				survivor = new(*current)
				for start := 0; start < vfs.BlockSize; start += sectorSize {
					if !keep() {
						copy(survivor[start:start+sectorSize], n.durable.getBytes(index)[start:])
					}
				}
			}
		}
		if survivor != nil {
			n.allocatedBytes += vfs.BlockSize
		}
		result.blocks = append(result.blocks, survivor)
	}
	result.clearTail()
	n.current, n.durable = result, result.clone()
}

// clearTail zeroes the part of the last block that lies past the size.
func (c content) clearTail() {
	index, length := c.size/vfs.BlockSize, c.size%vfs.BlockSize
	if last := c.getBlock(index); last != nil {
		c.blocks[index] = new(block)
		copy(c.blocks[index][:length], last[:])
	}
}

type file struct {
	fs         *FS
	name       string
	inode      *inode
	generation int // differs from that of fs once the file is closed
}

func (f *file) run(operation Operation, body func() error) error {
	return f.fs.run(operation, f.name, func() error {
		if f.generation != f.fs.generation {
			return fs.ErrClosed
		}
		return body()
	})
}

func (f *file) addAllocation(bytes int64) {
	f.inode.allocatedBytes += bytes
	f.fs.allocatedBytes += bytes
}

// setBlock replaces the block at index, unless that needs space beyond the limit.
func (f *file) setBlock(index int64, replacement *block) error {
	current := &f.inode.current
	if current.getBlock(index) == nil {
		if f.fs.allocatedBytes > f.fs.limitBytes-vfs.BlockSize {
			return syscall.ENOSPC
		}
		f.addAllocation(vfs.BlockSize)
	}
	for int64(len(current.blocks)) <= index {
		current.blocks = append(current.blocks, nil)
	}
	current.blocks[index] = replacement
	f.inode.markCached(index)
	f.inode.changeCount++
	return nil
}

func (f *file) freeBlocks(firstIndex, endIndex int64) {
	f.inode.changeCount++
	blocks := f.inode.current.blocks
	for index := firstIndex; index < min(endIndex, int64(len(blocks))); index++ {
		if blocks[index] != nil {
			blocks[index] = nil
			f.addAllocation(-vfs.BlockSize)
		}
	}
}

func (f *file) resize(size int64) {
	current := &f.inode.current
	f.freeBlocks(vfs.RoundUp(size)/vfs.BlockSize, int64(len(current.blocks)))
	current.size = size
	current.clearTail()
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) { return f.read(buffer, offset, true) }

func (f *file) ReadUncached(buffer []byte, offset int64) (int, error) {
	return f.read(buffer, offset, false)
}

func (f *file) read(buffer []byte, offset int64, usesCache bool) (count int, err error) {
	err = f.run(OperationRead, func() error {
		if offset < 0 {
			return syscall.EINVAL
		}
		current := f.inode.current
		available := buffer[:max(0, min(int64(len(buffer)), current.size-offset))]
		if len(available) == 0 {
			return nil
		}
		usesCache = usesCache || f.fs.hasOnlyCachedReads
		endIndex, err := f.fs.loadBlocks(f.inode, offset/vfs.BlockSize, vfs.RoundUp(offset+int64(len(available)))/vfs.BlockSize, usesCache)
		available = available[:max(0, min(int64(len(available)), endIndex*vfs.BlockSize-offset))]
		for count < len(available) {
			position := offset + int64(count)
			count += copy(available[count:], current.getBytes(position / vfs.BlockSize)[position%vfs.BlockSize:])
		}
		return err
	})
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (f *file) WriteAt(buffer []byte, offset int64) (count int, err error) {
	err = f.run(OperationWrite, func() error {
		if offset < 0 {
			return syscall.EINVAL
		}
		current := &f.inode.current
		for count < len(buffer) {
			position := offset + int64(count)
			replacement := new(*current.getBytes(position / vfs.BlockSize))
			length := copy(replacement[position%vfs.BlockSize:], buffer[count:])
			if err := f.setBlock(position/vfs.BlockSize, replacement); err != nil {
				return err
			}
			count += length
			current.size = max(current.size, offset+int64(count))
		}
		return nil
	})
	return count, err
}

func (f *file) Sync() error {
	err := f.fs.intercept(OperationSync, f.name)
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if err == nil && f.inode.hasUnsyncedChanges() {
		err = f.fs.writeDevice()
	}
	switch {
	case f.generation != f.fs.generation:
		err = fs.ErrClosed
	case err == nil:
		f.inode.durable = f.inode.current.clone()
		return nil
	default:
		f.fs.allocatedBytes -= f.inode.allocatedBytes
		f.inode.dropUnsynced(f.fs.drawSurvival())
		f.fs.allocatedBytes += f.inode.allocatedBytes
	}
	return &fs.PathError{Op: string(OperationSync), Path: f.name, Err: err}
}

func (f *file) Truncate(size int64) error {
	return f.run(OperationTruncate, func() error {
		if size < 0 {
			return syscall.EINVAL
		}
		f.resize(size)
		return nil
	})
}

func (f *file) PunchHole(offset, length int64) error {
	return f.run(OperationPunchHole, func() error {
		if offset < 0 || length <= 0 || offset%vfs.BlockSize != 0 || length%vfs.BlockSize != 0 {
			return syscall.EINVAL
		}
		f.freeBlocks(offset/vfs.BlockSize, (offset+length)/vfs.BlockSize)
		return nil
	})
}

func (f *file) Allocate(size int64) error {
	return f.run(OperationAllocate, func() error {
		current := &f.inode.current
		for index := range vfs.RoundUp(size) / vfs.BlockSize {
			if err := f.setBlock(index, current.getBytes(index)); err != nil {
				return err
			}
			current.size = max(current.size, min(size, (index+1)*vfs.BlockSize))
		}
		return nil
	})
}

func (f *file) Stat() (info vfs.FileInfo, err error) {
	err = f.run(OperationStat, func() error {
		info = f.inode.getInfo()
		return nil
	})
	return info, err
}

func (f *file) Close() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if f.generation != f.fs.generation {
		return &fs.PathError{Op: "close", Path: f.name, Err: fs.ErrClosed}
	}
	f.generation = -1
	f.fs.dropReference(f.inode)
	return nil
}
