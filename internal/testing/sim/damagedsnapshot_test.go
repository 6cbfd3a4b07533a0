package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// The other members have a history from before the holders joined, so only the damaged one could account for their evictions.
func TestDamagedHolderAmongSnapshotsAccountsForNoEviction(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 30, func(f *guardFixture) {
		snapshots := map[*member]*memfs.FS{}
		for _, m := range f.members {
			for m.run.node.GetStatus().RecordCount == 0 { // An empty store has no history.
				f.callThrough(m, f.writeRecord, f.createRecord())
			}
		}
		f.sleep(settleDuration)
		for _, m := range f.members {
			snapshots[m] = m.disk.fs.CloneDurable()
		}
		tracked, damaged, _ := f.damageLastPresentHolder(true)
		timeout, others := f.networkFile.DepartureTimeout(), f.listNearest(tracked.Key, f.selectMembers((*member).isServing))[1:groupSize]
		for _, m := range f.impair(others...) {
			f.restoreSnapshot(m, snapshots[m])
		}
		f.restartAfter(0, others...)
		f.sleep(timeout)
		resume := f.expireLease(damaged)
		f.sleep(timeout / 4)
		resume()
		f.sleep(3 * timeout)
		f.stopNode(damaged, false)
		f.sleep(3 * timeout)
		f.readRepeatedly([]*trackedRecord{tracked}, timeout, time.Second)
		f.expectLossAlarm("after the evictions", timeout, true)
	})
}

// The 2 survivors have the records of the evicted member, but report what 2 liars do in TestLiarsAccountForNoForgottenEviction.
func TestKnownBugFiveReplacedMembersNearAnOldEviction(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "liar-accounts-for-evictions", 30, func(f *guardFixture) error {
		timeout, unwritten := f.networkFile.DepartureTimeout(), f.createRecordInGroup()
		f.impair(f.members...)
		evicted := f.impair(f.admitMember(placement.Position(f.saved.Key)))[0]
		f.startNode(evicted)
		f.checkConvergence()
		f.stopNode(evicted, false)
		f.sleep(7 * timeout)
		replaced := f.getGroup()[:writeQuorum]
		for _, m := range replaced {
			f.destroyMember(m)
		}
		f.revokeMembers(replaced)
		f.sleep(2 * timeout)
		f.require(f.readThrough(f.getFarthest(), f.saved.Key) == nil, "the saved record is unreadable")
		symptom := f.readThrough(f.getFarthest(), unwritten.Key)
		if errors.Is(symptom, api.ErrNotFound) {
			return nil
		}
		f.require(errors.Is(symptom, api.ErrUnavailable) && f.hasLossAlarm(), "the read of an unwritten key returned %v, expected %v with an alarm", symptom, api.ErrUnavailable)
		f.destroyMember(evicted)
		f.revokeMembers([]*member{evicted})
		f.sleep(2 * timeout)
		err := f.readThrough(f.getFarthest(), unwritten.Key)
		f.require(errors.Is(err, api.ErrNotFound), "after the revocation the read returned %v, expected %v", err, api.ErrNotFound)
		return symptom
	})
}
