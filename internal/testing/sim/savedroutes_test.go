package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// With 3 unaware revoked members a record needs 6 receipts, and with 2 it needs 5. Exactly 5 members answer.
func TestEveryRouteAgreesOnSaved(t *testing.T) {
	t.Parallel()
	script := func(s *simulation, revokedCount int) {
		f, side, others := s.revokeSide(12, revokedCount, revokedCount)
		tracked, isExpected := s.createRecordWith(side), revokedCount < 3
		group := s.listNearest(tracked.Key, others)[:groupSize]
		for _, m := range group[writeQuorum:] {
			s.stopNode(m, true)
		}
		entry, keys := group[0], []record.Key{tracked.Key}
		f.callInProcess(entry, func() {
			_, err := entry.run.node.WriteRecord(tracked.Record)
			f.require((err == nil) == isExpected, "the write returned %v, but isExpected = %t", err, isExpected)
			check := entry.run.node.CheckCopies(keys)[0]
			f.require(len(check.Provers) == writeQuorum && check.Saved == isExpected && check.Error == "", "the check is %+v, but isExpected = %t", check, isExpected)
			f.require(entry.run.node.ConfirmRecords(keys)[0] == isExpected, "the confirmation differs from isExpected = %t", isExpected)
			failure := entry.run.node.CollectReceipts(keys).Records[0].Error
			f.require((failure == "") == isExpected, "the receipt has error %q, but isExpected = %t", failure, isExpected)
		})
	}
	runPlan(t, "2 revoked", 1, script, 2)
	runPlan(t, "3 revoked", 1, script, 3)
}

// measureDuration returns the simulated duration of call in the process of entry.
func (f *guardFixture) measureDuration(entry *member, call func()) (duration time.Duration) {
	f.callInProcess(entry, func() {
		startedAt := f.scheduler.Now()
		call()
		duration = f.scheduler.Now() - startedAt
	})
	return duration
}

// Each member of the group hangs in one case, because the requests go first to the fastest ones.
func TestOneHungDiskCostsOnlyAHedge(t *testing.T) {
	t.Parallel()
	for index := range groupSize {
		runGuardTest(t, fmt.Sprint("member ", index), guardMemberCount, func(f *guardFixture) {
			entry, second, unwritten := f.getFarthest(), f.createRecordInGroup(), f.createRecordInGroup()
			f.callThrough(entry, f.writeRecord, second)
			f.sleep(time.Second)
			f.blockStoreOperation(memfs.OperationRead, f.nearest[index:index+1])
			node, keys := entry.run.node, []record.Key{f.saved.Key, second.Key}
			duration := f.measureDuration(entry, func() { f.require(node.ConfirmRecords(keys)[0], "the record is not confirmed") })
			f.require(duration < time.Second, "the confirmation took %v, expected under 1 s", duration)
			// The collector retries a record without any signature for 3 s.
			duration = f.measureDuration(entry, func() {
				f.require(node.CollectReceipts(append(keys, unwritten.Key)).Records[0].Error == "", "the record has no receipt")
			})
			f.require(duration < 6*time.Second, "the receipts took %v, expected under 6 s", duration)
			slowCount := 0
			for range 20 { // The choice of the holder is random.
				if f.measureDuration(entry, func() { f.require(node.ReadRecords(keys)[0].Err == nil, "a batch read has failed") }) > time.Second {
					slowCount++
				}
			}
			f.require(slowCount <= 1, "%d batch reads took over 1 s, expected at most 1", slowCount)
		})
	}
}

func TestConfirmationEndsInTimeBesideThreeHungDisks(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		entry := f.getFarthest()
		f.blockStoreOperation(memfs.OperationRead, f.nearest[groupSize-3:groupSize])
		duration := f.measureDuration(entry, func() {
			f.require(!entry.run.node.ConfirmRecords([]record.Key{f.saved.Key})[0], "4 members have confirmed")
		})
		f.require(duration < 15*time.Second, "the confirmation took %v, expected under 15 s", duration)
	})
}

func TestConfirmationIsRepeatedInANewGroup(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		entry, mismatchCount := f.getFarthest(), 0
		f.addFilter(wire.MethodWriteBatch, func(packet *simnet.Packet, _, _ *member) {
			if packet.Request != nil && wire.DecodeStatuses(wire.Status(packet.Message.Kind), packet.Message.Body, 1)[0] == wire.StatusViewMismatch {
				mismatchCount++
			}
		})
		f.dropRequests(wire.MethodGossip, func(_, receiver *member) bool { return receiver == entry })
		f.announceState(f.nearest[0], identity.StateDeparted, f.nearest[1:groupSize]...)
		f.callInProcess(entry, func() {
			f.require(entry.run.node.ConfirmRecords([]record.Key{f.saved.Key})[0], "the record is not confirmed")
		})
		f.require(mismatchCount > 0, "no member had another view")
	})
}
