package store

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/store/compaction"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestSortPausesForSmallProofsButNotForReceipts(t *testing.T) {
	for name, testCase := range map[string]struct {
		read        func(*Store, []record.Key, func([]int, [][]byte) bool)
		shouldPause bool
	}{"proofs": {(*Store).ReadChunks, true}, "receipts": {(*Store).ConfirmChunks, false}} {
		runWithSlowSort(t, func(s slowSort) {
			initialBytes := s.GetStats().WrittenBytes
			s.waitUntil(func() bool { return s.counts[memfs.OperationRead] > 0 })
			const readCount = 30
			for index := range readCount {
				testCase.read(s.Store, getKeys(s.records[index:index+1]), func([]int, [][]byte) bool { return true })
				s.sleep(compaction.IdleTimeout / 20)
			}
			if actual := s.GetStats().WrittenBytes - initialBytes; actual <= compaction.MoveSyncBytes*5/4 != testCase.shouldPause {
				t.Errorf("the sort wrote %d bytes during %d %s, in steps of %d, expected a pause: %t", actual, readCount, name, compaction.MoveSyncBytes, testCase.shouldPause)
			}
		})
	}
}
