package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/testing/vfstest"
)

// overwriteInImage zeroes each occurrence of pattern below the page cache of volume, and returns their number.
func overwriteInImage(t *testing.T, volume *vfstest.Volume, sizeBytes int, pattern []byte) (count int) {
	file, err := os.OpenFile(volume.ImagePath, os.O_RDWR, 0)
	requireNoError(t, err)
	image, err := unix.Mmap(int(file.Fd()), 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	requireNoError(t, err)
	for rest := image; bytes.Contains(rest, pattern); count++ {
		rest = rest[bytes.Index(rest, pattern):]
		clear(rest[:len(pattern)])
	}
	requireNoError(t, errors.Join(unix.Munmap(image), file.Close()))
	return count
}

func TestPageCacheHidesNoDamageOnRealFilesystems(t *testing.T) {
	for typeName, sizeBytes := range map[string]int{"ext4": 128 << 20, "xfs": 320 << 20, "btrfs": 400 << 20} {
		t.Run(typeName, func(t *testing.T) {
			volume := vfstest.Mount(t, typeName, int64(sizeBytes))
			records := makeEqualRecords(1, len(deviceChecks), 20_000)
			for name, isIntact := range deviceChecks {
				// In a shared store, the replacement of one copy starts a compaction, which writes the others anew.
				directory := filepath.Join(volume.Path, name)
				requireNoError(t, os.Mkdir(directory, 0o700))
				s, stored := openRealStore(t, directory, Options{ArrivalOrder: true}), records[:1]
				requireNoError(t, s.Put(quota.PriorityClient, stored))
				isIntactBefore := isIntact(s, stored)
				requireRecords(t, s, stored)
				count := overwriteInImage(t, volume, sizeBytes, stored[0].Data[10_000:10_016])
				if isIntactAfter := isIntact(s, stored); count == 0 || !isIntactBefore || isIntactAfter {
					t.Errorf("%s: the copy is intact before %d overwrites: %t, and after them: %t; expected true and false", name, count, isIntactBefore, isIntactAfter)
				}
				records = records[1:]
			}
		})
	}
}

// Btrfs keeps a short file in its metadata, whose cache no read bypasses.
func TestMetadataCacheHidesNoDamageOnBtrfs(t *testing.T) {
	const sizeBytes = 256 << 20
	volume := vfstest.Mount(t, "btrfs", sizeBytes)
	s, records := openRealStore(t, volume.Path, Options{}), makeRecords(1, 1000)
	requireNoError(t, s.Put(quota.PriorityClient, records))
	requireNoError(t, s.disk.FS.SyncFreedSpace())
	if overwriteInImage(t, volume, sizeBytes, records[0].Data[500:516]) == 0 {
		t.Fatal("the image does not contain the record")
	}
	s.ReadChunks(getKeys(records), visitEach(func(int, []byte) { t.Error("ReadChunks returned a record that the device has lost") }))
}
