package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

const slowUplinkBytesPerSecond = 125_000

// preferMembers delays the packets between entry and all other members than preferred, so that entry ranks preferred first.
func (f *guardFixture) preferMembers(entry *member, preferred []*member) {
	f.round.filters = append(f.round.filters, &packetFilter{func(packet *simnet.Packet) {
		if f.membersByKey[packet.To] == entry && !slices.Contains(preferred, f.membersByKey[packet.From]) {
			packet.Delay += 10 * time.Millisecond
		}
	}})
	f.sleep(30 * time.Second)
}

// prepareForwarding returns an entry node that forwards its writes, first to the 2 members in preferred.
func (f *guardFixture) prepareForwarding() (entry *member, preferred []*member) {
	f.tuning.Replication.WritePath = coordinator.WritePathForward
	entry, preferred = f.getFarthest(), f.getGroup()[:2]
	f.restartAndSettle(entry)
	f.preferMembers(entry, preferred)
	return entry, preferred
}

// countForwardedWrites counts the writes that entry sends to each member from now on.
func (f *guardFixture) countForwardedWrites(entry *member) map[*member]int {
	counts := map[*member]int{}
	f.addFilter(wire.MethodWrite, func(packet *simnet.Packet, sender, receiver *member) {
		if sender == entry && packet.Request == nil {
			counts[receiver]++
		}
	})
	return counts
}

// measureWriteBurst writes recordCount records of size bytes at once through entry, and requires that all succeed.
func (f *guardFixture) measureWriteBurst(entry *member, recordCount, size int) time.Duration {
	records, startedAt := repeatCall(recordCount, func() record.Record { return f.createRecordOfSize(size).Record }), f.scheduler.Now()
	successCount := f.countBurstSuccesses(entry, records, func(item record.Record) error { _, err := entry.run.node.WriteRecord(item); return err })
	f.require(successCount == recordCount, "%d of %d writes succeeded", successCount, recordCount)
	return f.scheduler.Now() - startedAt
}

func TestSlowForwardersAreBypassed(t *testing.T) {
	t.Parallel()
	for size, recordCount := range map[int]int{60_000: 24, 200_000: 4} {
		runGuardTest(t, fmt.Sprintf("%d bytes", size), guardMemberCount, func(f *guardFixture) {
			entry, slow := f.prepareForwarding()
			for _, limited := range slow {
				f.limitRelay(slowUplinkBytesPerSecond, func(sender, _ *member) bool { return sender == limited })
			}
			counts := f.countForwardedWrites(entry)
			elapsed := f.measureWriteBurst(entry, recordCount, size)
			f.require(counts[slow[0]]+counts[slow[1]] >= recordCount, "the slow members got %d writes, expected all %d", counts[slow[0]]+counts[slow[1]], recordCount)
			f.require(elapsed < 2*time.Second, "the first burst took %v, expected under 2s", elapsed)
			clear(counts)
			f.measureWriteBurst(entry, recordCount, size)
			f.require(counts[slow[0]]+counts[slow[1]] == 0, "the slow members got %d writes of the second burst, expected none", counts[slow[0]]+counts[slow[1]])
		})
	}
}

func TestTwoRefusingForwardersFailNoWrite(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "no credit", guardMemberCount, func(f *guardFixture) {
		entry, refusing := f.prepareForwarding()
		f.replaceReplies(wire.MethodWrite, entry, wire.StatusNoCredit.NewReply(), f.getGroup()[2:]...)
		counts := f.countForwardedWrites(entry)
		f.measureWriteBurst(entry, 1, 1000)
		f.require(counts[refusing[0]] == 1 && counts[refusing[1]] == 1, "the refusing members got %d and %d writes, expected 1 each", counts[refusing[0]], counts[refusing[1]])
	})
}

