package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// shareCongestedLink sends the bodies of all members one after the other at bytesPerSecond. Other messages wait only for a router's queue of up to maxQueueDelay.
func (f *guardFixture) shareCongestedLink(bytesPerSecond, maxQueueDelay time.Duration) {
	busyUntil := time.Duration(0)
	f.round.filters = append(f.round.filters, &packetFilter{func(packet *simnet.Packet) {
		busyUntil = max(busyUntil, packet.SentAt) + time.Duration(len(packet.Message.Body))*time.Second/bytesPerSecond
		if delay := busyUntil - packet.SentAt; len(packet.Message.Body) > 0 {
			packet.Delay += delay
		} else {
			packet.Delay += min(delay, maxQueueDelay)
		}
	}})
}

func TestOverloadOfASharedLinkGivesNo503(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "all members up", guardMemberCount, func(f *guardFixture) {
		const recordCount, interval, bytesPerSecond = 200, 50 * time.Millisecond, 40_000
		createRecords := func(count int) []record.Record {
			return repeatCall(count, func() record.Record { return f.createRecordInGroup().Record })
		}
		writeRecord := func(entry *member, item record.Record) error { _, err := entry.run.node.WriteRecord(item); return err }
		saved := createRecords(recordCount)
		busyCount, unavailableCount := f.countRefusals(saved, interval, writeRecord)
		f.require(busyCount+unavailableCount == 0, "%d uploads failed on a free link, expected none", busyCount+unavailableCount)
		f.sleep(settleDuration)
		sentBytes := f.limitUplinks(1e9)
		f.shareCongestedLink(bytesPerSecond, 500*time.Millisecond)
		busyCount, unavailableCount = f.countRefusals(saved, 2*interval, func(entry *member, item record.Record) error {
			_, err := entry.run.node.ReadRecord(item.Key, api.AdmitAll)
			return err
		})
		f.require(unavailableCount == 0 && busyCount < recordCount/2, "%d reads of saved records got 503 and %d got 429, expected no 503 and mostly success", unavailableCount, busyCount)
		busyCount, unavailableCount = f.countRefusals(createRecords(recordCount/5), interval, writeRecord)
		f.require(unavailableCount == 0, "%d uploads got 503 and %d got 429, expected no 503", unavailableCount, busyCount)
		copyCount := 0
		for _, byteCount := range sentBytes {
			copyCount += byteCount / guardRecordSize
		}
		f.require(copyCount < 3*recordCount, "the requests sent %d copies, expected under %d", copyCount, 3*recordCount)
	})
}
