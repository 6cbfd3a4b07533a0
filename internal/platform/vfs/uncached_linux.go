package vfs

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// maxFolioBytes is the largest unit of the page cache. An eviction skips a unit that it covers only in part.
const maxFolioBytes = 2 << 20

func (f osFile) ReadUncached(buffer []byte, offset int64) (int, error) {
	return f.readDirect(buffer, offset, f.fs.needsEviction)
}

// readDirect uses O_DIRECT on a second descriptor, because the flag would also apply to the other users of f.
func (f osFile) readDirect(buffer []byte, offset int64, shouldEvict bool) (int, error) {
	if shouldEvict {
		start := offset &^ (maxFolioBytes - 1)
		f.giveAdvice(start, (offset+int64(len(buffer))-start+maxFolioBytes)&^(maxFolioBytes-1), unix.FADV_DONTNEED)
	}
	if kept := f.direct.Load(); kept != nil {
		return kept.readAligned(buffer, offset)
	}
	direct, err := f.openDirect()
	if errors.Is(err, unix.EINVAL) && shouldEvict {
		return f.ReadAt(buffer, offset)
	} else if errors.Is(err, unix.EINVAL) {
		return f.readDirect(buffer, offset, true)
	} else if err != nil {
		return 0, err
	}
	if IsShortOfDescriptors() || !f.direct.CompareAndSwap(nil, &direct) {
		defer direct.Close()
	}
	return direct.readAligned(buffer, offset)
}

func (f osFile) openDirect() (osFile, error) {
	direct, err := f.fs.openFile(f.name, os.O_RDONLY|unix.O_DIRECT)
	if err != nil {
		return direct, err
	}
	expected, expectedErr := f.Stat()
	actual, actualErr := direct.Stat()
	err = cmp.Or(expectedErr, actualErr)
	if err == nil && actual.ID != expected.ID {
		err = fmt.Errorf("another file has replaced %s: %w", f.Name(), fs.ErrNotExist)
	}
	if err != nil {
		return direct, errors.Join(err, direct.Close())
	}
	return direct, nil
}

// readAligned is ReadAt through whole blocks at an aligned address, as O_DIRECT requires.
func (f osFile) readAligned(buffer []byte, offset int64) (count int, err error) {
	if offset%BlockSize == 0 && len(buffer)%BlockSize == 0 && getPadding(buffer, BlockSize) == 0 {
		count, err = f.readBlocks(buffer, offset)
	} else {
		start := RoundDown(offset)
		blocks := NewAlignedBuffer(RoundUp(offset+int64(len(buffer))) - start)
		count, err = f.readBlocks(blocks, start)
		count = copy(buffer, blocks[min(int(offset-start), count):count])
	}
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (f osFile) readBlocks(blocks []byte, offset int64) (readBytes int, err error) {
	err = f.runSystemCall("read", func(descriptor int) error {
		for readBytes < len(blocks) && readBytes%BlockSize == 0 { // Only the end of the file gives a partial block.
			count, err := unix.Pread(descriptor, blocks[readBytes:], offset+int64(readBytes))
			if count <= 0 {
				return err
			}
			readBytes += count
		}
		return nil
	})
	return readBytes, err
}
