package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// damageLastCopy changes one bit of the last copy of tracked in each store file of m.
func (f *guardFixture) damageLastCopy(m *member, tracked *trackedRecord) {
	f.destroyData(m, func() {
		for _, name := range listFiles(m.disk.fs, storeDirectory) {
			f.flipBit(m, name, func(content []byte) int { return bytes.LastIndex(content, tracked.Data) })
		}
	})
}

// writeTwice gives m two synced copies of a new record, and blocks the operation on the tombstone of the older one until release.
func (f *guardFixture) writeTwice(m *member, operation memfs.Operation) (tracked *trackedRecord, release func()) {
	tracked = f.createRecordInGroup()
	startWrite := func() { f.startRequest(f.getFarthest(), m, f.buildWrite(tracked.Record)) }
	releaseFirst := f.blockDisk(m, storeDirectory, startWrite, memfs.OperationSync)
	startWrite()
	f.sleep(10 * time.Millisecond)
	release = f.blockDisk(m, storeDirectory+"/tombstones", releaseFirst, operation)
	f.require(f.countDuplicates(m)[tracked.Key] == 1, "%v has the duplicates %v, expected one of %.8s", m, f.countDuplicates(m), tracked.Key)
	return tracked, release
}

func TestLossOfANewDuplicate(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name                string
		blocked             memfs.Operation
		isRestarted, isLost bool
	}{
		{"while running", memfs.OperationWrite, false, true},
		{"restart after the tombstone", memfs.OperationSync, true, true},
		{"restart before the tombstone", memfs.OperationWrite, true, false},
	} {
		runGuardTest(t, testCase.name, guardMemberCount, func(f *guardFixture) {
			m := f.nearest[0]
			tracked, release := f.writeTwice(m, testCase.blocked)
			if f.damageLastCopy(m, tracked); testCase.isRestarted {
				f.stopNode(m, false)
				f.startNode(m)
			}
			release()
			f.sleep(settleDuration)
			isLost, isExcused := !m.disk.keys[tracked.Key], f.counts[string(exemptLostDuplicate)] > 0
			f.require(isLost == testCase.isLost && isExcused == isLost, "the record is lost = %t and excused = %t, expected %t", isLost, isExcused, testCase.isLost)
			f.require(!f.tryAttributeToFault(m, tracked.Key), "a further discard of %.8s is excused, expected it to need a log entry", tracked.Key)
			f.checkConvergence()
		})
	}
}

func TestOnlyCopyOfAFailedWriteStaysDamaged(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		m, tracked := f.nearest[0], f.createRecordInGroup()
		f.callHandler(f.getFarthest(), m, f.buildWrite(tracked.Record))
		f.damageLastCopy(m, tracked)
		f.callHandler(f.getFarthest(), m, f.buildRead(tracked.Key))
		f.sleep(settleDuration)
		f.checkConvergence()
		f.require(f.counts[string(exemptIrreparableCopy)] > 0, "%v has status %+v, expected one damaged copy", m, m.run.node.GetStatus())
		f.callHandler(f.getFarthest(), f.nearest[1], f.buildWrite(tracked.Record))
		f.checkConvergence()
		f.require(m.disk.keys[tracked.Key] && f.countIrreparableCopies(m) == 0, "%v has not replaced its damaged copy of %.8s", m, tracked.Key)
	})
}
