package store

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"sort"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// inodesPerSeek is the number of inodes of one directory that a filesystem is assumed to read together.
const inodesPerSeek = 32

var zeroBlock [vfs.BlockSize]byte

// diskCounts is the work of a hard disk.
type diskCounts struct{ seekCount, readBytes, writtenBytes int64 }

func (c diskCounts) subtract(earlier diskCounts) diskCounts {
	return diskCounts{c.seekCount - earlier.seekCount, c.readBytes - earlier.readBytes, c.writtenBytes - earlier.writtenBytes}
}

func (c diskCounts) getSeconds() float64 {
	return float64(c.seekCount)/150 + float64(c.readBytes+c.writtenBytes)/150e6
}

// seekFS counts the seeks of a hard disk without a page cache. It stores no leading or trailing zeros of a block, so that a terabyte
// of zero-filled records fits in memory. A file gets its blocks at the next Sync or Allocate, after all earlier ones, so files that
// grow at the same time are fragmented. An fsync, an unlink and a hole each take one seek for metadata. It cannot crash.
type seekFS struct {
	*memfs.FS
	diskCounts
	// maxSkipBytes is the longest gap that passes under the head in less than a seek.
	maxSkipBytes                int64
	canPunchHoles               bool
	files                       map[string]*seekFile
	head, nextAddress           int64
	allocatedBytes, loadedCount int64
}

// placedExtent maps the bytes of a file from offset to a disk address.
type placedExtent struct{ offset, address int64 }

// sparseBlock is a block that has zeros except for content at start.
type sparseBlock struct {
	start   int
	content []byte
}

func (b sparseBlock) expand() (block [vfs.BlockSize]byte) {
	copy(block[b.start:], b.content)
	return block
}

type seekFile struct {
	fs          *seekFS
	info        vfs.FileInfo
	blocks      map[int64]sparseBlock
	extents     []placedExtent
	placedBytes int64
	// dirtyStart and dirtyEnd span the writes since the last Sync.
	dirtyStart, dirtyEnd int64
	isLoaded             bool
}

func newSeekFS(canPunchHoles bool) *seekFS {
	return &seekFS{FS: memfs.New(1), maxSkipBytes: 1e6, canPunchHoles: canPunchHoles, files: map[string]*seekFile{}}
}

// moveHeadAway makes the next access to a file take a seek.
func (s *seekFS) moveHeadAway() { s.head = -2 * s.maxSkipBytes }

func (s *seekFS) seekToMetadata() {
	s.seekCount++
	s.moveHeadAway()
}

// forgetInodes makes the next use of each file read its inode.
func (s *seekFS) forgetInodes() {
	for _, file := range s.files {
		file.isLoaded = false
	}
}

func (*seekFS) CheckDeviceReads() error { return nil }

func (s *seekFS) CanPunchHoles() bool { return s.canPunchHoles }

func (s *seekFS) Create(name string) (vfs.File, error) {
	if err := disk.CreateEmptyFile(s.FS, name); err != nil {
		return nil, err
	}
	info, err := s.FS.Stat(name)
	s.dropFile(name)
	s.files[name] = &seekFile{fs: s, info: info, blocks: map[int64]sparseBlock{}, isLoaded: true}
	return s.files[name], err
}

func (s *seekFS) Open(name string) (vfs.File, error) {
	_, err := s.Stat(name)
	return s.files[name], err
}

func (s *seekFS) Stat(name string) (vfs.FileInfo, error) {
	file := s.files[name]
	if file == nil {
		return s.FS.Stat(name)
	}
	if !file.isLoaded {
		if file.isLoaded, s.loadedCount = true, s.loadedCount+1; s.loadedCount%inodesPerSeek == 1 {
			s.seekToMetadata()
		}
	}
	return file.info, nil
}

func (s *seekFS) dropFile(name string) {
	if file := s.files[name]; file != nil {
		file.addAllocation(-file.info.AllocatedBytes)
		delete(s.files, name)
	}
}

func (s *seekFS) Remove(name string) error {
	s.seekToMetadata()
	s.dropFile(name)
	return s.FS.Remove(name)
}

func (s *seekFS) Rename(oldName, newName string) error {
	s.dropFile(newName)
	s.files[newName] = s.files[oldName]
	delete(s.files, oldName)
	return s.FS.Rename(oldName, newName)
}

