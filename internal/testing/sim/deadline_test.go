package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

func TestSuccessorOfASuccessorKeepsTheDeadline(t *testing.T) {
	t.Parallel()
	runDeferralTest(t, "second eviction", func(f *guardFixture, _, first *member) {
		f.sleep(f.networkFile.Scale(maxRepairDelay) / 2)
		second := f.nearest[groupSize]
		f.evictMember(first)
		f.requireDeferral(second, true)
		f.sleep(f.networkFile.Scale(maxRepairDelay)/2 - 2*f.networkFile.DepartureTimeout())
		f.requireDeferral(second, false)
	})
}

func TestFinishedRepairPassesNoDeadlineOn(t *testing.T) {
	t.Parallel()
	runDeferralTest(t, "eviction after the copy", func(f *guardFixture, _, first *member) {
		f.require(f.waitUntil(f.networkFile.Scale(maxRepairDelay), 100*time.Millisecond, func() bool { return first.disk.keys[f.saved.Key] }), "%v has not copied the cell", first)
		f.sleep(time.Second)
		second := f.nearest[groupSize]
		f.evictMember(f.nearest[0])
		f.requireDeferral(second, true)
	})
}

func TestDeferredMemberFindsAWriteWithoutAHint(t *testing.T) {
	t.Parallel()
	runDeferralTest(t, "lost hint", func(f *guardFixture, _, successor *member) {
		missed := f.createDeferredRecord(successor)
		f.dropAllRequests(wire.MethodHintRepair)
		f.dropRequests(wire.MethodWrite, func(_, receiver *member) bool { return receiver == successor })
		f.callThrough(f.getFarthest(), f.writeRecord, missed)
		f.require(f.waitUntil(time.Minute, time.Second, func() bool { return successor.disk.keys[missed.Key] }), "%v has not fetched a write that it missed", successor)
	})
}

func TestBlockedNewcomerJustifiesNoDeferral(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "too small", guardMemberCount, func(f *guardFixture) {
		f.networkFile.RepairDelayBytes, f.networkFile.StandardCapacityBytes = 1, defaultCapacityBytes
		for range 2 * guardMemberCount {
			f.callThrough(f.nearest[0], f.writeRecord, f.createRecord())
		}
		blocked := f.admitAtKey()
		blocked.capacityBytes = defaultCapacityBytes / 2
		f.startNode(blocked)
		f.sleep(settleDuration)
		// The healthy newcomer is the seventh member of the saved record's group, until the blocked one displaces it.
		position, sixth, seventh := f.nearest[groupSize-1].certificate.Position, f.nearest[groupSize-2], f.nearest[groupSize-1]
		var healthy *member
		for _, offset := range []byte{1, 255} {
			candidate := position
			candidate[1] += offset
			if probe := f.impair(f.admitMember(candidate))[0]; f.listNearest(f.saved.Key, []*member{sixth, seventh, probe})[1] == probe {
				healthy = probe
			}
		}
		f.require(healthy != nil, "no position is between %v and %v", sixth, seventh)
		f.startNode(healthy)
		f.require(f.waitUntil(time.Minute, 100*time.Millisecond, healthy.isVoting), "%v has not become active", healthy)
		f.sleep(2 * f.networkFile.LeaseDuration())
		f.requireDeferral(healthy, false)
	})
}

func TestRefusedUploadsStayOutOfTheRepairSpace(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "one larger disk", guardMemberCount, func(f *guardFixture) {
		const capacityBytes = 2 << 20
		full := f.nearest[1:groupSize]
		f.setCapacity(full, capacityBytes)
		f.sleep(settleDuration)
		var refused *trackedRecord
		for refusedCount := 0; refusedCount < 3; {
			refused = f.createRecordInGroup()
			f.callThrough(f.getFarthest(), func(entry *member, tracked *trackedRecord) {
				if _, err := entry.run.node.WriteRecord(tracked.Record); errors.Is(err, api.ErrGroupFull) {
					refusedCount++
				}
			}, refused)
		}
		for range 4 * f.networkFile.DepartureTimeout() / time.Second { // The client goes on trying.
			f.callThrough(f.getFarthest(), f.writeRecord, refused)
			f.sleep(time.Second)
		}
		f.inspectSyncedDisks()
		for _, m := range full {
			f.require(!m.disk.keys[refused.Key], "%v has fetched an upload that it refused", m)
			f.require(f.isReportedAsCopy(m, refused.Key), "%v reports no live copy, although it lacks no saved record", m)
		}
	})
}
