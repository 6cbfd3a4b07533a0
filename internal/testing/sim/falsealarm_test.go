package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// forbidFormerHolder fails the run if namer reports holder, with at least minIncarnation, as a former holder of key.
func (f *guardFixture) forbidFormerHolder(namer, holder *member, minIncarnation uint64, key record.Key) {
	f.addFilter(wire.MethodSummarize, func(packet *simnet.Packet, _, _ *member) {
		reply, err := wire.Decode[wire.SummarizeReply](packet.Message)
		if packet.Request == nil || err != nil || f.membersByKey[packet.From] != namer {
			return
		}
		for _, answer := range reply.Answers {
			named := answer.Report.FormerHolders.FindHolder(holder.certificate.Position)
			f.require(named == nil || named.Tenure.Incarnation < minIncarnation || !named.Keys.Contains(key), "%v names %v as a former holder", namer, holder)
		}
	})
}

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
		f.forbidFormerHolder(group[0], founder, 0, unwritten)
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
		f.forbidFormerHolder(restored, lost, 1, unwritten)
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

// The newcomer cannot inherit the checkpoints of the 3 intact members, and then displaces one of those before it has caught up.
func TestKnownBugNewcomerDisplacesTheThirdCheckpoint(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "k141-undecided-cell-stops-retirement", 20, func(f *guardFixture) error {
		destroyed := f.evictAndCheckpoint()
		f.addFilter(wire.MethodVerifyCheckpoints, func(packet *simnet.Packet, _, _ *member) {
			if packet.Request != nil {
				packet.Message = wire.StatusBusy.NewReply()
			}
		})
		f.limitResponders(wire.MethodSummarize, f.getGroup()[groupSize-1])
		for _, m := range f.getGroup()[:4] {
			f.wipeDisk(m)
		}
		f.restartAndSettle(f.getGroup()...)
		f.joinAtKey()
		f.removeFilters()
		f.sleep(f.networkFile.Scale(30 * time.Minute))
		unwritten := f.saved.Key
		unwritten[len(unwritten)-1]++
		err := f.readThrough(f.getFarthest(), unwritten)
		if errors.Is(err, api.ErrNotFound) {
			return nil
		}
		f.expectLossAlarm("before the revocation", time.Second, true)
		f.revokeMembers([]*member{destroyed})
		f.sleep(f.networkFile.DepartureTimeout())
		f.requireRead("after the revocation", f.getFarthest(), unwritten, api.ErrNotFound)
		return err
	})
}
