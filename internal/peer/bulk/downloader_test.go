package bulk

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestDownlinkIsFilledWithAShortQueue(t *testing.T) {
	for _, rate := range []int{testLinkRate / 10, testLinkRate, 5 * testLinkRate} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			f := newFixture(t, 7, repeatSize(6000, 20*rate/6000)...)
			f.downlink.bytesPerSecond = rate
			f.requireComplete(12, f.computeTransferTime(rate, 0.85))
			if delay := f.downlink.getSettledDelay(); delay > 3*maxTargetDelay || f.receivedBytes > record.SumSizes(f.entries)*101/100 {
				t.Errorf("the queueing delay is %v and %d bytes have arrived, expected at most %v and 1%% of repeated bytes", delay, f.receivedBytes, 3*maxTargetDelay)
			}
			f.scheduler.RunFor(testRoundTrip)
			for index, holder := range f.sources {
				if len(holder.stage.batches) > 0 {
					t.Errorf("source %d still stages %d batches", index, len(holder.stage.batches))
				}
			}
		})
	}
}

func TestUnequalUplinksAreFilledWithShortQueues(t *testing.T) {
	f, totalRate := newFixture(t, 4, repeatSize(6000, 1500)...), 0
	for index, holder := range f.sources {
		holder.uplink.bytesPerSecond = testLinkRate * (index + 1) / 10
		totalRate += holder.uplink.bytesPerSecond
	}
	f.requireComplete(1, f.computeTransferTime(totalRate, 0.85))
	for index, holder := range f.sources {
		if delay := holder.uplink.getSettledDelay(); delay > 4*maxTargetDelay {
			t.Errorf("the queueing delay of uplink %d is %v, expected at most %v", index, delay, 4*maxTargetDelay)
		}
	}
}

func TestQueueOnTheReceiversUplinkDoesNotSlowTheTransfer(t *testing.T) {
	f := newFixture(t, 7, repeatSize(6000, 1000)...)
	f.scheduler.After(time.Second, func() { f.requestDelay = testRoundTrip })
	f.requireComplete(1, f.computeTransferTime(testLinkRate, 0.85))
}

func TestManySmallJobsFillTheLinkAtOnceWithinTheSourcesQueues(t *testing.T) {
	f := newFixture(t, 7, slices.Concat(repeatSize(300, 100), repeatSize(4000, 300), repeatSize(50_000, 12), []int{0, 128 << 10})...)
	maxPendingCount := 0
	for _, holder := range f.sources {
		pendingCount := 0
		holder.forge = func(method wire.Method, reply transport.Message) transport.Message {
			if method == wire.MethodFetch {
				pendingCount++
				maxPendingCount = max(maxPendingCount, pendingCount)
				sched.Sleep(holder.process, 20*time.Millisecond)
				pendingCount--
			}
			return reply
		}
	}
	if f.requireComplete(224, f.computeTransferTime(testLinkRate, 1)+time.Second); maxPendingCount > maxSourceFetchCount {
		t.Errorf("a source had %d fetches at a time, expected at most %d", maxPendingCount, maxSourceFetchCount)
	}
}

func TestLargeRecordComesFromSeveralSources(t *testing.T) {
	f := newFixture(t, 7, 256<<10)
	for _, holder := range f.sources {
		holder.uplink.bytesPerSecond = testLinkRate / 5
	}
	f.requireComplete(1, f.computeTransferTime(testLinkRate/5, 2.5))
}

func TestClientReadsTakeTheirShareOfTheWindow(t *testing.T) {
	f := newFixture(t, 7, repeatSize(6000, 300)...)
	f.foregroundBytes = 1 << 20
	if _, elapsed := f.runJobs(1); elapsed < f.computeTransferTime(testLinkRate, 0.4) || elapsed > f.computeTransferTime(testLinkRate, 0.2) {
		t.Errorf("the job took %v, expected 20 to 40%% of the link, which needs %v", elapsed, f.computeTransferTime(testLinkRate, 1))
	}
}

func TestLowerRankOvertakesRunningJobs(t *testing.T) {
	f := newFixture(t, 7, repeatSize(6000, 1000)...)
	background := f.buildJob(f.entries[100:])
	background.Rank, f.entries = 1, f.entries[:100]
	f.receiver.Go(func() { f.downloader.RunJob(background) })
	f.scheduler.RunFor(time.Second)
	f.requireComplete(1, f.computeTransferTime(testLinkRate, 0.6))
}

