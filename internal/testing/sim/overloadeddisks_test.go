package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestWriteTimeoutDistinguishesOverloadedFromHungDisks(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name string
		// firstSyncDelay is when the earlier write gets its receipts. The later write gets none from the 3 slow members.
		firstSyncDelay time.Duration
		expectedError  error
	}{
		{"recent receipt", 20 * time.Second, api.ErrBusy},
		{"old receipt", 3 * time.Second, api.ErrUnavailable},
		{"no receipt", time.Minute, api.ErrUnavailable},
	} {
		runGuardTest(t, test.name, guardMemberCount, func(f *guardFixture) {
			entry := f.getFarthest()
			f.requireSavedBurst(entry, 1)
			f.sleep(time.Second)
			earlier, later := f.createRecordInGroup().Record, f.createRecordInGroup().Record
			for _, m := range f.getGroup()[:3] {
				nextDelay := test.firstSyncDelay
				m.disk.trigger = func(operation memfs.Operation, name string) {
					// A commit also syncs the ends file, which must not count as the later write.
					if operation == memfs.OperationSync && strings.HasPrefix(name, storeDirectory) && !strings.HasSuffix(name, "/ends") {
						delay := nextDelay
						nextDelay = time.Minute
						f.sleep(delay)
					}
				}
			}
			entry.run.process.Go(func() { _, _ = entry.run.node.WriteRecord(earlier) })
			f.sleep(time.Second)
			var err error
			entry.run.process.Go(func() { _, err = entry.run.node.WriteRecord(later) })
			f.sleep(26 * time.Second)
			f.require(errors.Is(err, test.expectedError), "WriteRecord returned %v, expected %v", err, test.expectedError)
		})
	}
}

// fillDiskQueues blocks the disks of 3 members of the group, and queues more than a backlog on each, by saved writes to groups with only 2 of them.
func (f *guardFixture) fillDiskQueues(entry *member) {
	const queuedCount = 1700
	slow, queuedCounts := f.getGroup()[:3], make([]int, 3)
	var items []record.Record
	for slices.Min(queuedCounts) < queuedCount {
		data := make([]byte, 100)
		f.operator.FillRandom(data)
		item := record.New(data)
		group := f.listNearest(item.Key, f.members)[:groupSize]
		holders := slices.DeleteFunc([]int{0, 1, 2}, func(index int) bool { return !slices.Contains(group, slow[index]) })
		if len(holders) == 2 && min(queuedCounts[holders[0]], queuedCounts[holders[1]]) < queuedCount {
			items = append(items, f.trackRecord(item).Record)
			queuedCounts[holders[0]]++
			queuedCounts[holders[1]]++
		}
	}
	f.blockStoreOperation(memfs.OperationSync, slow)
	for burst := range slices.Chunk(items, 500) {
		successCount := f.countBurstSuccesses(entry, burst, func(item record.Record) error { _, err := entry.run.node.WriteRecord(item); return err })
		f.require(successCount == len(burst), "%d of %d writes to groups with 5 working disks succeeded", successCount, len(burst))
	}
	f.sleep(time.Second)
}

// measureWrite returns the latency and the error of a write of item through entry.
func (f *guardFixture) measureWrite(entry *member, item record.Record) (elapsed time.Duration, err error) {
	startedAt := f.scheduler.Now()
	f.measureCall(entry, func() {
		_, err = entry.run.node.WriteRecord(item)
		elapsed = f.scheduler.Now() - startedAt
	})
	return elapsed, err
}

func TestWriteBehindTheCopiesOfSavedWritesIsRefusedEarly(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "3 full disk queues", guardMemberCount, func(f *guardFixture) {
		f.fillDiskQueues(f.getFarthest())
		elapsed, err := f.measureWrite(f.getFarthest(), f.createRecordInGroup().Record)
		f.require(errors.Is(err, api.ErrBusy) && elapsed < 6*time.Second, "WriteRecord returned %v after %v, expected api.ErrBusy within 6s", err, elapsed)
	})
}

