package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// emptyGroupBesideOutdatedTables saves tracked on a newcomer, which is evicted with its disk. The group then starts with empty disks,
// and the other founders from backups that precede the newcomer. Only the farthest one, which is paused, has the tombstone.
func (f *guardFixture) emptyGroupBesideOutdatedTables() (tracked *trackedRecord, restored []*member, paused *member) {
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
	return tracked, restored, paused
}

// startDistantNewcomers starts 3 newcomers opposite key on the ring.
func (f *guardFixture) startDistantNewcomers(key record.Key) (newcomers []*member) {
	for index := range byte(3) {
		position := placement.Position(key)
		position[0], position[2] = position[0]^0x80, position[2]^(index+1)
		newcomers = append(newcomers, f.impair(f.admitMember(position))[0])
		f.startNode(newcomers[index])
	}
	return newcomers
}

// waitForActivations returns once the table of each of observers has all of newcomers as active.
func (f *guardFixture) waitForActivations(observers, newcomers []*member) {
	lacksActivation := func(observer *member) bool {
		return !observer.isServing() || slices.ContainsFunc(newcomers, func(newcomer *member) bool {
			return !slices.ContainsFunc(observer.run.node.ListMembers(), func(known api.Member) bool {
				return known.Position == newcomer.certificate.Position && known.State == identity.StateActive
			})
		})
	}
	isKnown := f.waitUntil(f.networkFile.DepartureTimeout(), 10*time.Millisecond, func() bool { return !slices.ContainsFunc(observers, lacksActivation) })
	f.require(isKnown, "not all of %v have %v as active", observers, newcomers)
}

// The restored founders miss 3 activations, so their tables are outdated, and the 7 lost ones may have had any tombstone.
// An activation is missed only before the table is current, so their exchanges fail until then. The other order is a known bug.
func TestFirstRoundJoinsBesideAnEmptiedGroupHideNoRecord(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 16, func(f *guardFixture) {
		tracked, restored, paused := f.emptyGroupBesideOutdatedTables()
		f.dropRequests(wire.MethodCompareMembers, func(sender, _ *member) bool { return slices.Contains(restored, sender) })
		stopAt := f.scheduler.Now() + f.networkFile.DepartureTimeout()/2
		f.waitForActivations(restored, f.startDistantNewcomers(tracked.Key))
		f.removeFilters()
		f.sleep(stopAt - f.scheduler.Now())
		f.stopNode(paused, false)
		f.requireReads(restored[0], tracked.Key, 6*f.networkFile.DepartureTimeout(), api.ErrUnavailable)
	})
}

// See journal/bugs/outdated-tables-hide-an-evicted-holder.md.
func TestKnownBugOutdatedTablesHideAnEvictedHolder(t *testing.T) {
	t.Parallel()
	expectAbsentVoteBug(t, "outdated-tables-hide-an-evicted-holder", 16, func(f *guardFixture) (*trackedRecord, *member) {
		tracked, restored, paused := f.emptyGroupBesideOutdatedTables()
		f.stopNode(paused, false)
		return tracked, restored[0]
	})
}

// The faults are those of TestFirstRoundJoinsBesideAnEmptiedGroupHideNoRecord, but the newcomers get no lease until the restored tables are current.
func TestKnownBugLateJoinsLeaveOutdatedTablesAsSources(t *testing.T) {
	t.Parallel()
	expectAbsentVoteBug(t, "outdated-tables-hide-an-evicted-holder", 16, func(f *guardFixture) (*trackedRecord, *member) {
		tracked, restored, paused := f.emptyGroupBesideOutdatedTables()
		newcomers := f.startDistantNewcomers(tracked.Key)
		f.dropRequests(wire.MethodHeartbeat, func(sender, _ *member) bool { return slices.Contains(newcomers, sender) })
		f.sleep(f.networkFile.DepartureTimeout() / 2)
		f.removeFilters()
		f.waitForActivations(restored, newcomers)
		f.stopNode(paused, false)
		return tracked, restored[0]
	})
}

// expectAbsentVoteBug reads the saved record of setUp for 6 departure timeouts. The symptom of bug is an absent vote or a 404 after setUp.
func expectAbsentVoteBug(t *testing.T, bug string, founderCount int, setUp func(f *guardFixture) (tracked *trackedRecord, reader *member)) {
	for seed := range *scriptSeedCount {
		t.Run(fmt.Sprintf("seed %d", seed+1), func(t *testing.T) {
			t.Parallel()
			isReading := false
			result := runScript(seed+1, Options{}, func(s *simulation) {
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
		})
	}
}
