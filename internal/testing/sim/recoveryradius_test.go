package sim

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/cli/authority"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// displaceHoldersBeyondLimit returns a saved record whose holders are behind voting.FallbackSearchRadius members, and its group,
// which has space from its next start. The holders answer every request, but their own offers and queries do not arrive.
func (f *guardFixture) displaceHoldersBeyondLimit(beforeDrops func()) (lacking *trackedRecord, group []*member) {
	f.joinAtOffsets(24, groupSize, defaultCapacityBytes)
	_, lacking = f.joinFullWaves(f.saveDenseRecords(), 2, groupSize)
	for range voting.FallbackSearchRadius - 2*groupSize + 2 {
		f.joinAtOffset(20, denseRecordSize)
	}
	f.inspectSyncedDisks()
	holders, nearest := f.listHolders(lacking.Key), f.listNearest(lacking.Key, f.members)
	hasNearHolder := slices.ContainsFunc(nearest[:voting.FallbackSearchRadius+1], func(m *member) bool { return slices.Contains(holders, m) })
	f.require(len(holders) > 0 && !hasNearHolder, "%.8s is on %v, expected only members behind the search radius", lacking.Key, holders)
	beforeDrops()
	for _, m := range nearest[:groupSize] {
		m.capacityBytes = defaultCapacityBytes
	}
	for _, method := range []wire.Method{wire.MethodPush, wire.MethodQueryProver, wire.MethodAwaitProver} {
		f.dropRequests(method, func(sender, _ *member) bool { return slices.Contains(holders, sender) })
	}
	return lacking, nearest[:groupSize]
}

func TestRecoveryFindsHoldersBehind64Founders(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize, func(f *guardFixture) {
		lacking, _ := f.displaceHoldersBeyondLimit(func() { f.removeMemberTables(f.members) })
		f.recoverNetwork(f.members, authority.RecoveryOptions{})
		f.startAndWaitForVotes(f.members)
		f.sleep(f.networkFile.DepartureTimeout())
		f.requireRead("after the recovery", f.members[0], lacking.Key, nil)
	})
}

func TestAcceptedLossFindsHoldersBehind64Members(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize, func(f *guardFixture) {
		f.requireSnapshot()
		lacking, group := f.displaceHoldersBeyondLimit(func() {
			f.requireOverdueSnapshot()
			f.acceptLoss(record.RangeSet{record.FullRange})
			f.sleep(settleDuration)
		})
		f.wipeAndRestart(group)
		f.requireRead("after the loss of the group", f.members[0], lacking.Key, nil)
	})
}

// The member has published its extent, and crashes before any comparison.
func TestDistantEvictionAfterARecoveryStallsNoCell(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", voting.FallbackSearchRadius+groupSize, func(f *guardFixture) {
		f.removeMemberTables(f.members)
		f.dropRequests(wire.MethodSummarize, func(_, _ *member) bool { return true })
		f.recoverNetwork(f.members, authority.RecoveryOptions{})
		f.sleep(settleDuration)
		nearest := f.listNearest(record.Key{denseKeyPrefix}, f.members)
		f.destroyMember(nearest[len(nearest)-1])
		f.removeFilters()
		f.waitForNotFound(nearest[0])
	})
}
