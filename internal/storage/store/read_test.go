package store

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestReadChunksFollowsRecordsThatMoveBetweenChunks(t *testing.T) {
	runWithStore(t, Options{}, 1<<30, func(f *fixture) {
		var kept, removed []record.Record
		records := sortRecords(makeEqualRecords(1, 4*segment.BufferSize/1000, 1000))
		for index := 0; index+1 < len(records); index += 2 {
			kept, removed = append(kept, records[index]), append(removed, records[index+1])
		}
		f.check(f.Put(quota.PriorityRepair, records))
		lastKey, visitCount := kept[len(kept)-1].Key, 0
		initial, _ := f.catalog.FindCopy(lastKey)
		f.ReadChunks(getKeys(kept), func(indexes []int, contents [][]byte) bool {
			if visitCount == 0 { // No block holds only removed records, so the store must rewrite the others.
				f.check(f.Remove(getKeys(removed)).Commit())
				sched.Sleep(f.process, 5*time.Minute)
			}
			for position, index := range indexes {
				if visitCount++; !bytes.Equal(contents[position], kept[index].Data) {
					t.Errorf("ReadChunks returned wrong bytes at index %d", index)
				}
			}
			return true
		})
		if f.catalog.IsIndexed(initial) {
			t.Error("the last record is still at its initial location, expected a rewrite")
		}
		if visitCount != len(kept) {
			t.Errorf("ReadChunks visited %d records, expected %d", visitCount, len(kept))
		}
	})
}

func TestLargeBatchesTakeTurnsByWholeBuffers(t *testing.T) {
	runWithStore(t, Options{SegmentBytes: maxSegmentBytes}, 1<<30, func(f *fixture) {
		batches := [][]record.Record{makeEqualRecords(1, 120, 200_000), makeEqualRecords(2, 120, 200_000)}
		for _, batch := range batches {
			f.putEach(batch)
			f.lanes[laneClientLarge].seal()
		}
		lastName, switchCount := "", 0
		f.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
			if operation == memfs.OperationRead {
				if f.sleep(time.Millisecond); name != lastName {
					lastName, switchCount = name, switchCount+1
				}
			}
			return nil
		})
		tasks := sched.NewTaskGroup(f.process, len(batches))
		for _, batch := range batches {
			tasks.Go(func() { f.ReadBatch(getKeys(batch), func(int, []byte) {}) })
		}
		if tasks.Wait(); switchCount > 6 {
			t.Errorf("two batches of 3 buffers changed the file %d times, expected at most 6", switchCount)
		}

		readBytes, visitCount := f.GetStats().ReadBytes, 0
		f.ReadChunks(getKeys(batches[0]), func([]int, [][]byte) bool {
			visitCount++
			f.sleep(time.Second)
			return false
		})
		if readBytes = f.GetStats().ReadBytes - readBytes; visitCount != 1 || readBytes <= segment.StreamBufferSize || readBytes > 2*segment.StreamBufferSize {
			t.Errorf("a stopped batch had %d visits and read %d bytes, expected 1 visit and two buffers", visitCount, readBytes)
		}
	})
}

// recordingFS records the direct reads of its files, each of which takes 10 ms.
type recordingFS struct {
	vfs.FS
	runtime                       sched.Runtime
	reads                         []segment.Extent
	runningCount, overlappedCount int
}

type recordingFile struct {
	vfs.File
	fs *recordingFS
}

func (r *recordingFS) Open(name string) (vfs.File, error) {
	file, err := r.FS.Open(name)
	return recordingFile{file, r}, err
}

func (f recordingFile) ReadUncached(buffer []byte, offset int64) (int, error) {
	f.fs.reads = append(f.fs.reads, segment.Extent{Start: uint32(offset), End: uint32(offset) + uint32(len(buffer))})
	f.fs.overlappedCount += f.fs.runningCount
	f.fs.runningCount++
	sched.Sleep(f.fs.runtime, 10*time.Millisecond)
	f.fs.runningCount--
	return f.File.ReadUncached(buffer, offset)
}

func TestDirectReadsAreConsecutiveAndQueued(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true, SegmentBytes: maxSegmentBytes}, 1<<30, func(f *fixture) {
		records := sortRecords(makeEqualRecords(1, 150, 200_000))
		f.check(errors.Join(f.Put(quota.PriorityRepair, records), f.Close()))
		recorder := &recordingFS{FS: f.fs, runtime: f.process}
		opened, err := Open(f.process, recorder, f.account, f.options)
		f.check(err)
		visitCount := 0
		opened.ReadChunks(getKeys(records), visitEach(func(int, []byte) { visitCount++ }))
		for index, read := range recorder.reads[1:] {
			if previous := recorder.reads[index]; read.Start != previous.End {
				t.Errorf("the read of %v follows that of %v, expected consecutive blocks", read, previous)
			}
		}
		if visitCount != len(records) || recorder.overlappedCount != len(recorder.reads)-1 {
			t.Errorf("%d visits, and %d of %d reads began during another, expected %d and all but the first",
				visitCount, recorder.overlappedCount, len(recorder.reads), len(records))
		}
	})
}

// The pooled buffers still hold the bytes of the previous batch, which must not pass for a read.
func TestUnreadableBlockBetweenChunksIsNotProved(t *testing.T) {
	const entrySize = segment.EntryHeaderSize + 200_000
	runWithStore(t, Options{ArrivalOrder: true, SegmentBytes: maxSegmentBytes}, 1<<30, func(f *fixture) {
		records := sortRecords(makeEqualRecords(1, 60, entrySize-segment.EntryHeaderSize))
		f.check(f.Put(quota.PriorityRepair, records))
		for _, expected := range []int{len(records), len(records) - 2} {
			visitCount := 0
			f.ReadChunks(getKeys(records), visitEach(func(int, []byte) { visitCount++ }))
			if visitCount != expected {
				t.Errorf("ReadChunks visited %d records, expected %d", visitCount, expected)
			}
			f.fs.SetBlockUnreadable(f.listSegments()[0], segment.StreamBufferSize/entrySize*entrySize, true)
		}
	})
}

func TestWritesSlowAProofButDoNotStopIt(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true, SegmentBytes: maxSegmentBytes}, 1<<30, func(f *fixture) {
		records := makeEqualRecords(1, 150, 200_000)
		f.check(f.Put(quota.PriorityRepair, records))
		f.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
			f.sleep(map[memfs.Operation]time.Duration{memfs.OperationRead: 20 * time.Millisecond, memfs.OperationSync: 5 * time.Second}[operation])
			return nil
		})
		measureProof := func() time.Duration {
			startedAt := f.process.Now()
			f.ReadChunks(getKeys(records), visitEach(func(int, []byte) {}))
			return f.process.Now().Sub(startedAt)
		}
		idle := measureProof()
		f.process.Go(func() { f.check(f.Put(quota.PriorityRepair, makeRecords(3, 1000))) })
		if actual := measureProof(); actual != idle {
			t.Errorf("a proof beside a write of fetched records took %v, expected %v as on an idle disk", actual, idle)
		}
		f.process.Go(func() { f.putEach(makeRecords(2, 1000)) })
		if actual, limit := measureProof(), 2*idle+maxWritePause; actual <= idle || actual > limit {
			t.Errorf("a proof beside a write took %v, expected over %v and at most %v", actual, idle, limit)
		}
	})
}
