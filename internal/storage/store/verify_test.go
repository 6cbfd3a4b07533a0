package store

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

func TestVerifyBatchFlagsDamageInEveryPart(t *testing.T) {
	const largeSize = 2*segment.BufferSize + 5
	for _, testCase := range []struct{ size, offset int }{
		{100, segment.EntryHeaderSize + 50}, {largeSize, 20}, {largeSize, segment.EntryHeaderSize}, {largeSize, segment.EntryHeaderSize + segment.BufferSize}, {largeSize, segment.EntryHeaderSize + largeSize - 1},
	} {
		runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
			records := makeEqualRecords(1, 2, testCase.size)
			f.putEach(records)
			f.flipByte(f.listSegments()[0], int64(testCase.offset))
			if entry, owner := f.catalog.FindCopy(records[1].Key); !f.isIntactInParts(owner, entry) {
				t.Errorf("%+v: the intact record does not verify in parts", testCase)
			}
			f.VerifyBatch([]record.Key{records[0].Key, records[1].Key, {}})
			if damaged := f.ListDamaged(3); !slices.Equal(damaged, []record.Key{records[0].Key}) {
				t.Errorf("%+v: the damaged keys are %v, expected %v", testCase, damaged, records[0].Key)
			}
		})
	}
}
