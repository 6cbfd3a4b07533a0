package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/peer/flow"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// Each packet for the entry node waits for its next turn on the processor. The links have no limit.
func TestSchedulingDelayRefusesNoRead(t *testing.T) {
	t.Parallel()
	const turnInterval, readInterval, readCount = 2 * time.Second, 100 * time.Millisecond, 700
	runSimpleScript(t, func(s *simulation) {
		f := newGuardFixtureWithHour(s, guardMemberCount, 10*time.Minute)
		f.tuning.Replication.CacheBytes = -1
		entry := f.getFarthest()
		f.restartAndSettle(entry)
		f.sleep(30 * time.Second)
		countRefusals := func(readCount int) (refusedCount int) {
			tasks := sched.NewTaskGroup(entry.run.process, readCount)
			for range readCount {
				tasks.Go(func() {
					_, err := entry.run.node.ReadRecord(f.saved.Key, api.AdmitAll)
					if f.require(err == nil || errors.Is(err, flow.ErrOverloaded), "ReadRecord returned %v, expected nil or flow.ErrOverloaded", err); err != nil {
						refusedCount++
					}
				})
				f.sleep(readInterval)
			}
			f.measureCall(entry, tasks.Wait)
			return refusedCount
		}
		f.require(countRefusals(readCount/10) == 0, "reads are refused without a scheduling delay")
		f.round.filters = append(f.round.filters, &packetFilter{func(packet *simnet.Packet) {
			if f.membersByKey[packet.To] == entry {
				packet.Delay += turnInterval - packet.SentAt%turnInterval
			}
		}})
		refusedCount := countRefusals(readCount)
		f.require(refusedCount == 0, "%d of %d reads were refused for a full link, with a scheduling delay of up to %v", refusedCount, readCount, turnInterval)
	})
}

// The entry node runs for 10 ms at a time. Its congestion exceeds the limit for shedding, and its lease is renewed.
func TestReadsOfAllSizesOutlastASchedulingDelay(t *testing.T) {
	t.Parallel()
	const turnInterval, readInterval, readCount, maxTurnCount = 2 * time.Second, 200 * time.Millisecond, 500, 9
	runSimpleScript(t, func(s *simulation) {
		f := newGuardFixtureWithHour(s, 24, 3*time.Minute)
		records := []*trackedRecord{f.saved, f.saved}
		for _, size := range []int{50_000, 100_000, 150_000, 400_000, 2_000_000} {
			records = append(records, f.createRecordOfSize(size))
			f.requireUpload(records[len(records)-1])
		}
		entry, isDone := f.getFarthest(), false
		f.tuning.Replication.CacheBytes, f.network.Conditions.Delay = -1, 40*time.Millisecond
		f.restartAndSettle(entry)
		f.sleep(30 * time.Second)
		f.operator.Go(func() {
			for ; !isDone; f.sleep(10 * time.Millisecond) {
				resume := f.pauseNode(entry)
				f.sleep(sched.AddJitter(f.operator, turnInterval))
				resume()
			}
		})
		results := sched.NewQueue[error](f.operator)
		for index := range readCount {
			startedAt := f.scheduler.Now()
			entry.run.process.Go(func() {
				_, err := entry.run.node.ReadRecord(records[index%len(records)].Key, api.AdmitAll)
				elapsed := f.scheduler.Now() - startedAt
				f.require(err != nil || elapsed < maxTurnCount*turnInterval, "read %d took %v, expected under %d turns of %v", index, elapsed, maxTurnCount, turnInterval)
				results.Push(err)
			})
			f.sleep(readInterval)
		}
		for range readCount {
			err, ok := results.Pop(time.Minute)
			f.require(ok && err == nil, "a read has ended: %t, with error %v, expected success", ok, err)
		}
		isDone = true
	})
}
