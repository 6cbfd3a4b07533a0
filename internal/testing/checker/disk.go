package checker

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
)

// The parts of a data directory that the checker reads.
const (
	storeDirectoryName = "store"
	logDirectoryName   = "prune-log"
)

// What a store may allocate beyond the bytes of the records that it must hold. See docs/storage.md.
const (
	recordOverheadBytes = 128
	storeOverheadBytes  = 256 << 10
	storeSlackDivisor   = 32
	blockSize           = 4096
)

// DiskScan is what the checker itself finds in the files of a store.
type DiskScan struct {
	// Keys are the corpus records whose bytes are intact in some file, deleted or not.
	Keys []Hash `json:"keys"`
	// HeldCount and HeldBytes describe those that are not surplus, each counted once.
	HeldCount int64 `json:"held_count"`
	HeldBytes int64 `json:"held_bytes"`
	// SurplusBlockCount is the number of filesystem blocks that hold nothing but surplus records and the headers between them.
	SurplusBlockCount int `json:"surplus_block_count"`
	// AllocatedBytes is the size of the filesystem blocks of all files.
	AllocatedBytes int64 `json:"allocated_bytes"`
}

// findUnreclaimed describes space that the node should have returned to the filesystem, if there is any.
func (s *DiskScan) findUnreclaimed() string {
	if s.SurplusBlockCount > 0 {
		return fmt.Sprintf("the store's files still have %d blocks that hold only surplus records", s.SurplusBlockCount)
	}
	if limit := s.HeldBytes + s.HeldBytes/storeSlackDivisor + s.HeldCount*recordOverheadBytes + storeOverheadBytes; s.AllocatedBytes > limit {
		return fmt.Sprintf("the store allocates %d bytes for %d records of %d bytes, expected at most %d", s.AllocatedBytes, s.HeldCount, s.HeldBytes, limit)
	}
	return ""
}

// walkFiles calls visit for each regular file under root. It skips files that a running node removes meanwhile.
func walkFiles(root string, visit func(path string, info fs.FileInfo) error) error {
	return filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			err = visit(path, info)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// storedCopy locates the bytes of a record in a file.
type storedCopy struct {
	key          Hash
	path         string
	offset, size int
}

// locateRecords returns the intact corpus records in the store of dataDirectory, and the bytes that the store's files allocate.
func locateRecords(dataDirectory string, records corpus) (copies []storedCopy, allocatedBytes int64, err error) {
	err = walkFiles(filepath.Join(dataDirectory, storeDirectoryName), func(path string, info fs.FileInfo) error {
		content, err := os.ReadFile(path)
		allocatedBytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		records.findRecords(content, func(offset int, data []byte) {
			copies = append(copies, storedCopy{sha256.Sum256(data), path, offset, len(data)})
		})
		return err
	})
	return copies, allocatedBytes, err
}

// scanDisk searches the store of node, whose surplus is every record with a close group among members that excludes it.
func scanDisk(node process, members layout, records corpus) (*DiskScan, error) {
	copies, allocatedBytes, err := locateRecords(node.DataDirectory, records)
	scan, seen := &DiskScan{AllocatedBytes: allocatedBytes}, map[Hash]bool{}
	var run storedCopy // consecutive surplus records
	countBlocks := func() int { return max(0, (run.offset+run.size)/blockSize-(run.offset+blockSize-1)/blockSize) }
	for _, stored := range copies {
		isHeld := members.isInGroup(node.Position, stored.key)
		if !isHeld && stored.path == run.path && stored.offset <= run.offset+run.size+recordOverheadBytes {
			run.size = stored.offset + stored.size - run.offset
		} else if !isHeld {
			scan.SurplusBlockCount += countBlocks()
			run = stored
		}
		if seen[stored.key] {
			continue
		}
		seen[stored.key], scan.Keys = true, append(scan.Keys, stored.key)
		if isHeld {
			scan.HeldCount++
			scan.HeldBytes += int64(stored.size)
		}
	}
	scan.SurplusBlockCount += countBlocks()
	return scan, err
}

// corruptRecords alters one byte in each of up to count random records, and returns their keys.
func corruptRecords(dataDirectory string, records corpus, count int, random *rand.Rand) (keys []Hash, err error) {
	copies, _, err := locateRecords(dataDirectory, records)
	if err != nil {
		return nil, err
	}
	for _, index := range random.Perm(len(copies))[:min(count, len(copies))] {
		stored := copies[index]
		if err := invertByte(stored.path, int64(stored.offset+random.IntN(stored.size))); err == nil {
			keys = append(keys, stored.key)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return keys, err
		}
	}
	return keys, nil
}

func invertByte(path string, offset int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var value [1]byte
	if _, err := file.ReadAt(value[:], offset); err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{^value[0]}, offset)
	return err
}

// destroySegments calls destroyFile for a random half, rounded up, of the store's files that hold records.
func destroySegments(dataDirectory string, records corpus, random *rand.Rand, destroyFile func(path string) error) error {
	copies, _, err := locateRecords(dataDirectory, records)
	var paths []string
	for _, stored := range copies {
		if len(paths) == 0 || paths[len(paths)-1] != stored.path {
			paths = append(paths, stored.path)
		}
	}
	for _, index := range random.Perm(len(paths))[:(len(paths)+1)/2] {
		if fileErr := destroyFile(paths[index]); !errors.Is(fileErr, fs.ErrNotExist) {
			err = errors.Join(err, fileErr)
		}
	}
	return err
}
