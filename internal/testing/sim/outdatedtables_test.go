package sim

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// emptyGroupBesideOutdatedTables saves tracked on a newcomer, which is evicted with its disk. The group then starts with empty disks,
// and the other founders from backups that precede the newcomer. Only the farthest one, which is paused, has the tombstone.
func (f *guardFixture) emptyGroupBesideOutdatedTables() (tracked *trackedRecord, reader, paused *member) {
	founders, backups := slices.Clone(f.members), map[*member]*memfs.FS{}
	for _, m := range founders {
		backups[m] = m.disk.fs.CloneDurable()
	}
	_, tracked = f.evictHolder()
	f.sleep(2 * f.networkFile.DepartureTimeout())
	nearest := f.listNearest(tracked.Key, founders)
	emptied, restored, paused := nearest[:groupSize], nearest[groupSize:len(nearest)-1], nearest[len(nearest)-1]
	paused.run.process.Pause()
	for _, m := range emptied {
		f.wipeDisk(m)
	}
	for _, m := range restored {
		f.restoreSnapshot(m, backups[m])
	}
	for _, m := range slices.Concat(restored, emptied) {
		f.startNode(m)
	}
	return tracked, restored[0], paused
}

// The restored founders miss 3 activations, so their tables are outdated, and the 7 lost ones may have had any tombstone.
func TestFirstRoundJoinsBesideAnEmptiedGroupHideNoRecord(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 16, func(f *guardFixture) {
		tracked, reader, paused := f.emptyGroupBesideOutdatedTables()
		for index := range byte(3) {
			position := placement.Position(tracked.Key)
			position[0], position[2] = position[0]^0x80, position[2]^(index+1)
			f.startNode(f.impair(f.admitMember(position))[0])
		}
		f.sleep(f.networkFile.DepartureTimeout() / 2)
		f.stopNode(paused, false)
		f.requireReads(reader, tracked.Key, 6*f.networkFile.DepartureTimeout(), api.ErrUnavailable)
	})
}

// See journal/bugs/outdated-tables-hide-an-evicted-holder.md.
func TestKnownBugOutdatedTablesHideAnEvictedHolder(t *testing.T) {
	t.Parallel()
	expectAbsentVoteBug(t, "outdated-tables-hide-an-evicted-holder", 16, func(f *guardFixture) (*trackedRecord, *member) {
		tracked, reader, paused := f.emptyGroupBesideOutdatedTables()
		f.stopNode(paused, false)
		return tracked, reader
	})
}

// expectAbsentVoteBug reads the saved record of setUp for 6 departure timeouts. The symptom of bug is an absent vote or a 404 after setUp.
func expectAbsentVoteBug(t *testing.T, bug string, founderCount int, setUp func(f *guardFixture) (tracked *trackedRecord, reader *member)) {
	isReading := false
	result := runScript(1, Options{}, func(s *simulation) {
		f := newGuardFixture(s, founderCount)
		tracked, reader := setUp(f)
		isReading = true
		for range 6 {
			f.sleep(f.networkFile.DepartureTimeout())
			f.callThrough(reader, f.readRecord, tracked)
		}
	})
	var symptom error
	if violation := result.Violation; violation != nil && (!isReading || violation.Check != CheckCatchUp && violation.Check != CheckNotFound) {
		t.Fatal(violation)
	} else if violation != nil {
		symptom = violation
	}
	knownbug.Expect(t, bug, symptom)
}
