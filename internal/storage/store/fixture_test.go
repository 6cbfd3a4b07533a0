package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/compaction"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

func makeRecords(seed uint64, sizes ...int) (records []record.Record) {
	var chachaSeed [32]byte
	binary.LittleEndian.PutUint64(chachaSeed[:], seed)
	random := rand.NewChaCha8(chachaSeed)
	for _, size := range sizes {
		data := make([]byte, size)
		_, _ = random.Read(data)
		records = append(records, record.New(data))
	}
	return records
}

func makeEqualRecords(seed uint64, count, size int) []record.Record {
	return makeRecords(seed, slices.Repeat([]int{size}, count)...)
}

func sortRecords(records []record.Record) []record.Record {
	return slices.SortedFunc(slices.Values(records), func(a, b record.Record) int { return a.Key.Compare(b.Key) })
}

func getKeys(records []record.Record) (keys []record.Key) {
	for _, current := range records {
		keys = append(keys, current.Key)
	}
	return keys
}

// measureStore returns the allocated bytes of the store's files, without calling the interceptor of fs.
func measureStore(t *testing.T, fs *memfs.FS) int64 {
	clone := fs.Clone()
	names, err := clone.List(".")
	for _, name := range names {
		if strings.HasPrefix(name, "reserve") {
			err = errors.Join(err, clone.Remove(name))
		}
	}
	if err != nil {
		t.Errorf("remove ballast: %v", err)
	}
	return clone.GetAllocatedBytes()
}

// measureUnsortedBytes returns the live bytes of the arrival segments.
func measureUnsortedBytes(s *Store) (unsortedBytes int64) {
	for _, current := range s.catalog.GetSegments() {
		if current.Kind == segment.KindArrival {
			unsortedBytes += current.GetLiveBytes()
		}
	}
	return unsortedBytes
}

// checkSpace requires a store at rest to have freed everything but its documented overhead, and to be charged for the rest.
func checkSpace(t *testing.T, s *Store, fs *memfs.FS, capacityBytes int64) {
	t.Helper()
	stats, allocatedBytes := s.GetStats(), measureStore(t, fs)
	if stats.UnreclaimedBytes != 0 {
		t.Errorf("UnreclaimedBytes = %d at rest, expected 0", stats.UnreclaimedBytes)
	}
	liveBytes, chargedBytes := stats.RecordBytes+stats.RecordCount*segment.GetStoredBytes(0), 2*vfs.RoundUp(s.catalog.GetLogSize())+s.recovery.GetFooterCacheBytes()+measureSalvageFiles(fs)+2*vfs.BlockSize // with the probe and the ends file
	limit := liveBytes + liveBytes/compaction.WasteDivisor + 2*catalog.MinCheckpointBytes
	for _, current := range s.catalog.GetSegments() {
		limit += segment.EdgeBytes * (2 + current.GetPinnedCount() + int64(len(current.GetFooterSpans())/4))
		chargedBytes += current.GetChargedBytes()
	}
	if allocatedBytes > limit {
		t.Errorf("%d bytes allocated for %d live bytes in %d segments, expected at most %d", allocatedBytes, liveBytes, len(s.catalog.GetSegments()), limit)
	}
	// An open segment is charged for its footer in advance, and a failed footer may leave a block.
	if slack := liveBytes/20 + 8*segment.EdgeBytes; chargedBytes < allocatedBytes-segment.EdgeBytes || chargedBytes > allocatedBytes+slack {
		t.Errorf("%d bytes charged for %d allocated bytes", chargedBytes, allocatedBytes)
	}
	empty, _ := quota.Open(memfs.New(0), capacityBytes)
	if otherBytes := s.account.GetUsedBytes() - chargedBytes; otherBytes != empty.GetUsedBytes() {
		t.Errorf("account has %d bytes beyond the store's charge, expected the ballast's %d", otherBytes, empty.GetUsedBytes())
	}
}

