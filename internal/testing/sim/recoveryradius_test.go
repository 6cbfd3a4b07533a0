package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/cli/authority"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// The holders answer every request, but their own offers and queries do not reach the group. See journal/bugs/recovery-search-radius.md.
func TestKnownBugRecoveryForgetsHoldersBehind64Founders(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "recovery-search-radius", groupSize, func(f *guardFixture) error {
		f.joinAtOffsets(24, groupSize, defaultCapacityBytes)
		_, lacking := f.joinFullWaves(f.saveDenseRecords(), 2, groupSize)
		for range voting.FallbackSearchRadius - 2*groupSize + 2 {
			f.joinAtOffset(20, denseRecordSize)
		}
		f.inspectSyncedDisks()
		holders, nearest := f.listHolders(lacking.Key), f.listNearest(lacking.Key, f.members)
		hasNearHolder := slices.ContainsFunc(nearest[:voting.FallbackSearchRadius+1], func(m *member) bool { return slices.Contains(holders, m) })
		f.require(len(holders) > 0 && !hasNearHolder, "%.8s is on %v, expected only members behind the search radius", lacking.Key, holders)
		f.removeMemberTables(f.members)
		for _, m := range nearest[:groupSize] {
			m.capacityBytes = defaultCapacityBytes
		}
		for _, method := range []wire.Method{wire.MethodPush, wire.MethodQueryProver, wire.MethodAwaitProver} {
			f.dropRequests(method, func(sender, _ *member) bool { return slices.Contains(holders, sender) })
		}
		delete(f.recordsByKey, lacking.Key) // checkAbsentVote would end the run before the read returns.
		f.recoverNetwork(f.members, authority.RecoveryOptions{})
		f.startAndWaitForVotes(f.members)
		f.sleep(f.networkFile.DepartureTimeout())
		if err := f.readThrough(f.members[0], lacking.Key); errors.Is(err, api.ErrNotFound) {
			return fmt.Errorf("a saved record is on %v, and its read returned: %w", holders, err)
		}
		return nil
	})
}
