package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// dropNextRead drops the next request of wire.MethodRead. The result then has its receiver.
func (f *guardFixture) dropNextRead() (receivers *[]*member) {
	receivers = new([]*member)
	f.dropRequests(wire.MethodRead, func(_, receiver *member) bool {
		if len(*receivers) > 0 {
			return false
		}
		*receivers = append(*receivers, receiver)
		return true
	})
	return receivers
}

func TestHolderThatDidNotAnswerTheReadGetsNoParts(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "3 of 7 holders are needed", guardMemberCount, func(f *guardFixture) {
		tracked := f.createRecordOfSize(200_000)
		f.requireUpload(tracked)
		f.tuning.Replication.CacheBytes = -1
		f.restartAndSettle(f.getFarthest())
		f.useDistantLinks()
		silent := f.dropNextRead()
		f.addFilter(wire.MethodReadPart, func(_ *simnet.Packet, _, receiver *member) {
			f.require(!slices.Contains(*silent, receiver), "%v was asked for a part, although it has not answered the read", receiver)
		})
		for range 20 {
			*silent = nil
			f.requireDownload(tracked)
			f.require(len(*silent) == 1, "no request was dropped")
		}
	})
}

func TestLatePingsDoNotPostponeAHedge(t *testing.T) {
	t.Parallel()
	const pingDelay, readInterval = 500 * time.Millisecond, 100 * time.Millisecond
	// All replies are late by readDelay, and the first holder sends none.
	for name, testCase := range map[string]struct{ readDelay, limit time.Duration }{
		"other reads are prompt": {0, 100 * time.Millisecond}, "other reads overtake it": {pingDelay, 4 * pingDelay},
	} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			entry, isDone := f.getFarthest(), false
			other := f.uploadRecordsInGroup(1)[0]
			f.tuning.Replication.CacheBytes = -1
			f.restartAndSettle(entry)
			for method, delay := range map[wire.Method]time.Duration{wire.MethodPing: pingDelay, wire.MethodHeartbeat: pingDelay, wire.MethodRead: testCase.readDelay} {
				f.addFilter(method, func(packet *simnet.Packet, _, receiver *member) {
					if receiver == entry {
						packet.Delay += delay
					}
				})
			}
			f.sleep(time.Minute)
			f.operator.Go(func() {
				for ; !isDone; f.sleep(readInterval) {
					entry.run.process.Go(func() { f.readRecord(entry, other) })
				}
			})
			f.sleep(2 * time.Second)
			droppedCount := 0
			f.addFilter(wire.MethodRead, func(packet *simnet.Packet, _, _ *member) {
				if request, err := wire.Decode[wire.Read](packet.Message); packet.Request == nil && err == nil && request.Key == f.saved.Key && droppedCount == 0 {
					packet.IsDropped, droppedCount = true, 1
				}
			})
			elapsed := f.requireDownload(f.saved)
			isDone = true
			f.require(droppedCount == 1 && elapsed < testCase.limit, "the read took %v after %d dropped requests, expected under %v after 1", elapsed, droppedCount, testCase.limit)
		})
	}
}

func TestReadInALargeNetworkDialsNoParallelConnection(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		f := newGuardFixtureWithHour(s, 201, 10*time.Minute)
		tracked, requestCount := f.saveLargeRecord(), 0
		f.network.Conditions.Delay = 40 * time.Millisecond
		f.restartAndSettle(f.getFarthest())
		f.addFilter(wire.MethodReadPart, func(packet *simnet.Packet, _, _ *member) {
			requestCount++
			f.require(packet.Message.ExtraConnectionCount == 0, "a part is requested on %d further connections, expected 0", packet.Message.ExtraConnectionCount)
		})
		f.requireDownload(tracked)
		f.require(requestCount > 0, "no part was requested")
	})
}
