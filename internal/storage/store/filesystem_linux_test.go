package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/vfstest"
)

// fillVolume opens a store on volume, and uploads 48 MB of mixed sizes, which it returns in key order.
func fillVolume(t *testing.T, volume *vfstest.Volume, options Options) (*Store, []record.Record) {
	directory := filepath.Join(volume.Path, "data")
	requireNoError(t, os.Mkdir(directory, 0o700))
	s := openRealStore(t, directory, options)
	records := slices.Concat(makeEqualRecords(1, 2000, 2000), makeEqualRecords(2, 180, 200_000), makeEqualRecords(3, 2, record.MaxSize))
	putConcurrently(t, s, records, 64)
	if !options.ArrivalOrder { // The copies of a running sort would distort the free space.
		waitUntil(t, func() bool {
			s.catalog.Mutex.RLock()
			defer s.catalog.Mutex.RUnlock()
			return measureUnsortedBytes(s) < s.catalog.GetIndex().GetBytes()/2 && s.compactor.GetProgress().PendingRewriteBytes == 0
		})
	}
	return s, sortRecords(records)
}

// pruneRecords does the disk work of pruning: it creates a log file, removes records, and waits until s reports their space as freed.
func pruneRecords(t *testing.T, s *Store, records []record.Record) (removedBytes int64) {
	requireNoError(t, s.account.RetryWithReserve(func() error {
		return errors.Join(s.disk.FS.MakeDirectory("log"), vfs.ReplaceFile(s.disk.FS, "log/first", make([]byte, 100_000)))
	}))
	storedBytes := s.GetStats().RecordBytes
	requireNoError(t, s.Remove(getKeys(records)).Commit())
	s.EndRemovals()
	waitUntil(t, func() bool { return s.GetStats().UnreclaimedBytes == 0 || s.GetFailure() != nil })
	requireNoError(t, s.GetFailure())
	return storedBytes - s.GetStats().RecordBytes
}

// measureFreeBytes returns the result of getFreeBytes, with the space that the ballast on volume holds.
func measureFreeBytes(t *testing.T, volume *vfstest.Volume, getFreeBytes func() int64) int64 {
	freeBytes := getFreeBytes()
	paths, err := filepath.Glob(filepath.Join(volume.Path, "data", "reserve*"))
	requireNoError(t, err)
	for _, path := range paths {
		info, err := os.Stat(path)
		requireNoError(t, err)
		freeBytes += info.Size()
	}
	return freeBytes
}

func requireRecords(t *testing.T, s *Store, records []record.Record) {
	t.Helper()
	for _, expected := range records {
		if data, err := s.Get(expected.Key); err != nil || !bytes.Equal(data, expected.Data) {
			t.Fatalf("Get(%s) = %d bytes, %v, expected %d bytes", expected.Key, len(data), err, len(expected.Data))
		}
	}
}

func TestFreedSpaceReturnsToFilesystem(t *testing.T) {
	t.Run("sorted", func(t *testing.T) { checkFreedSpace(t, Options{}) })
	t.Run("unsorted", func(t *testing.T) { checkFreedSpace(t, Options{ArrivalOrder: true}) })
}

