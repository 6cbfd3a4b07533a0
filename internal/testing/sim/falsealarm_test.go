package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// The emptied member starts from the network file, in which the evicted founder is in nearly every group.
func TestEmptiedMemberNamesNoDistantFounder(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 8, func(f *guardFixture) {
		f.impair(f.members...)
		unwritten := record.Key{denseKeyPrefix}
		founder := f.listNearest(unwritten, f.members)[groupSize-1]
		newcomers := f.joinAtOffsets(0, 36, defaultCapacityBytes)
		f.stopNode(founder, false)
		f.waitForEvictions(newcomers[0], []*member{founder})
		f.sleep(4 * f.networkFile.DepartureTimeout())
		group := f.listNearest(unwritten, f.selectMembers((*member).isServing))[:groupSize]
		f.wipeDisk(group[0])
		f.restartAndSettle(group...)
		f.sleep(2 * f.networkFile.DepartureTimeout())
		f.requireRead("after the power loss", group[1], unwritten, api.ErrNotFound)
		f.expectLossAlarm("after the power loss", time.Second, false)
	})
}

// The backup is from before the member's own eviction and return, and from before another member's loss.
func TestRestoredReturnerRevivesNoOldLoss(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		f.impair(f.members...)
		restored, lost, unwritten := f.nearest[0], f.nearest[1], f.saved.Key
		unwritten[len(unwritten)-1]++
		f.sleep(f.networkFile.DepartureTimeout())
		backup := restored.disk.fs.CloneDurable()
		f.stopNode(restored, false)
		f.waitForEvictions(f.getFarthest(), []*member{restored})
		f.startNode(restored)
		f.checkConvergence()
		f.stopNode(lost, false)
		f.waitForEvictions(f.getFarthest(), []*member{lost})
		f.sleep(4 * f.networkFile.DepartureTimeout())
		f.restoreSnapshot(restored, backup)
		f.restartAndSettle(slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return m == lost })...)
		f.sleep(2 * f.networkFile.DepartureTimeout())
		f.requireRead("after the power loss", f.getFarthest(), unwritten, api.ErrNotFound)
		f.expectLossAlarm("after the power loss", time.Second, false)
	})
}

func TestUncoveredRangeOnlyDelaysRetirement(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 8, func(f *guardFixture) {
		const tombstoneCount = 256
		registrar := f.nearest[0]
		for index := range tombstoneCount {
			f.callHandler(f.nearest[1], registrar, wire.Encode(wire.MethodGossip, &wire.Gossip{Members: []identity.Member{f.createTombstone(index, false)}}))
		}
		f.sleep(settleDuration)
		f.requireSnapshot()
		f.replaceReplies(wire.MethodListUncoveredKeys, registrar, wire.Encode(wire.StatusOK, &record.RangeSet{record.Span(f.saved.Key)}))
		delegation := identity.Delegation{
			Role: identity.RoleRegistrar, PublicKey: registrar.certificate.PublicKey, IssuedAt: 1, ExpiresAt: 1 << 40, FirstSerial: 1, LastSerial: 1,
		}.Sign(f.authority)
		f.require(f.publishStatements(f.nearest[1], delegation.ToStatement()) == nil, "the delegation was not published")
		for _, step := range []struct{ dayCount, expectedCount int }{{30, 8 + tombstoneCount}, {90, 8}} {
			for _, m := range f.nearest {
				m.run.process.StepWallClock(f.networkFile.Scale(time.Duration(step.dayCount) * 24 * time.Hour))
			}
			f.sleep(8 * f.networkFile.Scale(time.Hour))
			actual := len(registrar.run.node.ListMembers())
			f.require(actual == step.expectedCount, "the registrar has %d records after %d more days, expected %d", actual, step.dayCount, step.expectedCount)
		}
	})
}
