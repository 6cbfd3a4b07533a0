package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/checkpointlog"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// restartAfterFailedCompaction signs snapshots until every member has compacted its checkpoints. From the start of that compaction,
// failingOperations fail on the file checkpointlog.FileName. It then saves a record, and restarts all members without the fault.
// The error reports that an unwritten key is unavailable until the authority accepts a loss.
func (f *guardFixture) restartAfterFailedCompaction(failingOperations ...memfs.Operation) error {
	const recordCount, maxSnapshotCount = 300, 12
	f.writeRandomRecords(recordCount, 100)
	hasCompacted := map[*member]bool{}
	for _, m := range f.members {
		var fileName string
		m.disk.trigger = func(operation memfs.Operation, name string) {
			fileName, hasCompacted[m] = name, hasCompacted[m] || operation == memfs.OperationCreate && name == checkpointlog.FileName+".tmp"
		}
		m.disk.isFailing = func(operation memfs.Operation) bool {
			return hasCompacted[m] && fileName == checkpointlog.FileName && slices.Contains(failingOperations, operation)
		}
	}
	for count := 0; slices.ContainsFunc(f.members, func(m *member) bool { return !hasCompacted[m] }); count++ {
		f.require(count < maxSnapshotCount, "a member has not compacted its checkpoints after %d snapshots", count)
		f.requireSnapshot()
		f.sleep(settleDuration)
	}
	f.callThrough(f.members[0], f.writeRecord, f.createRecordInGroup())
	for _, m := range f.members {
		f.stopNode(m, true)
		m.disk.trigger, m.disk.isFailing = nil, nil
	}
	f.restartAndSettle(f.members...)
	f.sleep(3 * f.networkFile.DepartureTimeout())
	unwritten := f.createRecordInGroup()
	err, hasAlarm := f.readThrough(f.members[0], unwritten.Key), f.hasLossAlarm()
	if errors.Is(err, api.ErrNotFound) && !hasAlarm {
		return nil
	}
	f.require(errors.Is(err, api.ErrUnavailable) && hasAlarm, "the read returned %v with hasAlarm = %t, expected %v with an alarm", err, hasAlarm, api.ErrUnavailable)
	f.acceptLoss(record.RangeSet{record.FullRange})
	f.expectNoLossAlarm(2 * f.networkFile.DepartureTimeout())
	f.expectMissingKey("after the accepted loss", unwritten.Key, api.ErrNotFound)
	return fmt.Errorf("until an accepted loss, a possible-loss alarm is raised and an unwritten key gives: %w", err)
}

func TestFailedAppendAfterACompactionKeepsCheckpoints(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "write errors", groupSize, func(f *guardFixture) {
		err := f.restartAfterFailedCompaction(memfs.OperationWrite)
		f.require(err == nil, "%v", err)
	})
}

// A compaction could keep only the fingerprint of a key list that it cannot read, and the next record in that cell would invalidate the checkpoint.
func TestCompactionKeepsUnreadKeyLists(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "read and write errors", groupSize, func(f *guardFixture) {
		err := f.restartAfterFailedCompaction(memfs.OperationRead, memfs.OperationWrite)
		f.require(err == nil, "%v", err)
	})
}
