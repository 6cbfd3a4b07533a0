package store

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestStopFailsTheQueuedPuts(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 20, 1000)
		f.putEach(records[:1])
		f.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationSync {
				f.sleep(time.Second)
			}
			return nil
		})
		tasks, storedCount := sched.NewTaskGroup(f.process, len(records)), 0
		for single := range slices.Chunk(records[1:], 1) {
			tasks.Go(func() {
				if f.Put(quota.PriorityClient, single) == nil {
					storedCount++
				}
			})
			f.sleep(time.Millisecond)
		}
		f.BeginStop()
		if tasks.Wait(); storedCount != 1 {
			t.Errorf("%d puts have succeeded, expected only the one that was writing", storedCount)
		}
		f.check(f.FinishStop())
		f.restart()
		f.checkContent(records[:2])
	})
}

func TestRestartAfterHolesVerifiesNoSegment(t *testing.T) {
	for name, prepareExit := range map[string]func(*fixture){
		"stop": func(f *fixture) {
			f.BeginStop()
			f.check(f.FinishStop())
		},
		"crash": func(f *fixture) { f.sleep(2 * catalog.CatalogInterval) },
	} {
		runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
			records := makeEqualRecords(1, 8, segment.LargeRecordSize)
			f.putEach(records)
			f.lanes[laneClientLarge].seal()
			f.sleep(2 * catalog.CatalogInterval)
			f.remove(records[:1])
			f.sleep(time.Second)
			prepareExit(f)
			f.kill()
			f.check(f.open())
			if readBytes := f.GetStats().BatchReadBytes; readBytes != 0 {
				t.Errorf("the start after a %s has verified %d bytes, expected 0", name, readBytes)
			}
		})
	}
}
