package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestReadChunksFollowsRecordsThatMoveBetweenChunks(t *testing.T) {
	runWithStore(t, Options{}, 1<<30, func(f *fixture) {
		var kept, removed []record.Record
		records := sortRecords(makeEqualRecords(1, 4*bufferSize/1000, 1000))
		for index := 0; index+1 < len(records); index += 2 {
			kept, removed = append(kept, records[index]), append(removed, records[index+1])
		}
		f.check(f.Put(quota.PriorityRepair, records))
		lastKey, visitCount := kept[len(kept)-1].Key, 0
		initial, _ := f.findCopy(lastKey)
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
		if f.isIndexed(initial) {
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
		if readBytes = f.GetStats().ReadBytes - readBytes; visitCount != 1 || readBytes <= streamBufferSize || readBytes > 2*streamBufferSize {
			t.Errorf("a stopped batch had %d visits and read %d bytes, expected 1 visit and two buffers", visitCount, readBytes)
		}
	})
}
