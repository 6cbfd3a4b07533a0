package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// limitDownlink delivers the bodies for receiver one after the other at bytesPerSecond, and returns the number of their bytes.
func (f *guardFixture) limitDownlink(receiver *member, bytesPerSecond time.Duration) (receivedBytes *int) {
	receivedBytes, busyUntil := new(int), time.Duration(0)
	f.round.filters = append(f.round.filters, &packetFilter{func(packet *simnet.Packet) {
		if size := len(packet.Message.Body); size > 0 && f.membersByKey[packet.To] == receiver {
			busyUntil = max(busyUntil, packet.SentAt) + time.Duration(size)*time.Second/bytesPerSecond
			packet.Delay += busyUntil - packet.SentAt
			*receivedBytes += size
		}
	}})
	return receivedBytes
}

// countBurstSuccesses calls request for each of records at once through entry, requires success or api.ErrBusy, and returns the number of successes.
func (f *guardFixture) countBurstSuccesses(entry *member, records []record.Record, request func(record.Record) error) (successCount int) {
	f.measureCall(entry, func() {
		tasks := sched.NewTaskGroup(entry.run.process, len(records))
		for _, item := range records {
			tasks.Go(func() {
				err := request(item)
				f.require(err == nil || errors.Is(err, api.ErrBusy), "a request of the burst returned %v, expected success or api.ErrBusy", err)
				if err == nil {
					successCount++
				}
			})
		}
		tasks.Wait()
	})
	return successCount
}

func TestSaturatedLink(t *testing.T) {
	t.Parallel()
	const recordCount = 200
	for name, rate := range map[string]time.Duration{"burst that fits": 400_000, "burst that does not fit": 100_000} {
		runGuardTest(t, "reads: "+name, guardMemberCount, func(f *guardFixture) {
			entry := f.getFarthest()
			records := repeatCall(recordCount, func() record.Record { return f.createRecordInGroup().Record })
			f.countBurstSuccesses(f.nearest[0], records, func(item record.Record) error { _, err := f.nearest[0].run.node.WriteRecord(item); return err })
			f.sleep(settleDuration)
			receivedBytes := f.limitDownlink(entry, rate)
			successCount := f.countBurstSuccesses(entry, records, func(item record.Record) error {
				_, err := entry.run.node.ReadRecord(item.Key, api.AdmitAll)
				return err
			})
			expectedCount := min(recordCount, int(rate)*15/guardRecordSize) / 2
			f.require(successCount >= expectedCount && *receivedBytes <= (2*successCount+40)*guardRecordSize,
				"%d reads succeeded and took %d bytes, expected at least %d, and at most about 2 copies of each", successCount, *receivedBytes, expectedCount)
		})
		runGuardTest(t, "writes: "+name, guardMemberCount, func(f *guardFixture) {
			entry, sentBytes := f.getFarthest(), f.limitUplinks(3*rate)
			records := repeatCall(recordCount/2, func() record.Record { return f.createRecordInGroup().Record })
			successCount := f.countBurstSuccesses(entry, records, func(item record.Record) error { _, err := entry.run.node.WriteRecord(item); return err })
			expectedCount := min(len(records), int(3*rate)*12/(groupSize*guardRecordSize))
			f.require(successCount >= expectedCount && sentBytes[entry] == successCount*groupSize*guardRecordSize,
				"%d writes succeeded and took %d bytes, expected at least %d, and %d copies of each", successCount, sentBytes[entry], expectedCount, groupSize)
		})
	}
	runGuardTest(t, "a member that answers no read takes few hedge slots", guardMemberCount, func(f *guardFixture) {
		entry, records := f.getFarthest(), repeatCall(recordCount, func() record.Record { return f.createRecordInGroup().Record })
		f.countBurstSuccesses(f.nearest[0], records, func(item record.Record) error { _, err := f.nearest[0].run.node.WriteRecord(item); return err })
		f.sleep(settleDuration)
		f.dropRequests(wire.MethodRead, func(_, receiver *member) bool { return receiver == f.nearest[0] || receiver == f.nearest[1] })
		startedAt := f.scheduler.Now()
		successCount := f.countBurstSuccesses(entry, records, func(item record.Record) error {
			_, err := entry.run.node.ReadRecord(item.Key, api.AdmitAll)
			return err
		})
		f.require(successCount == recordCount && f.scheduler.Now()-startedAt < time.Second, "%d reads succeeded in %v, expected %d within a second", successCount, f.scheduler.Now()-startedAt, recordCount)
	})
}

func repeatCall[Result any](count int, call func() Result) []Result {
	results := make([]Result, count)
	for index := range results {
		results[index] = call()
	}
	return results
}

func TestRefusedReceiptEndsASuspension(t *testing.T) {
	t.Parallel()
	for name, isWholeNetwork := range map[string]bool{"successor": false, "whole network": true} {
		runDeferralTest(t, name, func(f *guardFixture, _, successor *member) {
			if isWholeNetwork {
				f.restartAndSettle(f.nearest...)
			} else {
				f.restartAndSettle(successor)
			}
			f.requireDeferral(successor, true)
			tracked := f.createDeferredRecord(successor)
			f.requireVoteInReply(f.callHandler(f.getFarthest(), successor, f.buildWrite(tracked.Record)), false, receiptVote)
			f.sleep(time.Second)
			f.requireDeferral(successor, false)
			f.requireVoteInReply(f.callHandler(f.getFarthest(), successor, f.buildWrite(tracked.Record)), true, receiptVote)
		})
	}
}

func TestSlowMembersDoNotLookLikeAFullLink(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "hung disks in many groups", 40, func(f *guardFixture) {
		entry, records := f.getFarthest(), repeatCall(1500, func() record.Record { return f.createRecord().Record })
		f.countBurstSuccesses(f.nearest[0], records, func(item record.Record) error { _, err := f.nearest[0].run.node.WriteRecord(item); return err })
		f.sleep(settleDuration)
		f.dropRequests(wire.MethodRead, func(_, receiver *member) bool { return slices.Index(f.members, receiver)%4 == 0 })
		startedAt := f.scheduler.Now()
		successCount := f.countBurstSuccesses(entry, records, func(item record.Record) error {
			_, err := entry.run.node.ReadRecord(item.Key, api.AdmitAll)
			return err
		})
		f.require(successCount == len(records) && f.scheduler.Now()-startedAt < 5*time.Second, "%d reads succeeded in %v, expected %d within 5 s", successCount, f.scheduler.Now()-startedAt, len(records))
	})
	runGuardTest(t, "slow fifth receipt", guardMemberCount, func(f *guardFixture) {
		entry, records := f.nearest[3], repeatCall(400, func() record.Record { return f.createRecordInGroup().Record })
		f.addFilter(wire.MethodWrite, func(packet *simnet.Packet, sender, _ *member) {
			if packet.Request != nil && slices.Contains(f.nearest[:3], sender) {
				packet.Delay += 3 * time.Second
			}
		})
		successCount := f.countBurstSuccesses(entry, records, func(item record.Record) error { _, err := entry.run.node.WriteRecord(item); return err })
		f.require(successCount == len(records), "%d writes succeeded, expected %d", successCount, len(records))
	})
}
