package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func (f *guardFixture) buildWriteBatch(item record.Record) transport.Message {
	request := wire.Encode(wire.MethodWriteBatch, &wire.WriteBatch{
		Entries: wire.EntryList{{Key: item.Key, Size: uint32(len(item.Data))}}, Groups: []placement.GroupID{f.computeGroupID()},
	})
	request.Body = item.Data
	return request
}

func (f *guardFixture) buildConfirmation(key record.Key) transport.Message {
	return wire.Encode(wire.MethodWriteBatch, &wire.WriteBatch{
		Entries: wire.EntryList{{Key: key}}, Groups: []placement.GroupID{f.computeGroupID()}, IsConfirmation: true,
	})
}

// callInProcess runs call in the process of entry, and waits for it.
func (f *guardFixture) callInProcess(entry *member, call func()) {
	f.callThrough(entry, func(*member, *trackedRecord) { call() }, nil)
}

func TestSeedsWithBatches(t *testing.T) {
	t.Parallel()
	for seed := range max(getSeedCount()/10, 1) {
		t.Run(fmt.Sprint(*firstSeed+seed), func(t *testing.T) {
			t.Parallel()
			if violation := Run(*firstSeed+seed, Options{UsesBatches: true}).Violation; violation != nil {
				t.Errorf("seed %d: %v; replay it with -sim.batches", *firstSeed+seed, violation) // campaign.sh counts this format.
			}
		})
	}
}

func TestBatchSendsOneRequestToEachMember(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "100 records", guardMemberCount, func(f *guardFixture) {
		entry, requestCounts := f.getFarthest(), map[wire.Method]int{}
		for _, method := range []wire.Method{wire.MethodWrite, wire.MethodWriteBatch, wire.MethodRead, wire.MethodReadBatch} {
			f.addFilter(method, func(packet *simnet.Packet, _, _ *member) {
				if packet.Request == nil {
					requestCounts[method]++
				}
			})
		}
		var batch []*trackedRecord
		for range 100 {
			batch = append(batch, f.createRecord())
		}
		f.callInProcess(entry, func() {
			f.require(f.confirmBatch(entry, batch) == 0, "records are confirmed before their write")
			f.writeBatch(entry, batch)
			f.sleep(settleDuration)
			f.require(f.confirmBatch(entry, batch) == len(batch), "records are not confirmed after their write")
			f.readBatch(entry, batch)
		})
		f.require(f.counts["successful reads"] >= len(batch), "%d reads succeeded, expected %d", f.counts["successful reads"], len(batch))
		f.require(requestCounts[wire.MethodWrite] == 0 && requestCounts[wire.MethodWriteBatch] <= 4*guardMemberCount &&
			requestCounts[wire.MethodRead]+requestCounts[wire.MethodReadBatch] <= guardMemberCount, "requests are %v", requestCounts)
	})
}

func TestBatchNeedsWriteQuorum(t *testing.T) {
	t.Parallel()
	for _, responderCount := range []int{writeQuorum - 1, writeQuorum} {
		runGuardTest(t, fmt.Sprint(responderCount, " receipts"), guardMemberCount, func(f *guardFixture) {
			entry, isExpected := f.getFarthest(), responderCount == writeQuorum
			f.limitResponders(wire.MethodWrite, entry)
			f.limitResponders(wire.MethodWriteBatch, entry, f.nearest[:responderCount]...)
			f.callInProcess(entry, func() {
				for _, outcome := range entry.run.node.WriteRecords([]record.Record{f.createRecordInGroup().Record, f.saved.Record}) {
					f.require((outcome.Err == nil) == isExpected, "write returned %v, but isExpected = %t", outcome.Err, isExpected)
				}
				f.require((f.confirmBatch(entry, []*trackedRecord{f.saved}) == 1) == isExpected, "confirmation differs from isExpected = %t", isExpected)
			})
		})
	}
}

func TestBatchReceiptNeedsMatchingCopy(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "other bytes or none", guardMemberCount, func(f *guardFixture) {
		unwrittenKey := f.createRecordInGroup().Key
		for _, request := range []transport.Message{
			f.buildWriteBatch(record.Record{Key: unwrittenKey, Data: f.saved.Data}), f.buildConfirmation(unwrittenKey),
		} {
			f.requireVoteInReply(f.callHandler(f.getFarthest(), f.nearest[0], request), false, batchReceiptVote)
		}
	})
}

func TestBatchReadRepeatsWhatAHolderAltersOrOmits(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "altered bytes", guardMemberCount, func(f *guardFixture) {
		entry, alteredCount := f.getFarthest(), 0
		f.callThrough(entry, f.writeRecord, f.createRecordInGroup())
		f.addFilter(wire.MethodReadBatch, func(packet *simnet.Packet, _, _ *member) {
			if packet.Request != nil && len(packet.Message.Body) > 0 {
				packet.Message.Body, alteredCount = slices.Clone(packet.Message.Body), alteredCount+1
				packet.Message.Body[0] ^= 1
			}
		})
		f.callInProcess(entry, func() {
			outcomes := entry.run.node.ReadRecords([]record.Key{f.saved.Key, f.createRecordInGroup().Key})
			f.require(slices.Equal(outcomes[0].Data, f.saved.Data), "read returned other bytes, and error %v", outcomes[0].Err)
			f.require(errors.Is(outcomes[1].Err, api.ErrNotFound), "read of an unwritten key returned %v", outcomes[1].Err)
		})
		f.require(alteredCount > 0, "no reply was altered")
	})
}
