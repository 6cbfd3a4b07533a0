package prunelog

import (
	"os"
	"testing"
)

func TestZeroedTailOfTheOpenLogIsALoss(t *testing.T) {
	log, directory := openOSLog(t)
	requireNoError(t, logBatch(log, newIntent(1, 2)))
	path := listFiles(directory)[0]
	firstBatchEnd := len(must(os.ReadFile(path)))
	requireNoError(t, logBatch(log, newIntent(2, 3)))
	content := must(os.ReadFile(path))
	for _, step := range []struct {
		offset   int
		expected int64
	}{{len(content), 0}, {len(content) - len(commitMarker), 0}, {firstBatchEnd, 3}} {
		clear(content[step.offset:])
		writeFile(t, path, content)
		if actual, err := log.CountLostDeletions(); actual != step.expected || err != nil {
			t.Errorf("CountLostDeletions() = %d, %v with zeros from offset %d, expected %d", actual, err, step.offset, step.expected)
		}
	}
}
