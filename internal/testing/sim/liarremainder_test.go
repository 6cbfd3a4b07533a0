package sim

import (
	"errors"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// One of a record's 5 holders replaces its disk, and the other 4 stop with their copies.
func TestLyingNewcomerAndAnEmptiedHolderHideNoRecord(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 24, func(f *guardFixture) {
		tracked, holders := f.saveOnFarthestMembers()
		skipped, emptied := f.nearest[0], holders[writeQuorum-1]
		f.wipeDisk(emptied)
		liar := f.admitAtKey()
		f.announceState(liar, identity.StateActive, f.members...)
		f.installDouble(liar, f.claimContinuity)
		f.startNode(liar)
		f.startNode(emptied)
		f.require(f.waitUntil(6*f.networkFile.DepartureTimeout(), settleDuration, func() bool {
			return !slices.ContainsFunc(holders[:writeQuorum-1], func(m *member) bool { return f.getKnownState(skipped, m) != identity.StateDeparted })
		}), "not all of %v are evicted", holders[:writeQuorum-1])
		f.sleep(f.networkFile.LeaseDuration())
		err := f.readThrough(f.getFarthest(), tracked.Key)
		f.require(errors.Is(err, api.ErrUnavailable), "the read returned %v while the record is on %v, expected %v", err, f.listHolders(tracked.Key), api.ErrUnavailable)
	})
}
