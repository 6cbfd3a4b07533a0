package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// restartDuringRefetch evicts a destroyed member of a network that defers repairs. 10 departure timeouts later another member leaves,
// and a third is restored from before the eviction. With shouldRestart, all restart before that one has fetched its records.
func (f *guardFixture) restartDuringRefetch(shouldRestart bool) error {
	timeout, destroyed, restored := f.networkFile.DepartureTimeout(), f.nearest[0], f.nearest[1]
	writeRecords := func() {
		for range 40 {
			f.callThrough(destroyed, f.writeRecord, f.createRecord())
		}
	}
	f.networkFile.RepairDelayBytes = 1
	writeRecords()
	f.sleep(timeout)
	snapshot := restored.disk.fs.CloneDurable()
	writeRecords()
	f.destroyMember(destroyed)
	f.sleep(12 * timeout)
	f.require(!f.hasLossAlarm(), "the eviction of %v alone raised a possible-loss alarm", destroyed)
	f.askToLeave(f.nearest[2:3])
	f.sleep(3 * time.Second)
	f.dropAllRequests(wire.MethodFetch)
	f.restoreSnapshot(restored, snapshot)
	f.startNode(restored)
	f.sleep(time.Second + 2*timeout)
	if shouldRestart {
		f.restartAndSettle(slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return m.isRetired })...)
	}
	f.sleep(3 * timeout)
	f.removeFilters()
	return f.describeUndecidedRead(destroyed)
}

func TestRestoreAfterAnOldEvictionRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	for name, shouldRestart := range map[string]bool{"no restart": false, "restart of all": true} {
		runGuardTest(t, name, groupSize+2, func(f *guardFixture) {
			err := f.restartDuringRefetch(shouldRestart)
			f.require(err == nil, "%v", err)
		})
	}
}

// restartAroundLaterEviction evicts and repairs a destroyed member. All others then restart, one of them so late that it is evicted.
// With shouldRestartAgain, the rest restart once more before it returns.
func (f *guardFixture) restartAroundLaterEviction(shouldRestartAgain bool) error {
	timeout, destroyed, late, others := f.networkFile.DepartureTimeout(), f.nearest[0], f.nearest[1], f.nearest[2:]
	f.destroyMember(destroyed)
	f.sleep(5 * timeout)
	f.require(!f.hasLossAlarm(), "the eviction of %v alone raised a possible-loss alarm", destroyed)
	f.stopNode(late, false)
	f.restartAndSettle(others...)
	f.waitForEvictions(others[0], []*member{late})
	if f.sleep(timeout); shouldRestartAgain {
		f.restartAndSettle(others...)
	}
	f.startNode(late)
	f.sleep(3 * timeout)
	return f.describeUndecidedRead(destroyed)
}

func TestRestartBeforeALaterEvictionRaisesNoLastingAlarm(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize+3, func(f *guardFixture) {
		err := f.restartAroundLaterEviction(false)
		f.require(err == nil, "%v", err)
	})
}

func TestTwoRestartsAroundALaterEvictionRaiseNoLastingAlarm(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize+3, func(f *guardFixture) {
		err := f.restartAroundLaterEviction(true)
		f.require(err == nil, "%v", err)
	})
}
