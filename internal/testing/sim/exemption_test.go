package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestIrreparableCopyExcusesNoOtherKey(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		m, unsaved := f.nearest[0], f.createRecordInGroup()
		f.callHandler(f.getFarthest(), m, f.buildWrite(unsaved.Record))
		f.damageLastCopy(m, unsaved)
		f.damageLastCopy(m, f.saved)
		f.callHandler(f.getFarthest(), m, f.buildRead(f.saved.Key))
		damagedCount, excusedCount := m.run.node.GetStatus().DamagedCount, f.countIrreparableCopies(m)
		f.require(damagedCount == 1 && excusedCount == 0, "%d of %d damaged copies are excused, expected 0 of 1: the node has found only that of the saved record", excusedCount, damagedCount)
	})
}

func TestLostFileExcusesOnlyQueuedTombstones(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		m := f.nearest[0]
		tracked, release := f.writeTwice(m, memfs.OperationWrite)
		f.damageLastCopy(m, tracked)
		m.disk.limitLostDuplicates()
		m.disk.tombstoneSyncCount += 3
		f.require(!f.tryAttributeToFault(m, tracked.Key), "a discard in the third sync after the fault is excused, expected it to need a log entry")
		m.disk.tombstoneSyncCount -= 3
		release()
		f.sleep(settleDuration)
		f.require(f.counts[string(exemptLostDuplicate)] > 0, "the discard in the first sync after the fault is not excused")
	})
}

func TestOrphanHasNoChainOfContacts(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		// Newcomers join by the founders' addresses in the network file, so those have to be gone.
		founders := slices.Clone(f.members)
		for range groupSize {
			f.startNode(f.admitMember(f.drawBytes()))
		}
		f.checkConvergence()
		f.askToLeave(founders)
		f.checkConvergence()
		orphan, relay := f.admitMember(f.drawBytes()), f.admitMember(f.drawBytes())
		orphan.hasNoBootstrap, relay.hasNoBootstrap, orphan.extraBootstrap = true, true, []transport.Peer{relay.getPeer()}
		f.startNode(orphan)
		f.startNode(relay)
		f.sleep(settleDuration)
		f.require(len(f.listOrphans()) == 2, "the orphans are %v, expected %v and %v", f.listOrphans(), orphan, relay)
		f.stopNode(relay, false)
		relay.hasNoBootstrap = false
		f.startNode(relay)
		f.waitUntil(time.Second, time.Millisecond, relay.isServing)
		f.require(!relay.isVoting() && len(f.listOrphans()) == 0, "the orphans are %v, expected none once %v has a working bootstrap peer", f.listOrphans(), relay)
		f.checkConvergence()
		f.require(f.counts[string(exemptOrphanRestart)] == 0, "%v has not found the network through %v", orphan, relay)
	})
}
