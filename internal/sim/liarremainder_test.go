package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// One of a record's 5 holders replaces its disk, and the other 4 stop with their copies. See journal/k69-lying-successor.md.
func TestLyingNewcomerAndAnEmptiedHolderHideNoRecord(t *testing.T) {
	t.Parallel()
	var symptom error
	result := runScript(1, Options{}, func(s *simulation) {
		f := newGuardFixture(s, 24)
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
		f.callThrough(f.getFarthest(), func(entry *member, tracked *trackedRecord) {
			if _, err := entry.run.node.ReadRecord(tracked.Key, api.AdmitAll); errors.Is(err, api.ErrNotFound) {
				symptom = fmt.Errorf("%v did not find a record that is on %v", entry, s.listHolders(tracked.Key))
			}
		}, tracked)
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	knownbug.Expect(t, "K69", symptom)
}
