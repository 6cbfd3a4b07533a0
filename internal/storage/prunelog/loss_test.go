package prunelog

import (
	"os"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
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

func TestOpenLogCountsLostDeletions(t *testing.T) {
	m := newMachine(t, 1)
	requireNoError(t, m.logBatch(2))
	requireNoError(t, m.log.StartNextFile())
	requireNoError(t, m.logBatch(3))
	ids := must(listFileIDs(m.fs))
	shortened := must(vfs.ReadFile(m.fs, ids[1].formatPath()))
	requireNoError(t, m.logBatch(4))
	for _, step := range []struct {
		change   func() error
		expected int64
	}{
		{func() error { return nil }, 0},
		{func() error { return vfs.ReplaceFile(m.fs, ids[1].formatPath(), shortened) }, 4},
		{func() error { return m.fs.Remove(ids[1].formatPath()) }, 7},
		{func() error { return m.fs.Remove(ids[0].formatPath()) }, 9},
	} {
		requireNoError(t, step.change())
		if actual, err := m.log.CountLostDeletions(); actual != step.expected || m.log.GetLostCount() != actual || err != nil {
			t.Errorf("CountLostDeletions() = %d, %v, expected %d", actual, err, step.expected)
		}
	}
}
