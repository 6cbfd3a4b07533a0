package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/server/node"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// startRingNetwork starts memberCount founders with the default tuning and fast links.
func (s *simulation) startRingNetwork(ringCount, memberCount int, hour time.Duration) {
	s.options.RingCount = ringCount
	s.startRound()
	s.drawSettings()
	s.networkFile.Hour, s.networkFile.RepairDelayBytes, s.tuning = identity.Duration(hour), 0, node.Tuning{}
	s.network.Conditions = simnet.Conditions{Delay: time.Millisecond}
	for _, position := range placement.SpreadPositions(memberCount) {
		s.impair(s.admitMember(position))[0].disk.syncLatency = time.Millisecond
	}
	s.startFounders()
	s.checkConvergence()
}

func (s *simulation) writeRandomRecords(count, size int) {
	for range count {
		data := make([]byte, size)
		s.operator.FillRandom(data)
		s.callThrough(s.members[0], s.writeRecord, s.trackRecord(record.New(data)))
	}
}

// sharedProcessor delays all packets as one queue for the CPU would, in a network that runs on one machine.
type sharedProcessor struct {
	packetCost, byteCost time.Duration
	busyUntil, busyTime  time.Duration
}

func (p *sharedProcessor) delayPacket(packet *simnet.Packet) {
	cost := p.packetCost + time.Duration(len(packet.Message.Header))*p.byteCost
	p.busyUntil, p.busyTime = max(p.busyUntil, packet.SentAt)+cost, p.busyTime+cost
	packet.Delay += p.busyUntil - packet.SentAt
}

func TestChurnOnASlowProcessorTakesBoundedWork(t *testing.T) {
	t.Parallel()
	const founderCount, joinCount, leaveCount, maxBusyTime = 12, 4, 4, 200 * time.Second
	runSimpleScript(t, func(s *simulation) {
		s.startRingNetwork(32, founderCount, time.Minute)
		s.writeRandomRecords(100, 100)
		processor := sharedProcessor{packetCost: time.Millisecond, byteCost: 500 * time.Nanosecond}
		s.round.filters = []*packetFilter{{processor.delayPacket}}
		for range joinCount {
			var position placement.Position
			s.operator.FillRandom(position[:])
			s.startNode(s.impair(s.admitMember(position))[0])
		}
		for leavers := range slices.Chunk(s.members[founderCount-leaveCount:founderCount], leaveCount/2) {
			s.sleep(3 * time.Second)
			s.askToLeave(leavers)
		}
		s.waitUntil(10*time.Minute, time.Second, func() bool { return processor.busyTime > maxBusyTime || s.describeDivergence() == "" })
		if t.Logf("the messages took %v of processor time", processor.busyTime); s.describeDivergence() != "" {
			s.fail(checkScript, "after messages for %v of processor time, %s", processor.busyTime, s.describeDivergence())
		}
	})
}

func TestBlockedCellsShareOneRetryRate(t *testing.T) {
	t.Parallel()
	const duration, maxQueriesPerSecond = 10 * time.Second, 100
	runSimpleScript(t, func(s *simulation) {
		s.startRingNetwork(32, 10, time.Minute)
		s.writeRandomRecords(300, 100)
		leaver, queryCount := s.members[1], 0
		s.round.filters = []*packetFilter{{func(packet *simnet.Packet) {
			if method := getMethod(packet); packet.Request != nil && (method == wire.MethodQueryProver || method == wire.MethodChallenge) {
				packet.Message, queryCount = wire.StatusNotVoting.NewReply(), queryCount+1
			}
		}}}
		s.askToLeave([]*member{leaver})
		s.sleep(duration)
		queryCount = 0
		if s.sleep(duration); queryCount == 0 || queryCount > maxQueriesPerSecond*int(duration/time.Second) {
			s.fail(checkScript, "the leaver sent %d requests in %v, expected at most %d per second", queryCount, duration, maxQueriesPerSecond)
		}
		s.round.filters = nil
		if !s.waitUntil(5*time.Second, 100*time.Millisecond, func() bool { return !leaver.isServing() || leaver.run.node.GetStatus().RecordCount == 0 }) {
			s.fail(checkScript, "the leaver has %d records 5 s after its provers recovered", leaver.run.node.GetStatus().RecordCount)
		}
	})
}

