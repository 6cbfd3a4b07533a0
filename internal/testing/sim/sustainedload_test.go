package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// requireSteadyOverload starts request at twice capacity, which is in requests per second. Once the queues have filled,
// 90% of the capacity must succeed, and 95% of the other requests must get api.ErrBusy within a second.
func (f *guardFixture) requireSteadyOverload(t *testing.T, entries []*member, capacity float64, request func(entry *member) error) {
	const warmUpDuration, measuredDuration = 30 * time.Second, 30 * time.Second
	measuredSince := f.scheduler.Now() + warmUpDuration
	isMeasured := func(at time.Duration) bool { return at >= measuredSince && at < measuredSince+measuredDuration }
	var successTimes, refusalDelays []time.Duration
	failureCount := 0
	for index := 0; f.scheduler.Now() < measuredSince+measuredDuration; index++ {
		entry, startedAt := entries[index%len(entries)], f.scheduler.Now()
		entry.run.process.Go(func() {
			switch err := request(entry); {
			case err == nil && isMeasured(f.scheduler.Now()):
				successTimes = append(successTimes, f.scheduler.Now())
			case errors.Is(err, api.ErrBusy) && isMeasured(startedAt):
				refusalDelays = append(refusalDelays, f.scheduler.Now()-startedAt)
			case err != nil && !errors.Is(err, api.ErrBusy):
				failureCount++
			}
		})
		f.sleep(time.Duration(float64(time.Second) / (2 * capacity)))
	}
	f.sleep(26 * time.Second)
	slices.Sort(refusalDelays)
	f.require(len(refusalDelays) > 0 && len(successTimes) > 0, "%d requests were refused, %d succeeded and %d failed", len(refusalDelays), len(successTimes), failureCount)
	fraction, refusalDelay := computeSuccessRate(successTimes, measuredDuration)/capacity, refusalDelays[len(refusalDelays)*95/100]
	t.Logf("%.2f of the capacity, %d failures, %d refusals with a median of %v, a p95 of %v and a maximum of %v",
		fraction, failureCount, len(refusalDelays), refusalDelays[len(refusalDelays)/2], refusalDelay, slices.Max(refusalDelays))
	f.require(fraction >= 0.9 && failureCount == 0 && refusalDelay < time.Second, "expected 0.9 of the capacity, no failure and a p95 under 1s")
}

// computeSuccessRate returns the successes per second in duration. One sync ends up to 5 s of writes at once, so it measures from the first such group to the last.
func computeSuccessRate(times []time.Duration, duration time.Duration) float64 {
	const groupDuration, maxGroupInterval = 100 * time.Millisecond, 5 * time.Second
	firstGroupCount, _ := slices.BinarySearch(times, times[0]+groupDuration)
	return float64(len(times)-firstGroupCount) / max(times[len(times)-1]-times[0], duration-2*maxGroupInterval).Seconds()
}

// enlargeDisks restarts all members with room for the records of a sustained load.
func (f *guardFixture) enlargeDisks() {
	for _, m := range f.members {
		m.capacityBytes *= 8
	}
	f.restartAndSettle(f.members...)
}

// limitWriteRates makes each sync of clients' records take as long as the writes since the last one need at writesPerSecond.
func (f *guardFixture) limitWriteRates(writesPerSecond time.Duration) {
	f.dropAllRequests(wire.MethodSummarize) // A repair would store records in other files.
	unsyncedCounts := map[*member]time.Duration{}
	f.addFilter(wire.MethodWrite, func(packet *simnet.Packet, sender, receiver *member) {
		if packet.Request == nil {
			unsyncedCounts[receiver]++
		} else if wire.Status(packet.Message.Kind) == wire.StatusNoCredit {
			unsyncedCounts[sender]--
		}
	})
	for _, m := range f.members {
		m.disk.trigger = func(operation memfs.Operation, name string) {
			if count := unsyncedCounts[m]; count > 0 && operation == memfs.OperationSync && strings.HasSuffix(name, ".arrival") {
				unsyncedCounts[m] = 0
				f.sleep(count * time.Second / writesPerSecond)
			}
		}
	}
}

