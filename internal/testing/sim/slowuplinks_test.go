package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestTwoSlowUplinksDoNotDelayLargeUploads(t *testing.T) {
	t.Parallel()
	const uploadCount, size, limit = 7, 1_000_000, 500 * time.Millisecond
	runGuardTest(t, "2 of 6 relays", guardMemberCount, func(f *guardFixture) {
		entry, slow, relayedCount := f.getGroup()[groupSize-1], f.getGroup()[:2], 0
		elapsed := f.measureWriteBurst(entry, 1, size)
		f.require(elapsed < limit, "the upload without slow members took %v, expected under %v", elapsed, limit)
		for _, limited := range slow {
			f.limitRelay(slowUplinkBytesPerSecond, func(sender, _ *member) bool { return sender == limited })
		}
		f.addFilter(wire.MethodWritePart, func(packet *simnet.Packet, sender, _ *member) {
			if packet.Request == nil && slices.Contains(slow, sender) {
				relayedCount++
			}
		})
		for index := range uploadCount {
			relayedCount = 0
			elapsed = f.measureWriteBurst(entry, 1, size)
			f.require(elapsed < limit, "upload %d took %v, expected under %v", index, elapsed, limit)
			f.require(relayedCount > 0 == (index == 0), "the slow members relayed %d parts of upload %d, expected some only of upload 0", relayedCount, index)
		}
	})
}

func TestBatchHedgeAddsOneRecordToASlowDownlink(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "the reply takes 2s", guardMemberCount, func(f *guardFixture) {
		const recordCount = 10 // They fit into one reply.
		entry, records, hedgeBytes := f.getFarthest(), f.uploadRecordsInGroup(recordCount), 0
		// The replies share the downlink, so a hedge overtakes the first.
		f.addFilter(wire.MethodReadBatch, func(packet *simnet.Packet, _, _ *member) {
			size := len(packet.Message.Body)
			if packet.Delay += time.Duration(size) * 2 * time.Second / (recordCount * guardRecordSize); size < recordCount*guardRecordSize {
				packet.Delay, hedgeBytes = 2*packet.Delay, hedgeBytes+size
			}
		})
		elapsed := f.measureBatchRead(entry, records)
		f.require(elapsed < 2100*time.Millisecond && hedgeBytes == guardRecordSize,
			"ReadRecords took %v and repeated %d bytes, expected 2s and %d", elapsed, hedgeBytes, guardRecordSize)
	})
}
