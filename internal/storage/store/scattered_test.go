package store

import (
	"slices"
	"testing"
)

func TestListScatteredLeavesOutLongReads(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true}, 1<<30, func(f *fixture) {
		records := makeEqualRecords(1, 100, 2000)
		f.putEach(records)
		isolated := sortRecords(slices.Concat(records[:1], records[20:22]))
		actual := f.ListScattered(getKeys(sortRecords(slices.Concat(isolated, records[50:]))))
		if !slices.Equal(actual, getKeys(isolated)) {
			t.Errorf("the scattered keys are %v, expected %v", actual, getKeys(isolated))
		}
	})
}