func TestTwiceTheLoadGivesSteadyThroughputAndEarlyRefusals(t *testing.T) {
	t.Parallel()
	writeSmallRecord := func(f *guardFixture) func(*member) error {
		return func(entry *member) error {
			_, err := entry.run.node.WriteRecord(f.createRecordInGroup().Record)
			return err
		}
	}
	runGuardTest(t, "small uploads on one uplink", guardMemberCount, func(f *guardFixture) {
		f.limitUplinks(5 * groupSize * guardRecordSize)
		f.requireSteadyOverload(t, []*member{f.getFarthest()}, 5, writeSmallRecord(f))
	})
	runGuardTest(t, "small uploads through a relay", guardMemberCount, func(f *guardFixture) {
		f.limitRelay(5*4*guardRecordSize, func(sender, receiver *member) bool {
			return sender == f.getFarthest() && slices.Contains(f.nearest[:4], receiver)
		})
		f.requireSteadyOverload(t, []*member{f.getFarthest()}, 5, writeSmallRecord(f))
	})
	runGuardTest(t, "large uploads on all uplinks", 8, func(f *guardFixture) {
		const size, bytesPerSecond, copyCount = 70_000, 200_000, 6.125 // 7 of 8 entry nodes are in the group.
		f.enlargeDisks()
		f.limitUplinks(bytesPerSecond)
		f.requireSteadyOverload(t, f.nearest, 8*bytesPerSecond/(copyCount*size), func(entry *member) error {
			data := make([]byte, size)
			f.operator.FillRandom(data)
			_, err := entry.run.node.WriteRecord(f.trackRecord(record.New(data)).Record)
			return err
		})
	})
	for name, size := range map[string]int{"small reads": guardRecordSize, "large reads": overloadRecordSize} {
		runGuardTest(t, name+" on one downlink", guardMemberCount, func(f *guardFixture) {
			data := make([]byte, size)
			f.operator.FillRandom(data)
			item := f.trackRecord(record.New(data)).Record
			entry := f.listNearest(item.Key, f.members)[groupSize]
			f.tuning.Replication.CacheBytes = -1
			f.restartAndSettle(entry)
			_, err := f.measureWrite(entry, item)
			f.require(err == nil, "the upload returned %v", err)
			f.limitDownlink(entry, time.Duration(5*size))
			f.requireSteadyOverload(t, []*member{entry}, 5, func(entry *member) error {
				_, err := entry.run.node.ReadRecord(item.Key, api.AdmitAll)
				return err
			})
		})
	}
	runGuardTest(t, "one processor behind 12 gateways", guardMemberCount, func(f *guardFixture) {
		const writesPerSecond, packetsPerWrite = 40, 2 * groupSize
		f.tuning.Replication.WritePath = coordinator.WritePathForward
		f.enlargeDisks()
		processor := sharedProcessor{packetCost: time.Second / (writesPerSecond * packetsPerWrite)}
		f.addFilter(wire.MethodWrite, func(packet *simnet.Packet, _, _ *member) { processor.delayPacket(packet) })
		f.requireSteadyOverload(t, f.members, writesPerSecond, func(entry *member) error {
			data := make([]byte, 256)
			for isInGroup := true; isInGroup; {
				f.operator.FillRandom(data)
				isInGroup = slices.Contains(f.listNearest(record.ComputeKey(data), f.members)[:groupSize], entry)
			}
			_, err := entry.run.node.WriteRecord(record.New(data))
			return err
		})
	})
	for _, path := range []coordinator.WritePath{coordinator.WritePathFanout, coordinator.WritePathForward} {
		runGuardTest(t, "disks behind 5 gateways, "+string(path), guardMemberCount, func(f *guardFixture) {
			const writesPerSecond = 25
			f.tuning.Replication.WritePath = path
			f.enlargeDisks()
			f.limitWriteRates(writesPerSecond)
			f.requireSteadyOverload(t, f.nearest[groupSize:], writesPerSecond, writeSmallRecord(f))
		})
	}
}
