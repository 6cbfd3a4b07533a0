package sim

import (
	"path"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// listSegments returns the segment files of m.
func listSegments(m *member) []string {
	return slices.DeleteFunc(listFiles(m.disk.fs.CloneDurable(), storeDirectory), func(name string) bool { return path.Ext(name) == "" })
}

func TestCompletionWaitsForTheCatalog(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "newcomer", guardMemberCount, func(f *guardFixture) {
		newcomer := f.joinAtKey()
		f.sleep(settleDuration) // The ledger is saved within 1 s, and the periodic update of the catalog takes 10 s.
		f.stopNode(newcomer, true)
		newcomer.disk.fs.LoseFile(storeDirectory + "/ends") // It is not fsynced.
		names := listSegments(newcomer)
		f.destroyData(newcomer, func() { newcomer.disk.fs.LoseTail(names[0], guardRecordSize/2) })
		f.dropAllRequests(wire.MethodSummarize)
		f.startNode(newcomer)
		f.require(f.waitUntil(time.Minute, time.Millisecond, newcomer.isServing), "%v has not started", newcomer)
		f.requireAlarm(newcomer, "the store has lost records", true)
	})
}

func TestLeaverKeepsUnreadableLastCopy(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(9), time.Hour)
		f := &guardFixture{simulation: s, saved: s.saveLargeRecord()}
		f.nearest = s.listNearest(f.saved.Key, s.members)
		leaver := f.nearest[0]
		for _, m := range f.getGroup() {
			f.stopNode(m, true)
		}
		setUnreadable := func(name string, isUnreadable bool) {
			leaver.disk.fs.SetBlockUnreadable(name, 2*vfs.BlockSize, isUnreadable)
		}
		name := listSegments(leaver)[0]
		setUnreadable(name, true)
		for _, m := range f.getGroup()[1:] {
			f.wipeDisk(m)
		}
		f.restartAndSettle(f.getGroup()...)
		f.askToLeave([]*member{leaver})
		f.sleep(settleDuration)
		for _, m := range f.members { // An hour without events takes no time to simulate.
			resume := f.pauseNode(m)
			f.operator.Go(func() {
				f.sleep(time.Hour)
				resume()
			})
		}
		f.requireDeparture(leaver, time.Hour+5*time.Minute, false)
		f.requireAlarm(leaver, "the leave waits", true)
		setUnreadable(name, false)
		f.requireDeparture(leaver, 30*time.Minute, true)
		f.require(len(f.listHolders(f.saved.Key)) >= 6, "the record is on %v, expected at least 6 members", f.listHolders(f.saved.Key))
	})
}
