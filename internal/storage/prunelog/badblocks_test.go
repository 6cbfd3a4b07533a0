package prunelog

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

func TestBadBlockStartsTheNextFile(t *testing.T) {
	for _, blockIndex := range []int64{0, 1, 2} {
		m := newMachine(t, 1)
		for range 4 {
			requireNoError(t, m.logBatch(10))
		}
		m.stop(true)
		name := must(listFileIDs(m.fs))[0].formatPath()
		original := must(vfs.ReadFile(m.fs.Clone(), name))
		if len(original)/vfs.BlockSize != 2 {
			t.Fatalf("the file has %d bytes, expected 3 blocks", len(original))
		}
		m.fs.SetBlockUnreadable(name, blockIndex*vfs.BlockSize, true)
		m.start()
		m.scheduler.RunFor(10 * time.Second)
		requireNoError(t, m.logBatch(1))
		m.restart()
		requireNoError(t, m.logBatch(1))
		if !slices.Equal(m.listIndexes(), []uint32{0, 1}) || !bytes.Equal(must(vfs.ReadFile(m.fs.Clone(), name)), original) {
			t.Errorf("block %d: the files are %v, expected the unchanged first one and a second", blockIndex, m.listIndexes())
		}
	}
}

func TestUnreadableFileCountsAsDamagedOnlyAfterAnHour(t *testing.T) {
	for _, isPermanent := range []bool{false, true} {
		m := newMachine(t, 1)
		requireNoError(t, m.logBatch(1))
		m.stop(true)
		name := must(listFileIDs(m.fs))[0].formatPath()
		m.fs.SetBlockUnreadable(name, 0, true)
		m.start()
		if m.scheduler.RunFor(badFileTimeout - time.Minute); m.log.GetFailure() == nil {
			t.Errorf("GetFailure() = nil within %v, expected an error", badFileTimeout)
		}
		m.fs.SetBlockUnreadable(name, 0, isPermanent)
		m.scheduler.RunFor(maintenanceInterval + time.Minute)
		if requireNoError(t, m.logBatch(1)); !isPermanent {
			m.requireValid(2)
		}
	}
}
