package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// shareLossyLink sends the bodies of all members one after the other at bytesPerSecond, and drops 1% of them.
func (f *guardFixture) shareLossyLink(bytesPerSecond time.Duration) {
	busyUntil := time.Duration(0)
	f.round.filters = append(f.round.filters, &packetFilter{func(packet *simnet.Packet) {
		if size := len(packet.Message.Body); size > 0 {
			busyUntil = max(busyUntil, packet.SentAt) + time.Duration(size)*time.Second/bytesPerSecond
			packet.Delay, packet.IsDropped = packet.Delay+busyUntil-packet.SentAt, packet.IsDropped || f.drawChance(0.01)
		}
	}})
}

// countRefusals makes a request for each of records, one per interval, through each member in turn. It counts the results api.ErrBusy and api.ErrUnavailable.
func (f *guardFixture) countRefusals(records []record.Record, interval time.Duration, request func(*member, record.Record) error) (busyCount, unavailableCount int) {
	results := sched.NewQueue[error](f.operator)
	for index, item := range records {
		entry := f.members[index%len(f.members)]
		entry.run.process.Go(func() { results.Push(request(entry, item)) })
		f.sleep(interval)
	}
	for range records {
		switch err, ok := results.Pop(time.Minute); {
		case errors.Is(err, api.ErrBusy):
			busyCount++
		case errors.Is(err, api.ErrUnavailable):
			unavailableCount++
		default:
			f.require(ok && err == nil, "a request has ended: %t, with error %v, expected success or a refusal", ok, err)
		}
	}
	return busyCount, unavailableCount
}

// The reads alone need more than the link carries in their timeout, so some must be refused.
func TestSharedLinkOnWhichOnlyBodiesQueueGivesNo503(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "all members up", guardMemberCount, func(f *guardFixture) {
		const recordCount, interval, bytesPerSecond = 120, 50 * time.Millisecond, 40_000
		createRecords := func(count int) []record.Record {
			return repeatCall(count, func() record.Record { return f.createRecordInGroup().Record })
		}
		writeRecord := func(entry *member, item record.Record) error { _, err := entry.run.node.WriteRecord(item); return err }
		saved := createRecords(recordCount)
		busyCount, unavailableCount := f.countRefusals(saved, interval, writeRecord)
		f.require(busyCount+unavailableCount == 0, "%d uploads failed on a free link, expected none", busyCount+unavailableCount)
		f.sleep(settleDuration)
		f.shareLossyLink(bytesPerSecond)
		busyCount, unavailableCount = f.countRefusals(saved, interval/2, func(entry *member, item record.Record) error {
			_, err := entry.run.node.ReadRecord(item.Key, api.AdmitAll)
			return err
		})
		_, failedUploadCount := f.countRefusals(createRecords(guardMemberCount), interval, writeRecord)
		f.require(unavailableCount+failedUploadCount == 0 && busyCount < recordCount/2,
			"%d reads of saved records got 429 and %d got 503, and %d uploads got 503, expected no 503 and mostly success", busyCount, unavailableCount, failedUploadCount)
	})
}

func TestSingleRequestBehindALongQueueIsBusy(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "bodies take a minute", guardMemberCount, func(f *guardFixture) {
		entry := f.getFarthest()
		f.round.filters = append(f.round.filters, &packetFilter{func(packet *simnet.Packet) {
			if len(packet.Message.Body) > 0 {
				packet.Delay += time.Minute
			}
		}})
		var readErr error
		f.measureCall(entry, func() { _, readErr = entry.run.node.ReadRecord(f.saved.Key, api.AdmitAll) })
		_, writeErr := f.measureWrite(entry, f.createRecordInGroup().Record)
		f.require(errors.Is(readErr, api.ErrBusy) && errors.Is(writeErr, api.ErrBusy), "the errors are %v and %v, expected api.ErrBusy", readErr, writeErr)
	})
}
