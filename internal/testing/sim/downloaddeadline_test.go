package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestLargeReadErrorAtDeadline(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		injectFault func(f *guardFixture, entry *member)
		expected    error
	}{
		"slow link":  {func(f *guardFixture, entry *member) { f.limitDownlink(entry, 40_000) }, api.ErrBusy},
		"hung disks": {func(f *guardFixture, _ *member) { f.delayStoreOperation(memfs.OperationRead, 40*time.Second) }, api.ErrUnavailable},
	} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			item, _, entry := f.prepareLargeReads()
			test.injectFault(f, entry)
			var err error
			f.countBurstSuccesses(entry, []record.Record{item}, func(item record.Record) error {
				_, err = entry.run.node.ReadRecord(item.Key, api.AdmitAll)
				return nil
			})
			f.require(errors.Is(err, test.expected), "the read returned error %v, expected %v", err, test.expected)
		})
	}
}

func TestLargeReadWithoutPartsOnAFullDownlinkIsBusy(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "other reads fill the link", guardMemberCount, func(f *guardFixture) {
		other, _, entry := f.prepareLargeReads()
		var starved record.Record
		for data := make([]byte, 256<<10); starved.Data == nil || slices.Contains(f.listNearest(starved.Key, f.members)[:groupSize], entry); {
			f.operator.FillRandom(data)
			starved = record.New(data)
		}
		_, err := f.measureWrite(entry, f.trackRecord(starved).Record)
		f.require(err == nil, "the upload returned %v", err)
		f.sleep(settleDuration)
		f.limitDownlink(entry, 500_000)
		f.addFilter(wire.MethodReadPart, func(packet *simnet.Packet, _, _ *member) {
			packet.IsDropped = packet.Request == nil && bytes.Contains(packet.Message.Header, starved.Key[:])
		})
		isFinished := false
		for range 4 {
			entry.run.process.Go(func() {
				for !isFinished {
					_, _ = entry.run.node.ReadRecord(other.Key, api.AdmitAll)
				}
			})
			f.sleep(time.Second) // So they do not all end at once.
		}
		f.measureCall(entry, func() { _, err = entry.run.node.ReadRecord(starved.Key, api.AdmitAll) })
		isFinished = true
		f.require(errors.Is(err, api.ErrBusy), "the read returned error %v, expected %v", err, api.ErrBusy)
	})
}

func TestReadsUseNoParallelConnectionsOnASlowDownlink(t *testing.T) {
	t.Parallel()
	for bytesPerSecond, expectsParallel := range map[time.Duration]bool{400_000: false, 2_000_000: true} {
		runGuardTest(t, fmt.Sprintf("%d bytes per second", bytesPerSecond), guardMemberCount, func(f *guardFixture) {
			f.tuning.Replication.PartBytes = 32 << 10 // As at a long round trip.
			item, _, entry := f.prepareLargeReads()
			f.limitDownlink(entry, bytesPerSecond)
			isLastParallel := !expectsParallel
			f.addFilter(wire.MethodReadPart, func(packet *simnet.Packet, sender, _ *member) {
				if packet.Request == nil && sender == entry {
					isLastParallel = packet.Message.ExtraConnectionCount > 0
				}
			})
			f.countBurstReads(entry, slices.Repeat([]record.Record{item}, 16)) // The node measures its link while these wait.
			f.require(f.countBurstReads(entry, []record.Record{item}) == 1, "the read after the burst got 429")
			f.require(isLastParallel == expectsParallel, "the last part used parallel connections = %t, expected %t", isLastParallel, expectsParallel)
		})
	}
}

func TestLargeReadDoesNotSaturateTheDownlinkByItself(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "one other read per second", guardMemberCount, func(f *guardFixture) {
		other, _, entry := f.prepareLargeReads()
		var unavailable record.Record
		for data := make([]byte, 4<<20); unavailable.Data == nil || slices.Contains(f.listNearest(unavailable.Key, f.members)[:groupSize], entry); {
			f.operator.FillRandom(data)
			unavailable = record.New(data)
		}
		_, err := f.measureWrite(entry, f.trackRecord(unavailable).Record)
		f.require(err == nil, "the upload returned %v", err)
		f.sleep(settleDuration)
		f.addFilter(wire.MethodReadPart, func(packet *simnet.Packet, _, _ *member) {
			packet.IsDropped = packet.Request == nil && bytes.Contains(packet.Message.Header, unavailable.Key[:])
		})
		isFinished := false
		entry.run.process.Go(func() {
			for !isFinished {
				_, _ = entry.run.node.ReadRecord(other.Key, api.AdmitAll)
				f.sleep(time.Second)
			}
		})
		f.measureCall(entry, func() { _, err = entry.run.node.ReadRecord(unavailable.Key, api.AdmitAll) })
		isFinished = true
		f.require(errors.Is(err, api.ErrUnavailable), "the read returned error %v, expected %v", err, api.ErrUnavailable)
	})
}
