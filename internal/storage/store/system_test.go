package store

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
)

func requireNoError(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func openRealStore(t testing.TB, directory string, options Options) *Store {
	fs, err := vfs.NewOS(directory)
	requireNoError(t, err)
	fs.MeasureCapabilities()
	fs.AllowCachedReads() // The temporary directory can be on any filesystem.
	account, err := quota.Open(fs, 32<<30)
	requireNoError(t, err)
	s, err := Open(sched.System{}, fs, account, options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, s.Close()) })
	return s
}

// putConcurrently stores each of records by its own client Put.
func putConcurrently(t testing.TB, s *Store, records []record.Record, concurrency int) {
	tasks := sched.NewTaskGroup(sched.System{}, concurrency)
	for single := range slices.Chunk(records, 1) {
		tasks.Go(func() {
			if err := s.Put(quota.PriorityClient, single); err != nil {
				t.Error(err)
			}
		})
	}
	tasks.Wait()
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(5 * time.Minute); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("condition is still false after 5 minutes")
		}
	}
}

// visitFiles calls visit with each file of s.
func visitFiles(t testing.TB, s *Store, visit func(vfs.File)) {
	names, err := catalog.ListDirectory(s.disk.FS)
	requireNoError(t, err)
	for _, name := range names {
		file, err := s.disk.FS.FS.Open(name)
		requireNoError(t, err)
		visit(file)
		requireNoError(t, file.Close())
	}
}

func measureRealStore(t testing.TB, s *Store) (allocatedBytes int64) {
	visitFiles(t, s, func(file vfs.File) {
		info, err := file.Stat()
		requireNoError(t, err)
		allocatedBytes += info.AllocatedBytes
	})
	return allocatedBytes
}
