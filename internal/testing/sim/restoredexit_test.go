package sim

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

const handOverAlarmText = "handing its records over"

// loseOnlyCopy stores a record on m alone, and restarts m with its segment truncated before it or, with isMissing, without that file.
// restoreFile puts the complete file back under the running node. No comparison succeeds until the caller removes the filters.
func (f *guardFixture) loseOnlyCopy(m *member, isMissing bool) (lost *trackedRecord, name string, restoreFile func()) {
	f.dropAllRequests(wire.MethodSummarize)
	lost = f.storeOnlyCopy(m)
	f.sleep(settleDuration)
	f.restartAndSettle(m)
	f.stopNode(m, true)
	fs := m.disk.fs
	name, offset := findDurableData(m, lost.Data)
	original, err := vfs.ReadFile(fs.Clone(), name)
	f.require(err == nil, "read %s: %v", name, err)
	openFile := fs.Open
	f.destroyData(m, func() {
		if fs.LoseTail(name, offset); isMissing {
			fs.LoseFile(name)
			openFile = fs.Create
		}
	})
	f.restartAndSettle(m)
	f.require(len(f.listHolders(lost.Key)) == 0, "the record is on %v, expected no member", f.listHolders(lost.Key))
	return lost, name, func() {
		file, err := openFile(name)
		f.require(err == nil, "open %s: %v", name, err)
		info, err := file.Stat()
		f.require(err == nil, "stat %s: %v", name, err)
		_, err = file.WriteAt(original[info.Size:], info.Size)
		f.require(errors.Join(err, file.Sync(), file.Close(), fs.SyncDirectory(storeDirectory)) == nil, "cannot restore %s", name)
	}
}

// handOverPlan selects how a revoked node has lost a file, and whether a restart has acknowledged that before the file is put back.
type handOverPlan struct{ isMissing, isRestoredLate bool }

func (s *simulation) restoreFileOfRevokedNode(plan handOverPlan) {
	f := newGuardFixture(s, 9)
	revoked, timeout := f.nearest[0], s.networkFile.DepartureTimeout()
	lost, _, restoreFile := f.loseOnlyCopy(revoked, plan.isMissing)
	f.removeFilters()
	f.revokeThrough(f.getFarthest(), []*member{revoked})
	f.sleep(3 * timeout)
	if plan.isRestoredLate {
		f.restartMembers([]*member{revoked})
		f.sleep(3 * timeout)
	}
	f.requireAlarm(revoked, handOverAlarmText, !plan.isRestoredLate)
	restoreFile()
	f.sleep(timeout)
	f.requireAlarm(revoked, handOverAlarmText, true)
	f.requireAlarm(revoked, "put back after the start", true)
	f.restartMembers([]*member{revoked})
	f.destroyAfterHandOver([]*member{revoked})
	f.require(len(f.listHolders(lost.Key)) == groupSize, "the record is on %v, expected %d members", f.listHolders(lost.Key), groupSize)
}

func TestHandOverWaitsForLostAndRestoredFiles(t *testing.T) {
	t.Parallel()
	script := (*simulation).restoreFileOfRevokedNode
	runPlan(t, "truncated", 1, script, handOverPlan{})
	runPlan(t, "missing", 1, script, handOverPlan{isMissing: true})
	runPlan(t, "completed after the hand-over", 1, script, handOverPlan{isRestoredLate: true})
	runPlan(t, "put back after the hand-over", 1, script, handOverPlan{isMissing: true, isRestoredLate: true})
}

// The irreparable copy keeps its segment, so no unlink checks that file.
func TestLeaverWithAnIrreparableCopyWaitsForRestoredRecords(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		f := newGuardFixture(s, 9)
		leaver := f.nearest[0]
		f.dropAllRequests(wire.MethodSummarize)
		corrupt := f.storeOnlyCopy(leaver)
		lost, _, restoreFile := f.loseOnlyCopy(leaver, false)
		f.damageCopy(leaver, corrupt)
		f.removeFilters()
		restoreFile()
		f.askToLeave([]*member{leaver})
		f.requireDeparture(leaver, 6*s.networkFile.DepartureTimeout(), false)
		f.requireAlarm(leaver, "put back after the start", true)
		f.restartMembers([]*member{leaver})
		f.requireDeparture(leaver, time.Hour, true)
		f.require(len(f.listHolders(lost.Key)) >= groupSize-1, "the record is on %v, expected at least %d members", f.listHolders(lost.Key), groupSize-1)
	})
}

