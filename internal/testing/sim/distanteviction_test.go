package sim

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// evictHolder saves a record on a newcomer, and has that evicted for good.
func (f *guardFixture) evictHolder() (holder *member, tracked *trackedRecord) {
	f.impair(f.members...)
	holder = f.joinAtOffsets(40, 1, defaultCapacityBytes)[0]
	tracked = f.saveDenseRecords()[0]
	f.checkConvergence()
	f.require(holder.disk.keys[tracked.Key], "%v lacks %.8s", holder, tracked.Key)
	f.stopNode(holder, false)
	f.waitForEvictions(f.members[0], []*member{holder})
	return holder, tracked
}

// evictHolderBehindNewcomers is evictHolder, after which 24 newcomers join nearer to the record. That exceeds a checkpoint's list of evictions.
func (f *guardFixture) evictHolderBehindNewcomers() (holder *member, tracked *trackedRecord, newcomers []*member) {
	holder, tracked = f.evictHolder()
	newcomers = f.joinAtOffsets(0, 24, defaultCapacityBytes)
	f.sleep(5 * f.networkFile.DepartureTimeout())
	return holder, tracked, newcomers
}

func TestEvictedHolderCountsAtAnyDistance(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize, func(f *guardFixture) {
		holder, tracked, newcomers := f.evictHolderBehindNewcomers()
		for _, m := range newcomers[:groupSize] {
			f.wipeDisk(m)
		}
		f.startAndWaitForVotes(newcomers[:groupSize])
		f.sleep(f.networkFile.DepartureTimeout())
		f.requireRead("with an evicted holder", f.members[0], tracked.Key, api.ErrUnavailable)
		f.expectLossAlarm("with an evicted holder", f.networkFile.DepartureTimeout(), true)
		f.startNode(holder)
		f.checkConvergence()
	})
}

// The checkpoints bound the search, so neither the old eviction nor the silent member matters.
func TestPowerLossNeedsNoDistantMember(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize, func(f *guardFixture) {
		_, tracked, newcomers := f.evictHolderBehindNewcomers()
		unwritten := tracked.Key
		unwritten[len(unwritten)-1]++
		f.stopNode(newcomers[len(newcomers)-1], false)
		f.restartAndSettle(newcomers[:groupSize]...)
		f.sleep(settleDuration)
		f.requireRead("after the power loss", f.members[0], unwritten, api.ErrNotFound)
	})
}

// All but 4 members lose their disks, and get their leases while the evidence of a departed holder is delayed.
func TestEmptiedMembersWaitForDepartures(t *testing.T) {
	t.Parallel()
	for name, method := range map[string]wire.Method{"evicted": wire.MethodCompareTombstones, "retired": wire.MethodFetchStatements} {
		runGuardTest(t, name, 23, func(f *guardFixture) {
			holder, tracked := f.evictHolder()
			if f.sleep(4 * f.networkFile.DepartureTimeout()); method == wire.MethodFetchStatements {
				for f.getKnownState(f.members[0], holder) != "" {
					f.requireSnapshot()
					f.sleep(settleDuration)
				}
			}
			nearest := f.listNearest(tracked.Key, slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return m == holder }))
			emptied, intact := nearest[:19], nearest[19:]
			f.addFilter(method, func(packet *simnet.Packet, sender, _ *member) {
				if packet.Request != nil && slices.Contains(intact, sender) && (packet.Request.Class != transport.ClassControl || name == "evicted") {
					packet.Message = wire.StatusBusy.NewReply()
				}
			})
			for _, m := range emptied {
				f.wipeDisk(m)
			}
			f.startAndWaitForVotes(emptied)
			f.removeFilters()
			f.sleep(f.networkFile.DepartureTimeout())
			f.requireRead("after the loss of the disks", intact[0], tracked.Key, api.ErrUnavailable)
			f.expectLossAlarm("after the loss of the disks", f.networkFile.DepartureTimeout(), true)
		})
	}
}
