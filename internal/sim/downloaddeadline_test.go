package sim

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sim/simnet"
	"github.com/fenwick-commons/fenwick/internal/vfs/memfs"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

func TestLargeReadErrorAtDeadline(t *testing.T) {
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
