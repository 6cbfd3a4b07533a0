package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

const overloadRecordSize = 200_000

// burstResult counts the outcomes of concurrent requests, and the body bytes between the nodes.
type burstResult struct {
	successCount, refusalCount, failureCount int
	medianRefusalDelay, duration             time.Duration
	bytesByMethod                            map[wire.Method]int
	copiesPerSuccess                         float64
}

// runBurst limits all uplinks to bytesPerSecond, and calls send for all records of all entry nodes at once.
func (f *guardFixture) runBurst(bytesPerSecond time.Duration, records map[*member][]record.Record, send func(*member, record.Record) error) burstResult {
	result, startedAt, pendingCount := burstResult{bytesByMethod: map[wire.Method]int{}}, f.scheduler.Now(), 0
	var refusalDelays []time.Duration
	f.limitUplinks(bytesPerSecond)
	f.round.filters = append(f.round.filters, &packetFilter{func(packet *simnet.Packet) {
		if size := len(packet.Message.Body); size > 0 {
			result.bytesByMethod[getMethod(packet)] += size
		}
	}})
	for _, entry := range f.nearest {
		for _, item := range records[entry] {
			pendingCount++
			entry.run.process.Go(func() {
				switch err := send(entry, item); {
				case err == nil:
					result.successCount++
				case errors.Is(err, api.ErrBusy):
					refusalDelays = append(refusalDelays, f.scheduler.Now()-startedAt)
				default:
					result.failureCount++
				}
				pendingCount--
			})
		}
	}
	f.require(f.waitUntil(30*time.Second, 100*time.Millisecond, func() bool { return pendingCount == 0 }), "requests are pending after 30 s")
	result.duration = f.scheduler.Now() - startedAt
	f.sleep(settleDuration)
	if result.refusalCount = len(refusalDelays); result.refusalCount > 0 {
		result.medianRefusalDelay = refusalDelays[result.refusalCount/2]
	}
	totalBytes := 0
	for _, byteCount := range result.bytesByMethod {
		totalBytes += byteCount
	}
	result.copiesPerSuccess = float64(totalBytes) / float64(result.successCount*overloadRecordSize)
	return result
}

func (f *guardFixture) createOverloadRecords(count int) (records []record.Record) {
	for range count {
		data := make([]byte, overloadRecordSize)
		f.operator.FillRandom(data)
		records = append(records, f.trackRecord(record.New(data)).Record)
	}
	return records
}

func TestSaturatedUplinksCarryFewDuplicates(t *testing.T) {
	t.Parallel()
	for _, isDistant := range []bool{false, true} {
		runGuardTest(t, fmt.Sprintf("uploads, distant=%v", isDistant), 8, func(f *guardFixture) {
			if isDistant {
				f.useDistantLinks()
			}
			records := map[*member][]record.Record{}
			for _, entry := range f.nearest {
				records[entry] = f.createOverloadRecords(24)
			}
			result := f.runBurst(500_000, records, func(entry *member, item record.Record) error {
				_, err := entry.run.node.WriteRecord(item)
				return err
			})
			t.Logf("uploads, distant=%v: %+v", isDistant, result)
			// An upload needs 6.1 copies, since 7 of 8 entry nodes are in the group. So the links carry 3.27 uploads per second.
			successRate := float64(result.successCount) / result.duration.Seconds()
			f.require(result.copiesPerSuccess < 6.6 && successRate > 2.8 && result.duration > 15*time.Second && result.failureCount == 0 && result.medianRefusalDelay < 6*time.Second,
				"result is %+v, expected under 6.6 copies, 2.8 successes per second for over 15 s, no failure and refusals within 6 s", result)
		})
		runGuardTest(t, fmt.Sprintf("reads, distant=%v", isDistant), guardMemberCount, func(f *guardFixture) {
			saved, writer, records := f.createOverloadRecords(24), f.getFarthest(), map[*member][]record.Record{}
			f.measureCall(writer, func() {
				tasks := sched.NewTaskGroup(writer.run.process, 4)
				for _, item := range saved {
					tasks.Go(func() {
						_, err := writer.run.node.WriteRecord(item)
						f.require(err == nil, "write failed: %v", err)
					})
				}
				tasks.Wait()
			})
			for _, item := range saved {
				for _, entry := range f.listNearest(item.Key, f.nearest)[groupSize:] {
					records[entry] = append(records[entry], slices.Repeat([]record.Record{item}, 5)...)
				}
			}
			if f.sleep(settleDuration); isDistant {
				f.useDistantLinks()
			}
			result := f.runBurst(500_000, records, func(entry *member, item record.Record) error {
				_, err := entry.run.node.ReadRecord(item.Key, api.AdmitAll)
				return err
			})
			t.Logf("reads, distant=%v: %+v", isDistant, result)
			// The links carry 540 of the 600 reads in 18 s.
			f.require(result.copiesPerSuccess < 1.1 && result.successCount >= 480 && result.failureCount == 0,
				"result is %+v, expected under 1.1 copies, at least 480 successes and no failure", result)
		})
	}
}
