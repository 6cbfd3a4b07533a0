package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/quota"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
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
