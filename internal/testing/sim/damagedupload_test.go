package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// damageFailedUploads stores recordCount new records on holders alone, damages every copy, and waits until the group has found them.
func (f *guardFixture) damageFailedUploads(recordCount int, holders ...*member) {
	f.limitGroupFetches()
	for range recordCount {
		failed := f.createRecordInGroup()
		for _, m := range holders {
			f.callHandler(f.getFarthest(), m, f.buildWrite(failed.Record))
			f.damageLastCopy(m, failed)
		}
	}
	f.removeFilters()
	f.sleep(4 * f.networkFile.DepartureTimeout())
	wantedCount := f.nearest[groupSize-1].run.node.GetStatus().WantedCount
	f.require(wantedCount == int64(recordCount), "%d keys are unfetchable, expected %d", wantedCount, recordCount)
}

// limitGroupFetches fails every fetch by a member of the group, until removeFilters.
func (f *guardFixture) limitGroupFetches() {
	for _, m := range f.getGroup() {
		f.limitResponders(wire.MethodFetch, m)
	}
}

func TestDamagedFailedUploadRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]func(f *guardFixture, victim *member){
		"eviction and crash": func(f *guardFixture, victim *member) {
			f.evictMember(victim)
			f.sleep(4 * f.networkFile.DepartureTimeout())
			f.restartMembers(f.nearest)
		},
		"clean restart without a member": func(f *guardFixture, victim *member) {
			f.stopCleanly(f.nearest...)
			f.destroyMember(victim)
			f.setActive(victim, false)
			f.restartAfter(0, f.nearest...)
		},
		"eviction and snapshots": func(f *guardFixture, victim *member) {
			f.evictMember(victim)
			f.sleep(4 * f.networkFile.DepartureTimeout())
			for range 3 {
				f.requireSnapshot()
			}
		},
	} {
		// An eviction can split the cell in two.
		for _, counts := range []struct{ recordCount, holderCount int }{{1, 1}, {1, 2}, {2 * replica.MaxReportedUnfetchableCount, 1}} {
			if name == "eviction and crash" && counts.recordCount > 1 {
				continue // The order of the restarts decides. See TestKnownBugManyDamagedUploadsOutlastACrash.
			}
			runGuardTest(t, fmt.Sprintf("%s, %d records on %d members", name, counts.recordCount, counts.holderCount), guardMemberCount, func(f *guardFixture) {
				f.damageFailedUploads(counts.recordCount, f.nearest[:counts.holderCount]...)
				script(f, f.nearest[counts.holderCount])
				f.sleep(4 * f.networkFile.DepartureTimeout())
				f.require(!f.hasLossAlarm(), "a node reports a possible loss, expected none for records that were never saved")
				f.requireVote(f.nearest[groupSize-1], true, absentVote)
			})
		}
	}
}

func TestUnfetchableKeyIsForgottenWithItsLastCopy(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "replaced disk", guardMemberCount, func(f *guardFixture) {
		holder := f.nearest[0]
		f.damageFailedUploads(1, holder)
		f.stopNode(holder, true)
		f.wipeDisk(holder)
		f.startNode(holder)
		f.sleep(8 * f.networkFile.DepartureTimeout())
		index := slices.IndexFunc(f.nearest, func(m *member) bool { return m.run.node.GetStatus().WantedCount > 0 })
		f.require(index < 0, "%v has an unfetchable key that nobody lists", f.nearest[max(index, 0)])
	})
}

// The holders of a saved record list it and supply nothing, so no comparison is complete.
func TestUnfetchableSavedRecordKeepsItsCellSuspect(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "clean stop", guardMemberCount, func(f *guardFixture) {
		m, missed := f.nearest[0], f.createRecordInGroup()
		f.replaceReplies(wire.MethodFetch, m, wire.StatusOK.NewReply())
		f.dropRequests(wire.MethodWrite, func(_, receiver *member) bool { return receiver == m })
		f.callThrough(f.getFarthest(), f.writeRecord, missed)
		f.sleep(4 * f.networkFile.DepartureTimeout())
		f.require(missed.savedAt != 0 && m.run.node.GetStatus().WantedCount == 1, "%v has status %+v, expected one unfetchable saved record", m, m.run.node.GetStatus())
		f.stopCleanly(m)
		f.limitResponders(wire.MethodSummarize, m)
		f.restartAfter(0, m)
		f.sleep(settleDuration)
		disk := f.requestSummary(m, missed.Key).Report.Disk
		f.require(disk == voting.DiskSuspect, "%v reports Disk = %d, expected %d", m, disk, voting.DiskSuspect)
	})
}

// A restart forgets which unfetchable keys are resolved. Members whose first comparison is incomplete then list a full page of them,
// and count as sources that have lost a record, which keeps the later comparisons incomplete.
func TestKnownBugManyDamagedUploadsOutlastACrash(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "many-damaged-uploads", guardMemberCount, func(f *guardFixture) error {
		f.damageFailedUploads(4*replica.MaxReportedUnfetchableCount, f.nearest[0])
		f.evictMember(f.nearest[1])
		f.sleep(4 * f.networkFile.DepartureTimeout())
		late := f.nearest[3:groupSize]
		for _, m := range late {
			f.stopNode(m, true)
		}
		f.restartMembers(slices.Concat(f.nearest[:3], f.nearest[groupSize:]))
		f.sleep(settleDuration)
		f.restartAfter(0, late...)
		if f.sleep(4 * f.networkFile.DepartureTimeout()); f.hasLossAlarm() {
			return errors.New("a node reports a possible loss for records that were never saved")
		}
		return nil
	})
}