func TestOneFaultySourceDelaysAJobLittle(t *testing.T) {
	alterParts := func(alter func([]byte) []byte) func(*fixture, *testSource) {
		return func(_ *fixture, faulty *testSource) {
			faulty.forge = func(_ wire.Method, reply transport.Message) transport.Message {
				if len(reply.Body) > 0 {
					reply.Body = alter(bytes.Clone(reply.Body))
				}
				return reply
			}
		}
	}
	delayReplies := func(delayed wire.Method, delay time.Duration) func(*fixture, *testSource) {
		return func(_ *fixture, faulty *testSource) {
			faulty.forge = func(method wire.Method, reply transport.Message) transport.Message {
				if method == delayed {
					sched.Sleep(faulty.process, delay)
				}
				return reply
			}
		}
	}
	replaceReplies := func(forged transport.Message) func(*fixture, *testSource) {
		return func(_ *fixture, faulty *testSource) {
			faulty.forge = func(wire.Method, transport.Message) transport.Message { return forged }
		}
	}
	for name, inject := range map[string]func(*fixture, *testSource){
		"pause":         func(f *fixture, faulty *testSource) { f.scheduler.After(time.Second, faulty.process.Pause) },
		"crash":         func(f *fixture, faulty *testSource) { f.scheduler.After(time.Second, faulty.process.Crash) },
		"no records":    func(_ *fixture, faulty *testSource) { clear(faulty.records) },
		"slow uplink":   func(_ *fixture, faulty *testSource) { faulty.uplink.bytesPerSecond = testLinkRate / 200 },
		"hung disk":     delayReplies(wire.MethodFetch, time.Hour),
		"slow parts":    delayReplies(wire.MethodFetchPart, 900*time.Millisecond),
		"no parts":      delayReplies(wire.MethodFetchPart, time.Hour),
		"wrong bytes":   alterParts(func(part []byte) []byte { part[0]++; return part }),
		"short parts":   alterParts(func(part []byte) []byte { return part[1:] }),
		"busy":          replaceReplies(wire.StatusBusy.NewReply()),
		"malformed":     replaceReplies(transport.Message{Kind: uint8(wire.StatusOK), Header: []byte{1}}),
		"other records": replaceReplies(wire.Encode(wire.StatusTooLarge, &wire.StagedBatch{Entries: wire.EntryList{{Size: 5000}}})),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 7, repeatSize(6000, 300)...)
			inject(f, f.sources[0])
			f.requireComplete(1, f.computeTransferTime(testLinkRate, 1)+3*time.Second)
		})
	}
}

func TestSlowProgressIsNoTimeout(t *testing.T) {
	f := newFixture(t, 1, 128<<10)
	f.sources[0].forge = func(_ wire.Method, reply transport.Message) transport.Message {
		sched.Sleep(f.sources[0].process, 3*time.Second)
		return reply
	}
	if f.requireComplete(1, 10*time.Minute); f.scheduler.Now() < 2*requestTimeout || f.receivedBytes > record.SumSizes(f.entries)*5/4 {
		t.Errorf("%d bytes arrived in %v, expected few repeated parts in over %v", f.receivedBytes, f.scheduler.Now(), 2*requestTimeout)
	}
}

func TestResultSeparatesDeniedRecordsFromAFailedLister(t *testing.T) {
	f := newFixture(t, 3, repeatSize(6000, 50)...)
	for _, holder := range f.sources {
		delete(holder.records, f.entries[7].Key)
		holder.damaged[f.entries[8].Key] = true
	}
	f.sources[0].damaged[f.entries[9].Key] = true
	result, _ := f.runJobs(1)
	slices.SortFunc(result.Denied, record.Key.Compare)
	if result.IsFailed || len(f.stored) != 48 || !slices.Equal(result.Denied, []record.Key{f.entries[7].Key, f.entries[8].Key}) {
		t.Errorf("the result is %+v with %d records stored, expected 48 and the other 2 denied", result, len(f.stored))
	}
	f.sources[0].process.Pause()
	if result, elapsed := f.runJobs(1); !result.IsFailed || len(result.Denied) > 0 || elapsed > 2*time.Second {
		t.Errorf("with a paused lister the result is %+v after %v, expected a failure within 2s", result, elapsed)
	}
}

func TestFailedStoreEndsAJobWithoutDenials(t *testing.T) {
	f := newFixture(t, 2, repeatSize(6000, 300)...)
	f.isStoreFailing, f.sources[1].uplink.bytesPerSecond = true, testLinkRate/20
	if result, _ := f.runJobs(1); len(result.Denied) > 0 || f.receivedBytes > record.SumSizes(f.entries)*3/4 {
		t.Errorf("%d keys were denied and %d bytes have arrived, expected none and little more than the first batch", len(result.Denied), f.receivedBytes)
	}
}

func TestTargetDelayFollowsThePartTime(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	for partTime, expected := range map[time.Duration]time.Duration{3 * time.Millisecond: minTargetDelay, 10 * time.Millisecond: 14 * time.Millisecond, time.Second: maxTargetDelay} {
		var sender source
		sender.path.roundTrip.observe(1, roundTrip)
		sender.notePart(1, roundTrip, false)
		sender.notePart(1, roundTrip+partTime, true)
		if actual := sender.getTargetDelay(); actual != expected {
			t.Errorf("a part takes %v: the target delay is %v, expected %v", partTime, actual, expected)
		}
	}
}
