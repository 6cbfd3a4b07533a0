package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// fillUploadSpace has all of the group but its nearest member refuse uploads, and returns those members and the last upload, which only the nearest has.
func (f *guardFixture) fillUploadSpace() (full []*member, refused *trackedRecord) {
	full = slices.Clone(f.nearest[1:groupSize])
	f.setCapacity(full, 2<<20)
	f.sleep(settleDuration)
	for refusedCount := 0; refusedCount < 5; {
		refused = f.createRecordInGroup()
		f.callThrough(f.getFarthest(), func(entry *member, tracked *trackedRecord) {
			if _, err := entry.run.node.WriteRecord(tracked.Record); errors.Is(err, api.ErrGroupFull) {
				refusedCount++
			}
		}, refused)
	}
	f.sleep(settleDuration)
	f.require(len(f.listHolders(refused.Key)) == 1, "the refused upload is on %v, expected one member", f.listHolders(refused.Key))
	return full, refused
}

func TestCompletionLeavesRefusedUploadsOut(t *testing.T) {
	t.Parallel()
	requireLeftOut := func(f *guardFixture, members []*member, refused *trackedRecord) {
		f.inspectSyncedDisks()
		for _, m := range members {
			f.require(!m.disk.keys[refused.Key], "%v has fetched an upload that it refused", m)
			f.require(f.isReportedAsCopy(m, refused.Key), "%v reports no live copy, although it lacks no saved record", m)
		}
		f.checkReportedCopies()
	}
	runGuardTest(t, "restart beside a silent member", guardMemberCount, func(f *guardFixture) {
		full, refused := f.fillUploadSpace()
		f.dropRequests(wire.MethodSummarize, func(_, receiver *member) bool { return receiver == full[1] })
		f.restartAndSettle(full[0])
		requireLeftOut(f, full, refused)
	})
	runGuardTest(t, "eviction", guardMemberCount, func(f *guardFixture) {
		full, refused := f.fillUploadSpace()
		f.evictMember(full[0])
		f.sleep(settleDuration)
		requireLeftOut(f, full[1:], refused)
	})
	runGuardTest(t, "missed writes beside a silent member", guardMemberCount, func(f *guardFixture) {
		behind := f.nearest[0]
		f.setCapacity([]*member{behind}, 2<<20)
		f.sleep(settleDuration)
		for behind.run.node.GetStatus().RecordBytes < 1<<20 {
			f.callThrough(f.getFarthest(), f.writeRecord, f.createRecordInGroup())
		}
		f.stopNode(behind, false)
		for range 50 {
			f.callThrough(f.getFarthest(), f.writeRecord, f.createRecordInGroup())
		}
		f.dropRequests(wire.MethodSummarize, func(_, receiver *member) bool { return receiver == f.nearest[1] })
		f.startNode(behind)
		f.sleep(settleDuration)
		f.require(behind.run.node.GetStatus().Counters.FetchedBytes > 0, "%v has fetched nothing within %v", behind, settleDuration)
	})
}

// Where no member is complete, one disk may have the last copy of a saved record.
func TestKnownBugRestartOfAGroupFetchesRefusedUploads(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "refused-uploads", guardMemberCount, func(f *guardFixture) error {
		_, refused := f.fillUploadSpace()
		f.restartAndSettle(f.getGroup()...)
		if holders := f.listHolders(refused.Key); len(holders) > 1 {
			return fmt.Errorf("a refused upload is on %v, in their space for repairs", holders)
		}
		return nil
	})
}

func TestDamagedCopyWithoutSpaceIsNoLiveCopy(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "quota", guardMemberCount, func(f *guardFixture) {
		holder := f.nearest[0]
		requireCopy := func(isExpected bool) {
			answer := f.requestSummary(holder, f.saved.Key)
			isReported := f.isReportedAsCopy(holder, f.saved.Key)
			f.require(isReported == isExpected && answer.IsWholeCopy() == isExpected, "%v is a copy in its report: %t, and in its summary: %t, expected %t", holder, isReported, answer.IsWholeCopy(), isExpected)
		}
		free := fillers["quota"](f, holder)
		requireCopy(true)
		f.damageCopy(holder, f.saved)
		f.sleep(f.networkFile.DepartureTimeout())
		requireCopy(false)
		free()
		f.checkConvergence()
		requireCopy(true)
	})
}

func TestKnownBugFullReturnerWithLessThanHalfOfItsShare(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "K32", guardMemberCount, func(f *guardFixture) error {
		full := f.nearest[0]
		free := fillers["filesystem"](f, full)
		f.writeRefusedRecords(12, full)
		f.evictMember(full)
		f.startNode(full)
		f.sleep(f.networkFile.Scale(time.Hour))
		status := full.run.node.GetStatus()
		free()
		f.checkConvergence()
		if status.State == identity.StateJoining && status.RecordCount > 0 && !status.Responsibility.Contains(f.saved.Key) {
			return fmt.Errorf("%v is joining a scaled hour after its return, and keeps a copy that it does not serve", full)
		}
		return nil
	})
}

func TestFullMemberFetchesSmallRecords(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		const capacityBytes = 1 << 20
		full, listCount := f.nearest[0], 0
		f.setCapacity([]*member{full}, capacityBytes)
		f.sleep(settleDuration)
		f.dropRequests(wire.MethodWrite, func(_, receiver *member) bool { return receiver == full })
		data := make([]byte, 3*capacityBytes)
		for isInGroup := false; !isInGroup; {
			f.operator.FillRandom(data[:record.KeySize])
			isInGroup = !slices.ContainsFunc(f.listNearest(record.ComputeKey(data), f.nearest)[:groupSize], func(m *member) bool { return !slices.Contains(f.getGroup(), m) })
		}
		large := f.trackRecord(record.New(data))
		f.callThrough(f.getFarthest(), f.writeRecord, large)
		f.addFilter(wire.MethodList, func(packet *simnet.Packet, sender, _ *member) {
			if packet.Request == nil && sender == full {
				listCount++
			}
		})
		// The second record is written after the first key list.
		for range 2 {
			small := f.createRecordInGroup()
			f.callThrough(f.getFarthest(), f.writeRecord, small)
			f.sleep(6 * f.networkFile.DepartureTimeout())
			f.require(large.savedAt != 0 && small.savedAt != 0, "the records are not saved")
			f.require(slices.Contains(f.listHolders(small.Key), full), "%v has not fetched a record of %d bytes, beside one of %d bytes that does not fit", full, len(small.Data), len(data))
		}
		f.sleep(f.networkFile.Scale(12 * time.Hour))
		f.require(listCount <= 3, "%v requested %d key lists in 14 scaled hours, expected at most 3", full, listCount)
		// Each write changes the summaries, so only the interval of 30 minutes limits the lists.
		listCount = 0
		for range 12 {
			f.callThrough(f.getFarthest(), f.writeRecord, f.createRecordInGroup())
			f.sleep(f.networkFile.Scale(10 * time.Minute))
		}
		f.require(listCount <= 5, "%v requested %d key lists in 2 scaled hours of writes, expected at most 5", full, listCount)
	})
}