// slowCatchUp is a return after recordCount missed writes, whose bytes take longer than the departure timeout of 4 s.
type slowCatchUp struct {
	ringCount, recordCount, recordSize, expectedStepBackCount int
	// bufferBytes is the queue length above which the link drops packets, or 0 for an unbounded queue.
	bufferBytes int
}

func (s *simulation) countStepBacks(plan slowCatchUp) {
	const transferTime = 10 * time.Second
	byteTime := transferTime / time.Duration(plan.recordCount*plan.recordSize)
	s.startRingNetwork(plan.ringCount, 8, 24*time.Second)
	returner, busyUntil := s.members[1], time.Duration(0)
	s.stopNode(returner, false)
	s.writeRandomRecords(plan.recordCount, plan.recordSize)
	s.round.filters = []*packetFilter{{func(packet *simnet.Packet) {
		switch size := len(packet.Message.Body); {
		case size == 0 || s.membersByKey[packet.To] != returner:
		case plan.bufferBytes > 0 && busyUntil > packet.SentAt+time.Duration(plan.bufferBytes)*byteTime:
			packet.IsDropped = true
		default:
			busyUntil = max(busyUntil, packet.SentAt) + time.Duration(size)*byteTime
			packet.Delay += busyUntil - packet.SentAt
		}
	}}}
	s.startNode(returner)
	startedAt, isJoining, stepBackCount := s.scheduler.Now(), false, 0
	hasCaughtUp := s.waitUntil(time.Minute, 20*time.Millisecond, func() bool {
		wasJoining := isJoining
		if isJoining = returner.isServing() && returner.run.node.GetStatus().State == identity.StateJoining; isJoining && !wasJoining {
			stepBackCount++
		}
		return !isJoining && returner.isVoting()
	})
	if elapsed := s.scheduler.Now() - startedAt; !hasCaughtUp || elapsed < s.networkFile.DepartureTimeout()*3/2 || stepBackCount != plan.expectedStepBackCount {
		s.fail(checkScript, "after %v, hasCaughtUp = %v with %d steps back, expected a slow catch-up with %d", elapsed, hasCaughtUp, stepBackCount, plan.expectedStepBackCount)
	}
}

func TestOnlyALargeCatchUpStepsBack(t *testing.T) {
	t.Parallel()
	for suffix, bufferBytes := range map[string]int{"": 0, " on a lossy link": 160 << 10} {
		runPlan(t, "small differences"+suffix, 1, (*simulation).countStepBacks, slowCatchUp{ringCount: 32, recordCount: 60, recordSize: 100, bufferBytes: bufferBytes})
		runPlan(t, "large differences"+suffix, 1, (*simulation).countStepBacks, slowCatchUp{ringCount: 1, recordCount: 4, recordSize: 1_100_000, expectedStepBackCount: 1, bufferBytes: bufferBytes})
	}
}

func TestPrunerSendsNothingDuringASaturation(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startRingNetwork(1, 10, 2*time.Minute)
		s.writeRandomRecords(50, 100)
		leaver, requestCount := s.members[1], 0
		s.round.filters = []*packetFilter{{func(packet *simnet.Packet) {
			packet.Delay += 600 * time.Millisecond
			if method := getMethod(packet); method == wire.MethodQueryProver || method == wire.MethodChallenge || method == wire.MethodAwaitProver {
				requestCount++
			}
		}}}
		s.sleep(time.Minute)
		s.askToLeave([]*member{leaver})
		if s.sleep(20 * time.Second); requestCount > 0 {
			s.fail(checkScript, "pruning caused %d messages behind a queue of 1.2 s, expected none", requestCount)
		}
		s.round.filters = nil
		if !s.waitUntil(30*time.Second, time.Second, func() bool { return !leaver.isServing() || leaver.run.node.GetStatus().RecordCount == 0 }) {
			s.fail(checkScript, "the leaver has %d records 30 s after the saturation", leaver.run.node.GetStatus().RecordCount)
		}
	})
}