// fixture is a store on an in-memory filesystem in virtual time. Its methods run in a simulated task.
type fixture struct {
	*Store
	t             *testing.T
	scheduler     *simsched.Scheduler
	process       *simsched.Process
	fs            *memfs.FS
	options       Options
	capacityBytes int64
	// lacksHoles makes open use filesystemWithoutHoles.
	lacksHoles bool
}

type filesystemWithoutHoles struct{ vfs.FS }

func (filesystemWithoutHoles) CanPunchHoles() bool { return false }

func runWithStore(t *testing.T, options Options, capacityBytes int64, body func(*fixture)) {
	f := &fixture{t: t, scheduler: simsched.New(1), fs: memfs.New(1), options: options, capacityBytes: capacityBytes}
	defer f.scheduler.Close()
	f.scheduler.Run(24*time.Hour, func(sched.Runtime) {
		f.check(f.open())
		body(f)
	})
}

// check ends the test if err is not nil.
func (f *fixture) check(err error) { panicOnError(err) }

func (f *fixture) open() error {
	f.process = f.scheduler.NewProcess("store")
	account, err := quota.Open(f.fs, f.capacityBytes)
	var filesystem vfs.FS = f.fs
	if f.lacksHoles {
		filesystem = filesystemWithoutHoles{f.fs}
	}
	if err == nil {
		f.Store, err = Open(f.process, filesystem, account, f.options)
	}
	return err
}

func (f *fixture) sleep(duration time.Duration) { sched.Sleep(f.process, duration) }

func (f *fixture) kill() {
	f.process.Crash()
	f.sleep(time.Millisecond)
	f.fs.Kill()
}

func (f *fixture) restart() {
	f.kill()
	f.fs.Crash()
	f.check(f.open())
}

func (f *fixture) reopenWithoutHoles() {
	f.lacksHoles = true
	f.restart()
}

func (f *fixture) forceCheckpoint() {
	f.catalog.RequestCheckpoint()
	f.check(f.catalog.CheckpointLog())
}

func (f *fixture) putEach(records []record.Record) {
	for single := range slices.Chunk(records, 1) {
		f.check(f.Put(quota.PriorityClient, single))
	}
}

func (f *fixture) remove(records []record.Record) { f.check(f.Remove(getKeys(records)).Commit()) }

// countReadable returns how many of records Get returns, and fails the test on wrong bytes.
func (f *fixture) countReadable(records []record.Record) (count int) {
	for _, expected := range records {
		if data, err := f.Get(expected.Key); err == nil && bytes.Equal(data, expected.Data) {
			count++
		} else if err == nil {
			f.t.Errorf("Get(%s) returned wrong bytes", expected.Key)
		}
	}
	return count
}

// checkContent requires the store to hold exactly the distinct records.
func (f *fixture) checkContent(records []record.Record) {
	f.t.Helper()
	if readable, indexed := f.countReadable(records), f.GetStats().RecordCount; readable != len(records) || indexed != int64(len(records)) {
		f.t.Errorf("%d records are readable and %d indexed, expected %d", readable, indexed, len(records))
	}
}

func (f *fixture) listSegments() (names []string) {
	all, err := catalog.ListDirectory(f.fs)
	f.check(err)
	return slices.DeleteFunc(all, func(name string) bool { return path.Ext(name) == "" })
}

// modifyFile durably applies modify to the file name.
func (f *fixture) modifyFile(name string, modify func(vfs.File) error) {
	file, err := f.fs.Open(name)
	f.check(err)
	f.check(modify(file))
	f.check(file.Sync())
	f.check(file.Close())
}

func (f *fixture) flipByte(name string, offset int64) {
	f.modifyFile(name, func(file vfs.File) error {
		var value [1]byte
		_, err := file.ReadAt(value[:], offset)
		f.check(err)
		_, err = file.WriteAt([]byte{^value[0]}, offset)
		return err
	})
}

// countOperations returns the counts, by kind, of the filesystem operations from now on.
func (f *fixture) countOperations() map[memfs.Operation]int {
	counts := map[memfs.Operation]int{}
	f.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
		counts[operation]++
		return nil
	})
	return counts
}
