package store

import (
	"fmt"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

func TestKnownBugSortRunsBesideSmallProofs(t *testing.T) {
	var symptom error
	runWithSlowSort(t, func(s slowSort) {
		initialBytes := s.GetStats().WrittenBytes
		s.waitUntil(func() bool { return s.counts[memfs.OperationRead] > 0 })
		const proofCount = 30
		for index := range proofCount {
			s.ReadChunks(getKeys(s.records[index:index+1]), func([]int, [][]byte) bool { return true })
			s.sleep(idleTimeout / 20)
		}
		if actual := s.GetStats().WrittenBytes - initialBytes; actual > moveSyncBytes*5/4 {
			symptom = fmt.Errorf("the sort wrote %d bytes during %d proofs, expected one step of %d", actual, proofCount, moveSyncBytes)
		}
	})
	knownbug.Expect(t, "sort-beside-small-proofs", symptom)
}
