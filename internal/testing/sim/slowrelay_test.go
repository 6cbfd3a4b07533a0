package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// limitRelay delivers the bodies for which isRelayed is true one after the other at bytesPerSecond.
func (f *guardFixture) limitRelay(bytesPerSecond time.Duration, isRelayed func(sender, receiver *member) bool) {
	busyUntil := time.Duration(0)
	f.round.filters = append(f.round.filters, &packetFilter{func(packet *simnet.Packet) {
		if size := len(packet.Message.Body); size > 0 && packet.From != packet.To && isRelayed(f.membersByKey[packet.From], f.membersByKey[packet.To]) {
			busyUntil = max(busyUntil, packet.SentAt) + time.Duration(size)*time.Second/bytesPerSecond
			packet.Delay += busyUntil - packet.SentAt
		}
	}})
}

// describeUnavailableWrites writes records at once through entry, and returns an error if any gets api.ErrUnavailable.
func (f *guardFixture) describeUnavailableWrites(entry *member, records []record.Record) error {
	failureCount := 0
	admittedCount := f.countBurstSuccesses(entry, records, func(item record.Record) error {
		_, err := entry.run.node.WriteRecord(item)
		if errors.Is(err, api.ErrUnavailable) {
			failureCount++
			return nil
		}
		return err
	})
	f.require(admittedCount > 0, "every write got api.ErrBusy")
	if failureCount > 0 {
		return fmt.Errorf("%d of %d writes got api.ErrUnavailable and %d succeeded, expected only success or api.ErrBusy", failureCount, len(records), admittedCount-failureCount)
	}
	return nil
}

func TestSmallUploadsDoNotOverloadASlowRelay(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "4 of a group behind a relay of 500 kB/s", guardMemberCount, func(f *guardFixture) {
		entry, records := f.getFarthest(), repeatCall(264, func() record.Record { return f.createRecordInGroup().Record })
		f.limitRelay(500_000, func(sender, receiver *member) bool {
			return sender == entry && slices.Contains(f.nearest[:4], receiver)
		})
		f.require(f.describeUnavailableWrites(entry, records[:8]) == nil, "a burst of 8 writes failed")
		err := f.describeUnavailableWrites(entry, records[8:])
		f.require(err == nil, "%v", err)
	})
}

func TestLargeUploadBypassesASlowRelayBetweenMembers(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "members share a relay of 100 kB/s, which the gateway does not need", guardMemberCount, func(f *guardFixture) {
		entry := f.getFarthest()
		f.requireUpload(f.createLargeRecord())
		f.limitRelay(100_000, func(sender, receiver *member) bool { return sender != entry && receiver != entry })
		_, err := f.measureWrite(entry, f.createLargeRecord().Record)
		f.require(err == nil, "WriteRecord returned %v, expected nil", err)
	})
}

// See journal/bugs/isolated-holder-fails-large-uploads.md.
func TestLargeUploadOnASlowUplinkSurvivesAnIsolatedHolder(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "uplink of 180 kB/s", guardMemberCount, func(f *guardFixture) {
		entry, isolated := f.getFarthest(), f.nearest[0]
		f.limitRelay(180_000, func(sender, _ *member) bool { return sender == entry })
		f.requireUpload(f.createLargeRecord())
		f.round.filters = append(f.round.filters, &packetFilter{func(packet *simnet.Packet) {
			sender, receiver := f.membersByKey[packet.From], f.membersByKey[packet.To]
			packet.IsDropped = sender != entry && receiver != entry && (sender == isolated || receiver == isolated)
		}})
		_, err := f.measureWrite(entry, f.createLargeRecord().Record)
		f.require(err == nil, "WriteRecord returned %v, expected nil", err)
	})
}