func TestWriteBehindAnotherGatewaysCopiesIsRefusedEarly(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "3 disk queues that another node has filled", guardMemberCount, func(f *guardFixture) {
		f.fillDiskQueues(f.getFarthest())
		entry, sentBytes := f.getGroup()[groupSize-1], f.limitUplinks(1e9)
		for range 2 {
			elapsed, err := f.measureWrite(entry, f.createRecordInGroup().Record)
			f.require(errors.Is(err, api.ErrBusy) && elapsed < time.Second, "WriteRecord returned %v after %v, expected api.ErrBusy within 1s", err, elapsed)
		}
		f.require(sentBytes[entry] == (groupSize-1)*guardRecordSize, "two writes sent %d bytes, expected the copies of only the first", sentBytes[entry])
	})
}

func TestLargeWriteThatTimesOutOnOverloadedDisksIsBusy(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "recent receipt", guardMemberCount, func(f *guardFixture) {
		entry, slow := f.getFarthest(), f.getGroup()[:3]
		var large record.Record
		for data := make([]byte, 100_000); large.Data == nil || slices.ContainsFunc(slow, func(m *member) bool {
			return !slices.Contains(f.listNearest(large.Key, f.members)[:groupSize], m)
		}); {
			f.operator.FillRandom(data)
			large = record.New(data)
		}
		// Only the files that an earlier small write has used stay fast.
		isFastFile, isBlocking := map[string]bool{}, false
		for _, m := range slow {
			m.disk.trigger = func(operation memfs.Operation, name string) {
				if isFastFile[name] = isFastFile[name] || !isBlocking; operation == memfs.OperationSync && strings.HasSuffix(name, ".arrival") && !isFastFile[name] {
					f.sleep(time.Minute)
				}
			}
		}
		f.requireSavedBurst(entry, 1)
		f.sleep(time.Second)
		isBlocking = true
		f.dropAllRequests(wire.MethodSummarize) // A repair would store the record in another file.
		entry.run.process.Go(func() {
			f.sleep(20 * time.Second)
			_, _ = entry.run.node.WriteRecord(f.createRecordInGroup().Record)
		})
		_, err := f.measureWrite(entry, f.trackRecord(large).Record)
		f.require(errors.Is(err, api.ErrBusy) && strings.Count(err.Error(), "still storing the record") == len(slow),
			"WriteRecord returned %v, expected api.ErrBusy with %d members that are still storing", err, len(slow))
	})
}

func TestLargeWriteIsNotRepeatedWhileAQuorumIsStoringIt(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "fsync of 5s", guardMemberCount, func(f *guardFixture) {
		data := make([]byte, 256<<10)
		f.operator.FillRandom(data)
		item, requestCount := f.trackRecord(record.New(data)).Record, 0
		f.delayStoreOperation(memfs.OperationSync, 5*time.Second)
		f.dropRequests(wire.MethodWrite, func(_, _ *member) bool { requestCount++; return false })
		elapsed, err := f.measureWrite(f.listNearest(item.Key, f.members)[groupSize], item)
		f.require(err == nil && elapsed >= 5*time.Second && requestCount == groupSize,
			"WriteRecord returned %v after %v and %d requests, expected success after at least 5s and %d", err, elapsed, requestCount, groupSize)
	})
}

func TestWriteWithHungDisksRetriesATransientFailure(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100, 256 << 10} {
		runGuardTest(t, fmt.Sprintf("%d bytes", size), guardMemberCount, func(f *guardFixture) {
			data := make([]byte, size)
			f.operator.FillRandom(data)
			item, requestCounts := f.trackRecord(record.New(data)).Record, map[*member]int{}
			nearest := f.listNearest(item.Key, f.members)
			hung, restarted, entry := nearest[:2], nearest[2], nearest[groupSize]
			f.blockStoreOperation(memfs.OperationSync, hung)
			f.addFilter(wire.MethodWrite, func(packet *simnet.Packet, sender, receiver *member) {
				if packet.Request == nil {
					requestCounts[receiver]++
				} else if sender == restarted && requestCounts[sender] == 1 {
					packet.Message = wire.StatusNotVoting.NewReply()
				}
			})
			elapsed, err := f.measureWrite(entry, item)
			f.require(err == nil && elapsed < 5*time.Second, "WriteRecord returned %v after %v, expected success within 5s", err, elapsed)
			for _, m := range nearest[:groupSize] {
				f.require((requestCounts[m] > 1) == (m == restarted), "a member got %d requests, expected a repetition = %t", requestCounts[m], m == restarted)
			}
		})
	}
}
