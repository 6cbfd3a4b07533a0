package store

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

func TestTruncationInTrailingZerosIsNoRestoredFile(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
		const sizeBytes = 200_000
		records := makeEqualRecords(1, 2, sizeBytes)
		clear(records[1].Data[sizeBytes/2:])
		records[1] = record.New(records[1].Data)
		f.putEach(records)
		f.check(f.FlushCatalog())
		f.kill()
		f.truncateFile(f.listSegments()[0], 2*(segment.EntryHeaderSize+sizeBytes)-1000)
		f.check(f.open())
		f.checkLoss("after the truncation", true)
		f.AcknowledgeLosses()
		f.remove(records[:1])
		f.sleep(settleTime)
		if err := f.CheckRestoredData(); err != nil || len(f.listSegments()) > 0 || len(listSalvageFiles(f.fs)) != 1 {
			t.Errorf("CheckRestoredData = %v with the segments %q and the salvage files %v, expected nil, none and one", err, f.listSegments(), listSalvageFiles(f.fs))
		}
	})
}
