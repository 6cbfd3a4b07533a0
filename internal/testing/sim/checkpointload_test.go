package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/storage/checkpointlog"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// failCheckpointReads fails every read of the checkpoints of m. The result counts the writes to that file.
func failCheckpointReads(m *member) (writeCount *int) {
	isCheckpointFile, writeCount := false, new(int)
	m.disk.trigger = func(operation memfs.Operation, name string) {
		if isCheckpointFile = name == checkpointlog.FileName; isCheckpointFile && operation == memfs.OperationWrite {
			*writeCount++
		}
	}
	m.disk.isFailing = func(operation memfs.Operation) bool { return isCheckpointFile && operation == memfs.OperationRead }
	return writeCount
}

// An append would overwrite the checkpoints that the node could not read.
func TestTransientReadErrorsKeepCheckpoints(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 20, func(f *guardFixture) {
		destroyed := f.evictAndCheckpoint()
		f.writeRandomRecords(60, 100) // An empty store counts as a loss.
		for _, m := range f.nearest {
			failCheckpointReads(m)
		}
		f.restartAndSettle(f.nearest...)
		for _, m := range f.nearest {
			m.disk.trigger, m.disk.isFailing = nil, nil
		}
		f.requireDecidedRead(destroyed)
	})
}

func TestLastingReadErrorsDoNotPreventCheckpoints(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		f.evictAndCheckpoint()
		m := f.nearest[0]
		writeCount := failCheckpointReads(m)
		f.restartAndSettle(m)
		f.sleep(f.networkFile.Scale(20 * time.Minute))
		f.require(*writeCount == 0, "%v has written to its unread checkpoints %d times, expected it to retry the load", m, *writeCount)
		f.sleep(f.networkFile.Scale(30 * time.Minute))
		f.require(*writeCount > 0, "%v has not replaced its unreadable checkpoints", m)
	})
}
