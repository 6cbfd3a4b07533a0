package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// runOnQuietNetwork runs script on a converged network with short links, whose entry nodes use path.
func runOnQuietNetwork(t *testing.T, path coordinator.WritePath, script func(*simulation)) {
	t.Helper()
	result := runScript(1, Options{}, func(s *simulation) {
		s.startRound()
		s.createNetwork()
		s.network.Conditions, s.tuning.Replication.WritePath = simnet.Conditions{Delay: time.Millisecond, Jitter: time.Millisecond}, path
		for _, m := range s.impair(s.members...) {
			s.stopNode(m, false)
			s.startNode(m)
		}
		s.checkConvergence()
		s.sleep(6 * s.networkFile.DepartureTimeout())
		script(s)
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}

func TestPeriodicComparisonFindsARecordThatOneMemberHolds(t *testing.T) {
	t.Parallel()
	// While the holder's summaries are lost, comparisons reach a quorum without it. They must not count as exhaustive.
	for _, lossTimeoutCount := range []time.Duration{0, 6} {
		runOnQuietNetwork(t, coordinator.WritePathFanout, func(s *simulation) {
			tracked, timeout := s.createRecord(), s.networkFile.DepartureTimeout()
			holder, lossEnd := s.listNearest(tracked.Key, s.members)[0], s.scheduler.Now()+lossTimeoutCount*timeout
			holder.run.process.Go(func() { s.writeRecord(holder, tracked) })
			s.filterPackets((lossTimeoutCount+3)*timeout, func(packet *simnet.Packet) {
				method := getMethod(packet)
				packet.IsDropped = method == wire.MethodWrite || method == wire.MethodHintRepair ||
					method == wire.MethodSummarize && s.membersByKey[packet.To] == holder && packet.Request == nil && s.scheduler.Now() < lossEnd
			})
			if holders := s.listHolders(tracked.Key); len(holders) != groupSize {
				t.Errorf("after summaries were lost for %d departure timeouts, the record is on %v, expected %d members", lossTimeoutCount, holders, groupSize)
			}
		})
	}
}

// writePastSilentForwarder returns an error if the write of data waits until the stall is noticed.
func writePastSilentForwarder(t *testing.T, data []byte) (symptom error) {
	const maxLatency = 150 * time.Millisecond // Noticing a stall takes 200 ms.
	runOnQuietNetwork(t, coordinator.WritePathForward, func(s *simulation) {
		tracked, startedAt := s.trackRecord(record.New(data)), s.scheduler.Now()
		entry := s.listNearest(tracked.Key, s.members)[groupSize]
		entry.run.process.Go(func() { s.writeRecord(entry, tracked) })
		var forwarders []identity.PublicKey
		s.filterPackets(time.Second, func(packet *simnet.Packet) {
			if len(forwarders) == 0 && getMethod(packet) == wire.MethodWrite {
				forwarders = append(forwarders, packet.To)
				if write, err := wire.Decode[wire.Write](packet.Message); err != nil || write.Mode != wire.WriteForward {
					t.Errorf("the first write is %+v with error %v, expected a forwarded one", write, err)
				}
			}
			packet.IsDropped = slices.Contains(forwarders, packet.To)
		})
		if tracked.savedAt == 0 {
			t.Error("the write is not acknowledged after 1s")
		} else if latency := tracked.savedAt - startedAt; latency > maxLatency {
			symptom = fmt.Errorf("the write of %d bytes took %v, expected at most %v", len(data), latency, maxLatency)
		}
	})
	return symptom
}

func TestForwardedWriteDoesNotWaitForASilentForwarder(t *testing.T) {
	t.Parallel()
	if err := writePastSilentForwarder(t, []byte("below two parts of any size")); err != nil {
		t.Error(err)
	}
}

func TestForwardedLargeWriteDoesNotWaitForASilentForwarder(t *testing.T) {
	t.Parallel()
	if err := writePastSilentForwarder(t, make([]byte, 2000)); err != nil {
		t.Error(err)
	}
}

func TestLargeWriteIsNotHedgedWhileItsForwarderAnswersPings(t *testing.T) {
	t.Parallel()
	runOnQuietNetwork(t, coordinator.WritePathForward, func(s *simulation) {
		tracked, forwardCount := s.trackRecord(record.New(make([]byte, 2000))), 0
		entry := s.listNearest(tracked.Key, s.members)[groupSize]
		entry.run.process.Go(func() { s.writeRecord(entry, tracked) })
		s.filterPackets(time.Second, func(packet *simnet.Packet) {
			if getMethod(packet) == wire.MethodWrite && packet.Request == nil && s.membersByKey[packet.From] == entry {
				packet.Delay += 300 * time.Millisecond
				forwardCount++
			}
		})
		if tracked.savedAt == 0 || forwardCount != 1 {
			t.Errorf("savedAt = %v after %d forwarded writes, expected a success after 1", tracked.savedAt, forwardCount)
		}
	})
}

func TestForwardedLargeRecordReachesOneMember(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "200 kB", guardMemberCount, func(f *guardFixture) {
		f.tuning.Replication.WritePath = coordinator.WritePathForward
		f.restartAndSettle(f.members...)
		data := make([]byte, 200_000)
		f.operator.FillRandom(data)
		tracked := f.trackRecord(record.New(data))
		entry, receivers, sentBytes := f.listNearest(tracked.Key, f.members)[groupSize], map[*member]bool{}, map[*member]int{}
		for _, method := range []wire.Method{wire.MethodWrite, wire.MethodWritePart} {
			f.addFilter(method, func(packet *simnet.Packet, sender, receiver *member) {
				if sentBytes[sender] += len(packet.Message.Body); sender == entry {
					receivers[receiver] = true
				}
			})
		}
		f.callThrough(entry, f.writeRecord, tracked)
		f.require(tracked.savedAt != 0 && len(receivers) == 1, "savedAt = %v after requests to %d members, expected a success through 1", tracked.savedAt, len(receivers))
		for sender, byteCount := range sentBytes {
			f.require(byteCount <= 2*len(data), "%v sent %d bytes, expected at most 2 copies", sender, byteCount)
		}
	})
}
