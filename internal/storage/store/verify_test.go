package store

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestVerifyBatchFlagsDamageInEveryPart(t *testing.T) {
	const largeSize = 2*bufferSize + 5
	for _, testCase := range []struct{ size, offset int }{
		{100, entryHeaderSize + 50}, {largeSize, 20}, {largeSize, entryHeaderSize}, {largeSize, entryHeaderSize + bufferSize}, {largeSize, entryHeaderSize + largeSize - 1},
	} {
		runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
			records := makeEqualRecords(1, 2, testCase.size)
			f.putEach(records)
			f.flipByte(f.listSegments()[0], int64(testCase.offset))
			if entry, owner := f.catalog.findCopy(records[1].Key); !f.isIntactInParts(owner, entry) {
				t.Errorf("%+v: the intact record does not verify in parts", testCase)
			}
			f.VerifyBatch([]record.Key{records[0].Key, records[1].Key, {}})
			if damaged := f.ListDamaged(3); !slices.Equal(damaged, []record.Key{records[0].Key}) {
				t.Errorf("%+v: the damaged keys are %v, expected %v", testCase, damaged, records[0].Key)
			}
		})
	}
}
