package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// applyOpenLoopLoad starts, for duration or until isDone holds, the requests per member and second of "bench churn": 2 reads, 0.5 writes and 0.05 reads of missing keys.
func (s *simulation) applyOpenLoopLoad(duration time.Duration, isDone func() bool) {
	const readsPerCycle, writesPerCycle, cycleDuration = 40, 10, 20 * time.Second
	drawRecord := func() record.Record {
		data := make([]byte, 100)
		s.operator.FillRandom(data)
		return record.New(data)
	}
	interval := cycleDuration / time.Duration(len(s.members)*(readsPerCycle+writesPerCycle+1))
	for deadline := s.scheduler.Now() + duration; s.scheduler.Now() < deadline && !isDone(); {
		for index := range readsPerCycle + writesPerCycle + 1 {
			tracked, item := drawOne(s, s.records...), drawRecord()
			s.startCall(func(entry *member) {
				switch {
				case index == 0:
					if _, err := entry.run.node.ReadRecord(item.Key, api.AdmitAll); !errors.Is(err, api.ErrNotFound) && !errors.Is(err, api.ErrUnavailable) && !errors.Is(err, api.ErrBusy) {
						s.fail(checkScript, "the read of a missing key returned error %v", err)
					}
				case index%(readsPerCycle/writesPerCycle+1) == 0:
					_, _ = entry.run.node.WriteRecord(item) // An overloaded network may refuse it.
				default:
					if _, err := entry.run.node.ReadRecord(tracked.Key, api.AdmitAll); errors.Is(err, api.ErrNotFound) {
						s.reportNotFound(entry, tracked)
					}
				}
			})
			s.sleep(interval)
		}
	}
}

// The load takes half of the processor. A failed request must not cost so much more than a successful one that the load alone keeps it full.
func TestOverloadEndsWhileClientsGoOn(t *testing.T) {
	t.Parallel()
	const memberCount, packetCost, slowdownFactor = 32, 800 * time.Microsecond, 4
	runSimpleScript(t, func(s *simulation) {
		s.startRingNetwork(32, memberCount, 2*time.Minute)
		s.writeRandomRecords(300, 100)
		processor := sharedProcessor{packetCost: slowdownFactor * packetCost}
		const slowdownDuration, countedDuration = 40 * time.Second, 10 * time.Second
		readRequestCount, countedFrom := 0, s.scheduler.Now()+slowdownDuration-countedDuration
		s.round.filters = []*packetFilter{{processor.delayPacket}, {func(packet *simnet.Packet) {
			if packet.Request == nil && getMethod(packet) == wire.MethodRead && s.scheduler.Now() >= countedFrom {
				readRequestCount++
			}
		}}}
		countVoting := func() int { return len(s.selectMembers((*member).isVoting)) }
		if s.applyOpenLoopLoad(slowdownDuration, func() bool { return false }); countVoting() > memberCount/2 {
			s.fail(checkScript, "%d members vote after the slowdown, expected most leases to lapse", countVoting())
		}
		// A congested member whose lease is late sheds all but one call a second, the first requests of its reads too.
		if maxCount := memberCount * int(countedDuration/time.Second); readRequestCount > maxCount {
			s.fail(checkScript, "the members have sent %d read requests in the last %v of the slowdown, expected at most %d", readRequestCount, countedDuration, maxCount)
		}
		processor.packetCost = packetCost
		startedAt := s.scheduler.Now()
		hasRecovered := func() bool { return processor.busyUntil < s.scheduler.Now() && countVoting() == memberCount }
		if s.applyOpenLoopLoad(s.networkFile.Scale(time.Hour), hasRecovered); !hasRecovered() {
			s.fail(checkScript, "a scaled hour after the slowdown, %d members vote and the processor's queue takes %v", countVoting(), processor.busyUntil-s.scheduler.Now())
		}
		t.Logf("every member voted after %v", s.scheduler.Now()-startedAt)
	})
}

func TestReadAsksFewMembersOfAGroupThatIsCatchingUp(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "all defer", guardMemberCount, func(f *guardFixture) {
		tracked, entry := f.createRecordInGroup(), f.getFarthest()
		f.callThrough(f.nearest[0], f.writeRecord, tracked)
		f.sleep(time.Second)
		var deferredCount, requestCount int
		f.addFilter(wire.MethodRead, func(packet *simnet.Packet, _, _ *member) {
			if packet.Request == nil {
				requestCount++
			} else if request, err := wire.Decode[wire.Read](packet.Request.Message); err == nil && !request.LastResort {
				packet.Message, deferredCount = wire.StatusNotVoting.NewReply(), deferredCount+1
			}
		})
		f.callThrough(entry, f.readRecord, tracked)
		f.require(deferredCount > quorum.MaxMissing && deferredCount < quorum.GroupSize && requestCount <= deferredCount+quorum.MaxMissing,
			"the read sent %d requests, of which %d were deferred, expected a last resort after %d of those", requestCount, deferredCount, quorum.MaxMissing+1)
	})
}