func TestRestoredFileAlarmClearsAfterACanceledLeave(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		f := newGuardFixture(s, groupSize+1)
		leaver, timeout := f.nearest[0], s.networkFile.DepartureTimeout()
		_, name, restoreFile := f.loseOnlyCopy(leaver, true)
		f.removeFilters()
		restoreFile()
		f.require(f.callStartLeave(leaver) == nil, "%v has refused the leave", leaver)
		f.sleep(3 * timeout)
		f.requireAlarm(leaver, "put back after the start", true)
		f.revokeThrough(f.nearest[1], []*member{f.getFarthest()})
		f.sleep(timeout)
		f.require(leaver.run.node.GetStatus().State != identity.StateLeaving, "%v has not canceled its leave", leaver)
		f.requireAlarm(leaver, "put back after the start", true)
		leaver.disk.fs.LoseFile(name)
		f.sleep(timeout)
		f.requireAlarm(leaver, "put back after the start", false)
	})
}

func (f *guardFixture) callStartLeave(m *member) (err error) {
	f.callThrough(m, func(*member, *trackedRecord) { err = m.run.node.StartLeave() }, nil)
	return err
}

// The network may have a later record of such a disk, from a canceled leave or a rejoin.
func TestLeaveIsRefusedForALeavingDiskWithoutALease(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		f := newGuardFixture(s, 9)
		leaver := f.nearest[0]
		f.separateMembers([]int{leaver.index})
		for range 2 {
			f.require(f.callStartLeave(leaver) == nil, "%v has refused the leave or its repetition", leaver)
		}
		f.restartMembers([]*member{leaver})
		err := f.callStartLeave(leaver)
		f.require(errors.Is(err, api.ErrRefused), "StartLeave without a lease since the start returned %v, expected %v", err, api.ErrRefused)
		f.round.filters = nil
		f.requireDeparture(leaver, time.Hour, true)
	})
}

// The revoked nodes send no further copies while a last one is refused, but each group repairs the records that one member has taken.
func TestRefusedCellDelaysNoOtherLastCopy(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		revoked, others := s.startPartitioned(14, groupSize, false)
		s.revokeThrough(others[0], revoked)
		s.sleep(3 * s.networkFile.DepartureTimeout())
		records := []*trackedRecord{s.saveRecordOn(revoked), s.saveRecordOn(revoked)}
		slices.SortFunc(records, func(a, b *trackedRecord) int { return a.Key.Compare(b.Key) })
		refused, accepted := records[0], records[1]
		s.round.filters = nil
		s.dropPackets(func(packet *simnet.Packet, _, _ *member) bool {
			return getMethod(packet) == wire.MethodHandOverRecord && bytes.Equal(packet.Message.Body, refused.Data)
		})
		isRepaired := func() bool { return len(s.listHolders(accepted.Key)) >= writeQuorum+groupSize }
		if !s.waitUntil(6*s.networkFile.DepartureTimeout(), time.Second, isRepaired) {
			s.fail(checkScript, "the record is on %v, expected it on all of %v", s.listHolders(accepted.Key), others)
		}
		if slices.ContainsFunc(s.listHolders(refused.Key), (*member).hasHandedOver) {
			s.fail(checkScript, "a holder of the refused record has no alarm")
		}
		s.round.filters = nil
		s.destroyAfterHandOver(revoked)
		s.checkConvergence()
	})
}

// No order of events lets both leave: 5 running members would remain. The leavers keep their copies until there are replacements.
func TestLeaversBesideLostMembersWaitForNewcomers(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		f := newGuardFixture(s, groupSize+2)
		leavers, lost := f.nearest[:2], f.nearest[2:4]
		for _, m := range lost {
			f.wipeDisk(m)
			m.isRetired = true
		}
		f.askToLeave(leavers)
		f.requireDeparture(leavers[0], 6*s.networkFile.DepartureTimeout(), false)
		for _, m := range leavers {
			status := m.run.node.GetStatus()
			f.require(status.RecordCount == 1 && len(status.BlockedCells) > 0, "%v has %d records and %d blocked cells, expected 1 and some", m, status.RecordCount, len(status.BlockedCells))
		}
		f.require(f.readThrough(f.getFarthest(), f.saved.Key) == nil, "the record is not readable")
		for range 2 {
			f.startNode(f.impair(f.admitMember(f.drawBytes()))[0])
		}
		for _, m := range leavers {
			f.requireDeparture(m, 12*s.networkFile.DepartureTimeout(), true)
		}
		f.checkConvergence()
	})
}
