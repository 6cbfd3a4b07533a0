package prunelog

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	// A block counts as damaged after blockReadCount failed reads, from badBlockTimeout after Open, if another block of its file is readable.
	blockReadCount  = 12
	badBlockTimeout = 2 * time.Second
	// badFileTimeout applies if no block is readable, which also happens while a whole device is unavailable.
	badFileTimeout = time.Hour
)

// readForRecovery returns the content of source, with zeros for the blocks that count as damaged, and whether there are any.
// Btrfs reports a flipped bit as a read error. Any error that may yet be transient is returned.
func (l *Log) readForRecovery(source source) (content []byte, hasBadBlocks bool, err error) {
	content, err = source.readPrefix(MaxFileSize + 1)
	elapsed := l.runtime.Now().Sub(l.openInstant)
	if err == nil || elapsed < badBlockTimeout || errors.Is(err, fs.ErrPermission) || diskhealth.IsResourceShortage(err) {
		return content, false, err
	}
	content, goodCount, badCount := readBlocks(l.fs, source.name)
	if goodCount == 0 && elapsed < badFileTimeout {
		return nil, false, err
	}
	return content, badCount > 0, nil
}

// readBlocks reads name from the device one block at a time. A file that cannot be opened counts as one bad block.
func readBlocks(filesystem vfs.FS, name string) (content []byte, goodCount, badCount int) {
	file, err := filesystem.Open(name)
	if err != nil {
		return nil, 0, 1
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, 0, 1
	}
	content = make([]byte, min(info.Size, MaxFileSize+1))
	for block := range slices.Chunk(content, vfs.BlockSize) {
		for range blockReadCount {
			if _, err = file.ReadUncached(block, int64(goodCount+badCount)*vfs.BlockSize); err == nil {
				break
			}
		}
		if err == nil {
			goodCount++
		} else {
			clear(block)
			badCount++
		}
	}
	return content, goodCount, badCount
}
