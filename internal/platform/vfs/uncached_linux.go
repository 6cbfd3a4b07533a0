package vfs

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxFolioBytes is the largest unit of the page cache. An eviction skips a unit that it covers only in part.
const maxFolioBytes = 2 << 20

// directBuffers holds *[]byte values of any size.
var directBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (f osFile) ReadUncached(buffer []byte, offset int64) (int, error) {
	return f.readDirect(buffer, offset, f.fs.needsEviction)
}

// readDirect uses O_DIRECT on a descriptor of its own, because the flag would also apply to the other users of f.
func (f osFile) readDirect(buffer []byte, offset int64, shouldEvict bool) (int, error) {
	if shouldEvict {
		start := offset &^ (maxFolioBytes - 1)
		f.giveAdvice(start, (offset+int64(len(buffer))-start+maxFolioBytes)&^(maxFolioBytes-1), unix.FADV_DONTNEED)
	}
	direct, err := f.fs.openFile(f.name, os.O_RDONLY|unix.O_DIRECT)
	if errors.Is(err, unix.EINVAL) {
		return f.ReadAt(buffer, offset)
	} else if err != nil {
		return 0, err
	}
	defer direct.Close()
	expected, expectedErr := f.Stat()
	actual, actualErr := direct.Stat()
	if err := cmp.Or(expectedErr, actualErr); err != nil {
		return 0, err
	} else if actual.ID != expected.ID {
		return 0, fmt.Errorf("another file has replaced %s: %w", f.Name(), fs.ErrNotExist)
	}
	return direct.readAligned(buffer, offset)
}

// readAligned is ReadAt through whole blocks at an aligned address, as O_DIRECT requires.
func (f osFile) readAligned(buffer []byte, offset int64) (int, error) {
	start := RoundDown(offset)
	skippedBytes, length := int(offset-start), int(RoundUp(offset+int64(len(buffer)))-start)
	pooled := directBuffers.Get().(*[]byte)
	defer directBuffers.Put(pooled)
	if len(*pooled) < length+BlockSize {
		*pooled = make([]byte, length+BlockSize)
	}
	blocks := (*pooled)[-uintptr(unsafe.Pointer(&(*pooled)[0]))%BlockSize:][:length]
	var readBytes int
	err := f.runSystemCall("read", func(descriptor int) error {
		for readBytes < length && readBytes%BlockSize == 0 { // Only the end of the file gives a partial block.
			count, err := unix.Pread(descriptor, blocks[readBytes:], start+int64(readBytes))
			if count <= 0 {
				return err
			}
			readBytes += count
		}
		return nil
	})
	count := copy(buffer, blocks[min(skippedBytes, readBytes):readBytes])
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}