func (s *seekFS) SyncDirectory(directory string) error {
	s.seekToMetadata()
	return s.FS.SyncDirectory(directory)
}

func (f *seekFile) addAllocation(bytes int64) {
	f.info.AllocatedBytes += bytes
	f.fs.allocatedBytes += bytes
}

func (f *seekFile) setSize(size int64) {
	f.addAllocation(vfs.RoundUp(size) - vfs.RoundUp(f.info.Size))
	f.info.Size = size
}

func (f *seekFile) placeBlocks() {
	if end := vfs.RoundUp(f.info.Size); end > f.placedBytes {
		f.extents = append(f.extents, placedExtent{f.placedBytes, f.fs.nextAddress})
		f.fs.nextAddress, f.placedBytes = f.fs.nextAddress+end-f.placedBytes, end
	}
}

// moveHead passes over the placed bytes from start to end.
func (f *seekFile) moveHead(start, end int64) {
	end = min(end, f.placedBytes)
	for index := sort.Search(len(f.extents), func(index int) bool { return f.extents[index].offset > start }) - 1; start < end; index++ {
		address, length := f.extents[index].address+start-f.extents[index].offset, end-start
		if index+1 < len(f.extents) {
			length = min(length, f.extents[index+1].offset-start)
		}
		if gap := address - f.fs.head; gap < 0 || gap > f.fs.maxSkipBytes {
			f.fs.seekCount++
		} else {
			f.fs.readBytes += gap
		}
		f.fs.head, start = address+length, start+length
	}
}

func (f *seekFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if available := max(0, f.info.Size-offset); available < int64(len(buffer)) {
		buffer, err = buffer[:available], io.EOF
	}
	clear(buffer)
	end := offset + int64(len(buffer))
	for start := offset; start < end; start = vfs.RoundUp(start + 1) {
		if stored, isStored := f.blocks[vfs.RoundDown(start)]; isStored {
			block := stored.expand()
			copy(buffer[start-offset:], block[start%vfs.BlockSize:])
		}
	}
	f.moveHead(offset, end)
	f.fs.readBytes += end - offset
	return len(buffer), err
}

func (f *seekFile) ReadUncached(buffer []byte, offset int64) (int, error) {
	return f.ReadAt(buffer, offset)
}

func (f *seekFile) WriteAt(buffer []byte, offset int64) (int, error) {
	end := offset + int64(len(buffer))
	for start := offset; start < end; start = vfs.RoundUp(start + 1) {
		part := buffer[start-offset : min(end, vfs.RoundUp(start+1))-offset]
		if previous, isStored := f.blocks[vfs.RoundDown(start)]; isStored || !bytes.Equal(part, zeroBlock[:len(part)]) {
			block := previous.expand()
			copy(block[start%vfs.BlockSize:], part)
			content := bytes.TrimLeft(block[:], "\x00")
			f.blocks[vfs.RoundDown(start)] = sparseBlock{len(block) - len(content), slices.Clone(bytes.TrimRight(content, "\x00"))}
		}
	}
	if f.dirtyEnd == 0 {
		f.dirtyStart = offset
	}
	f.dirtyEnd = max(f.dirtyEnd, end)
	f.setSize(max(f.info.Size, end))
	f.fs.writtenBytes += end - offset
	return len(buffer), nil
}

func (f *seekFile) Sync() error {
	f.placeBlocks()
	f.moveHead(f.dirtyStart, f.dirtyEnd)
	f.dirtyEnd = 0
	f.fs.seekToMetadata()
	return nil
}

func (f *seekFile) Truncate(size int64) error {
	maps.DeleteFunc(f.blocks, func(offset int64, _ sparseBlock) bool { return offset >= size })
	f.setSize(size)
	return nil
}

func (f *seekFile) PunchHole(_, length int64) error {
	f.addAllocation(-length)
	f.fs.seekToMetadata()
	return nil
}

func (f *seekFile) Allocate(size int64) error {
	f.setSize(max(f.info.Size, size))
	f.placeBlocks()
	return nil
}

func (f *seekFile) Stat() (vfs.FileInfo, error) { return f.info, nil }
func (*seekFile) ReserveMetadata(int64) error   { return nil }
func (*seekFile) DisableReadahead()             {}
func (*seekFile) Prefetch(_, _ int64)           {}
func (*seekFile) Close() error                  { return nil }
