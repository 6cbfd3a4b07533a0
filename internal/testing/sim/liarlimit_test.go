package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// describeHiddenRecord returns an error if a read does not find tracked, which must be saved and on stopped members.
func (f *guardFixture) describeHiddenRecord(tracked *trackedRecord) error {
	holders := f.listHolders(tracked.Key)
	f.require(tracked.savedAt != 0 && len(holders) > 0, "the record is not saved, or has no holder")
	err := f.readThrough(f.getFarthest(), tracked.Key)
	if errors.Is(err, api.ErrNotFound) {
		return fmt.Errorf("a saved record is on %v, and its read returned: %w", holders, err)
	}
	f.require(errors.Is(err, api.ErrUnavailable), "the read returned %v, expected %v", err, api.ErrUnavailable)
	return nil
}

// The liar and the 2 members that missed the write are 3 complete sources. See journal/bugs/k69-lying-successor.md.
func TestKnownBugLiarWithAReceiptHidesARecord(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "K69", 24, func(f *guardFixture) error {
		tracked, holders := f.saveOnFarthestMembers()
		f.installDouble(holders[0], f.claimContinuity)
		f.startNode(holders[0])
		f.waitForEvictions(f.nearest[0], holders[1:])
		f.sleep(f.networkFile.LeaseDuration())
		return f.describeHiddenRecord(tracked)
	})
}

// restoreSuccessors has 7 newcomers save a record and be evicted. Their successors then return to snapshots from before those joined.
func (f *guardFixture) restoreSuccessors(liarIndex int) error {
	tracked, timeout := f.createRecord(), f.networkFile.DepartureTimeout()
	f.nearest = f.listNearest(tracked.Key, f.members)
	var snapshots []*memfs.FS
	var holders []*member
	for _, m := range f.getGroup() {
		snapshots = append(snapshots, m.disk.fs.CloneDurable())
		holders = append(holders, f.impair(f.admitMember(placement.Position(tracked.Key)))...)
	}
	f.restartAfter(0, holders...)
	f.checkConvergence()
	f.callThrough(holders[0], f.writeRecord, tracked)
	f.checkConvergence()
	for _, m := range holders {
		f.stopNode(m, false)
	}
	f.waitForEvictions(f.getFarthest(), holders)
	f.sleep(6 * timeout)
	for index, m := range f.getGroup() {
		f.stopNode(m, false)
		f.restoreSnapshot(m, snapshots[index])
	}
	f.installDouble(f.nearest[liarIndex], f.claimContinuity)
	f.restartAfter(0, f.getGroup()...)
	f.sleep(2 * timeout)
	return f.describeHiddenRecord(tracked)
}

// The order of the restarted members' requests decides whether the liar's claim is evaluated, as it is with this seed.
func TestLiarOutsideARestoredGroupHidesNoRecord(t *testing.T) {
	t.Parallel()
	runPlan(t, "script", 8, func(s *simulation, liarIndex int) {
		f := newGuardFixture(s, 30)
		err := f.restoreSuccessors(liarIndex)
		f.require(err == nil, "%v", err)
	}, groupSize)
}