func checkFreedSpace(t *testing.T, options Options) {
	for _, testCase := range []struct {
		typeName, resource string
		exhaust            func(*vfstest.Volume)
		mkfsArguments      []string
	}{
		{"ext4", "nothing", func(*vfstest.Volume) {}, []string{"-b", "4096"}},
		{"ext4", "blocks", (*vfstest.Volume).ExhaustBlocks, []string{"-b", "4096"}},
		{"ext4", "inodes", (*vfstest.Volume).ExhaustInodes, []string{"-b", "4096", "-N", "128"}},
		{"ext4", "nothing, with 64 KiB clusters", func(*vfstest.Volume) {}, []string{"-b", "4096", "-O", "bigalloc", "-C", "65536"}},
		{"xfs", "nothing", func(*vfstest.Volume) {}, nil},
		{"xfs", "blocks", (*vfstest.Volume).ExhaustBlocks, nil},
		{"btrfs", "nothing", func(*vfstest.Volume) {}, nil},
		{"btrfs", "blocks", (*vfstest.Volume).ExhaustBlocks, nil},
		{"btrfs", "metadata", (*vfstest.Volume).ExhaustMetadata, nil},
	} {
		t.Run(testCase.typeName+" out of "+testCase.resource, func(t *testing.T) {
			t.Parallel()
			volume := vfstest.Mount(t, testCase.typeName, 400<<20, testCase.mkfsArguments...)
			s, records := fillVolume(t, volume, options)
			testCase.exhaust(volume)
			requireNoError(t, s.disk.FS.SyncFreedSpace())
			getFreeBytes := volume.GetFreeBytes
			if testCase.resource == "metadata" { // The store releases and restores a part of the ballast, which changes the metadata by megabytes.
				getFreeBytes = volume.GetFreeDataBytes
			}
			freeBytes, usedBytes := measureFreeBytes(t, volume, getFreeBytes), s.account.GetUsedBytes()

			removedBytes := pruneRecords(t, s, records[:len(records)/3])
			time.Sleep(50 * time.Millisecond) // XFS frees an unlinked file in a background worker.

			const toleranceBytes = 1 << 20 // the log file, partial blocks and metadata
			freedBytes, reportedBytes := measureFreeBytes(t, volume, getFreeBytes)-freeBytes, usedBytes-s.account.GetUsedBytes()
			if freedBytes < max(removedBytes, reportedBytes)-toleranceBytes {
				t.Errorf("statvfs got %d bytes back, expected the %d removed and the %d reported", freedBytes, removedBytes, reportedBytes)
			}
			requireRecords(t, s, records[len(records)/3:])
			if testCase.resource == "blocks" {
				requireNoError(t, s.Put(quota.PriorityClient, makeRecords(4, record.MaxSize)))
			}
		})
	}
}

// TestPruningWithoutFreeDescriptors is not parallel, because it takes every descriptor of the process.
func TestPruningWithoutFreeDescriptors(t *testing.T) {
	s, records := openRealStore(t, t.TempDir(), Options{SegmentBytes: minSegmentBytes}), makeEqualRecords(1, 3000, 2000)
	putConcurrently(t, s, records, 32)
	records = sortRecords(records)

	var limit syscall.Rlimit
	requireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 512, Max: limit.Max}))
	defer func() { requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
	for {
		file, err := os.Open(os.DevNull)
		if errors.Is(err, syscall.EMFILE) {
			break
		}
		requireNoError(t, err)
		defer file.Close()
	}

	requireRecords(t, s, records) // The file cache must not keep the spare descriptors.
	pruneRecords(t, s, records[:1000])
	requireRecords(t, s, records[1000:])
}

// XFS allocates spare blocks after a file that grows, and frees them only at the first close of any descriptor.
func TestSealedSegmentsKeepNoSpareBlocksOnXFS(t *testing.T) {
	s := openRealStore(t, vfstest.Mount(t, "xfs", 400<<20).Path, Options{ArrivalOrder: true})
	records := makeEqualRecords(1, 25, 200_000)
	putConcurrently(t, s, records[:5], 1)
	measureRealStore(t, s) // It opens and closes the segment.
	putConcurrently(t, s, records[5:], 1)
	s.lanes[laneClientLarge].seal()
	if allocatedBytes, recordBytes := measureRealStore(t, s), s.GetStats().RecordBytes; allocatedBytes > recordBytes*101/100 {
		t.Errorf("%d bytes allocated for %d record bytes, expected at most 1%% more", allocatedBytes, recordBytes)
	}
}

func TestOpenSegmentsKeepNoSpareBlocksOnXFS(t *testing.T) {
	volume := vfstest.Mount(t, "xfs", 4<<30)
	s := openRealStore(t, volume.Path, Options{ArrivalOrder: true})
	putConcurrently(t, s, makeEqualRecords(1, 5, record.MaxSize), 1)
	info, err := s.disk.FS.Stat(s.lanes[laneClientLarge].target.Name) // Closing a descriptor would free the spare blocks.
	if requireNoError(t, err); info.AllocatedBytes > info.Size*101/100 {
		t.Errorf("%d bytes allocated for an open segment of %d bytes, expected at most 1%% more", info.AllocatedBytes, info.Size)
	}
}
