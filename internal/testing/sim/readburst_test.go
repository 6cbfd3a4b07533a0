package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// readBurstResult describes a burst of reads.
type readBurstResult struct {
	// initialRequestCount counts the requests that were sent in the instant of the burst.
	initialRequestCount int
	maxRefusalDelay     time.Duration
}

// readBurstAfterSmallReads reads a record of 1 kB smallReadCount times over a downlink of 2 Mbit/s, and then one of 60 kB 140 times at once.
func (f *guardFixture) readBurstAfterSmallReads(smallReadCount int) (result readBurstResult) {
	const burstCount, bytesPerSecond = 140, 250_000
	entry, small, large := f.getFarthest(), f.createRecordOfSize(1000), f.createRecordOfSize(60_000)
	f.requireUpload(small)
	f.requireUpload(large)
	f.tuning.Replication.CacheBytes = -1
	f.restartAndSettle(entry)
	f.sleep(30 * time.Second)
	f.limitDownlink(entry, bytesPerSecond)
	readRecord := func(item record.Record) error {
		startedAt := f.scheduler.Now()
		_, err := entry.run.node.ReadRecord(item.Key, api.AdmitAll)
		if err != nil {
			result.maxRefusalDelay = max(result.maxRefusalDelay, f.scheduler.Now()-startedAt)
		}
		return err
	}
	for range smallReadCount {
		f.require(f.countBurstSuccesses(entry, []record.Record{small.Record}, readRecord) == 1, "a small read was refused on an idle link")
	}
	startedAt := f.scheduler.Now()
	f.addFilter(wire.MethodRead, func(packet *simnet.Packet, sender, _ *member) {
		if sender == entry && packet.Request == nil && packet.SentAt-startedAt < time.Millisecond {
			result.initialRequestCount++
		}
	})
	successCount := f.countBurstSuccesses(entry, repeatCall(burstCount, func() record.Record { return large.Record }), readRecord)
	f.require(successCount > 0 && successCount < burstCount, "%d of %d reads succeeded, expected some, and not all", successCount, burstCount)
	return result
}

// The size of earlier replies does not predict the next, so it must not raise the number of reads that a slow downlink admits at once.
func TestSmallReadsDoNotWidenTheInitialWindow(t *testing.T) {
	t.Parallel()
	const expectedCount = 32
	runGuardTest(t, "burst of large replies", guardMemberCount, func(f *guardFixture) {
		requestCount := f.readBurstAfterSmallReads(60).initialRequestCount
		f.require(requestCount == expectedCount, "the burst started with %d requests, expected %d", requestCount, expectedCount)
	})
}

const maxEarlyRefusalDelay = 18 * time.Second

func TestReadBurstOnAnIdleLinkIsRefusedEarly(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "burst of large replies", guardMemberCount, func(f *guardFixture) {
		delay := f.readBurstAfterSmallReads(0).maxRefusalDelay
		f.require(delay < maxEarlyRefusalDelay, "a read was refused after %v, expected under %v", delay, maxEarlyRefusalDelay)
	})
}

func TestReadBurstAfterSmallReadsIsRefusedEarly(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "hedges-of-a-read-burst", guardMemberCount, func(f *guardFixture) {
		delay := f.readBurstAfterSmallReads(60).maxRefusalDelay
		f.require(delay < maxEarlyRefusalDelay, "a read was refused after %v, expected under %v", delay, maxEarlyRefusalDelay)
	})
}