func TestSlowGroupGetsFewHedges(t *testing.T) {
	t.Parallel()
	const recordCount = 24
	for _, size := range []int{20_000, 200_000} {
		runGuardTest(t, fmt.Sprintf("%d bytes", size), guardMemberCount, func(f *guardFixture) {
			entry, _ := f.prepareForwarding()
			for _, m := range f.getGroup() {
				m.disk.syncLatency = 2 * time.Second
			}
			counts, sentCount := f.countForwardedWrites(entry), 0
			f.measureWriteBurst(entry, recordCount, size)
			for _, count := range counts {
				sentCount += count
			}
			f.require(sentCount <= recordCount*3/2, "%d records took %d forwarded writes, expected at most %d", recordCount, sentCount, recordCount*3/2)
		})
	}
}

// measureBatchRead reads records in one batch through entry, and requires their bytes.
func (f *guardFixture) measureBatchRead(entry *member, records []*trackedRecord) time.Duration {
	var keys []record.Key
	for _, tracked := range records {
		keys = append(keys, tracked.Key)
	}
	return f.measureCall(entry, func() {
		for index, outcome := range entry.run.node.ReadRecords(keys) {
			f.require(bytes.Equal(outcome.Data, records[index].Data), "the read of record %d returned other bytes, and error %v", index, outcome.Err)
		}
	})
}

func (f *guardFixture) uploadRecordsInGroup(recordCount int) []*trackedRecord {
	records := repeatCall(recordCount, f.createRecordInGroup)
	for _, tracked := range records {
		f.callThrough(f.nearest[0], f.writeRecord, tracked)
	}
	return records
}

func TestSlowUplinkDoesNotDelayABatchRead(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "the preferred holder is slow", guardMemberCount, func(f *guardFixture) {
		entry, slow, records, batchCount := f.getFarthest(), f.nearest[0], f.uploadRecordsInGroup(30), 0
		f.preferMembers(entry, f.nearest[:1])
		f.limitRelay(slowUplinkBytesPerSecond, func(sender, _ *member) bool { return sender == slow })
		f.addFilter(wire.MethodReadBatch, func(_ *simnet.Packet, _, receiver *member) {
			if receiver == slow {
				batchCount++
			}
		})
		elapsed := f.measureBatchRead(entry, records)
		f.require(batchCount == 1, "the slow holder got %d batches, expected 1", batchCount)
		f.require(elapsed < time.Second, "ReadRecords took %v, expected under 1s", elapsed)
	})
}

func TestBatchReadOnASlowDownlinkReadsEachRecordOnce(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "the replies take 2s", guardMemberCount, func(f *guardFixture) {
		const recordCount = 10 // They fit into one reply.
		entry, records, singleCount := f.getFarthest(), f.uploadRecordsInGroup(recordCount), 0
		f.limitRelay(recordCount*guardRecordSize/2, func(_, receiver *member) bool { return receiver == entry })
		f.addFilter(wire.MethodRead, func(*simnet.Packet, *member, *member) { singleCount++ })
		elapsed := f.measureBatchRead(entry, records)
		f.require(elapsed >= 2*time.Second, "ReadRecords took %v, expected at least 2s on this downlink", elapsed)
		f.require(singleCount == 0, "single reads sent %d packets, expected none", singleCount)
	})
}

// The ranking alone would choose a late holder once every connected member of the group is late.
func TestBatchReadsAskNoLateHolder(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "every holder is late", guardMemberCount, func(f *guardFixture) {
		const batchSize, batchCount = 2, groupSize + 1
		entry, records, requestCounts := f.getFarthest(), f.uploadRecordsInGroup(batchSize*batchCount), map[*member]int{}
		f.addFilter(wire.MethodReadBatch, func(packet *simnet.Packet, _, receiver *member) {
			if packet.Request == nil {
				requestCounts[receiver]++
			} else {
				packet.Delay += 10 * time.Second
			}
		})
		for batch := range slices.Chunk(records, batchSize) {
			f.measureBatchRead(entry, batch)
		}
		for _, holder := range f.getGroup() {
			f.require(requestCounts[holder] == 1, "holder %v got %d batches, expected 1", holder, requestCounts[holder])
		}
	})
}
