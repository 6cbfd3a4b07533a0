package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// errBusyBeforePause is a failed set-up, as when the periodic checks of most members fall together.
var errBusyBeforePause = errors.New("the processor was over two thirds busy before the pause")

// pauseOnASharedProcessor pauses a fifth of a network on 32 rings for 3 departure timeouts, while each packet takes packetCost of one processor.
// It returns an error unless every member votes within two scaled hours afterwards.
func pauseOnASharedProcessor(t *testing.T, seed uint64, packetCost time.Duration) (symptom error) {
	const memberCount = 32
	result := runScript(seed, Options{}, func(s *simulation) {
		s.startRingNetwork(32, memberCount, time.Minute)
		s.writeRandomRecords(50, 100)
		s.sleep(s.networkFile.DepartureTimeout())
		processor := sharedProcessor{packetCost: packetCost, byteCost: packetCost / 2000}
		s.round.filters = []*packetFilter{{func(packet *simnet.Packet) {
			if s.membersByKey[packet.To].isServing() {
				processor.delayPacket(packet)
			}
		}}}
		countVoting := func() int { return len(s.selectMembers((*member).isVoting)) }
		if s.sleep(s.networkFile.DepartureTimeout()); countVoting() < memberCount {
			s.fail(checkScript, "before the pause, %d members vote and the processor was busy for %v", countVoting(), processor.busyTime)
		} else if processor.busyTime > s.networkFile.DepartureTimeout()*2/3 {
			symptom = errBusyBeforePause
			return
		}
		var resumeFunctions []func()
		for chunk := range slices.Chunk(s.members, 5) {
			resumeFunctions = append(resumeFunctions, s.pauseNode(chunk[0]))
		}
		s.sleep(3 * s.networkFile.DepartureTimeout())
		for _, resume := range resumeFunctions {
			resume()
		}
		if !s.waitUntil(s.networkFile.Scale(2*time.Hour), time.Second, func() bool { return countVoting() == memberCount }) {
			symptom = fmt.Errorf("%d of %d members vote two scaled hours after a pause of %d", countVoting(), memberCount, len(resumeFunctions))
		}
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	return symptom
}

func TestOverloadEndsAfterAPause(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			if err := pauseOnASharedProcessor(t, seed, 700*time.Microsecond); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestOverloadOfABusyProcessorEndsInTime(t *testing.T) {
	t.Parallel()
	var symptom error
	pauseCount := 0
	for seed := uint64(1); seed <= 12 && symptom == nil; seed++ {
		if err := pauseOnASharedProcessor(t, seed, 950*time.Microsecond); !errors.Is(err, errBusyBeforePause) {
			symptom = err
			pauseCount++
		}
	}
	if symptom != nil {
		t.Error(symptom)
	} else if pauseCount < 6 {
		t.Errorf("%d of 12 seeds reached the pause, expected at least 6", pauseCount)
	}
}

func TestLateRepliesDoNotMakeEveryRoundFull(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startRingNetwork(1, 17, time.Minute)
		slow, sender, roundSizes := s.members[0].certificate.PublicKey, s.members[8].certificate.PublicKey, map[time.Duration]int{}
		s.round.filters = []*packetFilter{{func(packet *simnet.Packet) {
			if packet.Request != nil && packet.From == slow {
				packet.Delay += s.networkFile.LeaseDuration() * 2 / 5
			} else if packet.Request == nil && packet.From == sender && wire.Method(packet.Message.Kind) == wire.MethodHeartbeat {
				roundSizes[packet.SentAt]++
			}
		}}}
		s.sleep(s.networkFile.DepartureTimeout())
		clear(roundSizes)
		s.sleep(3 * s.networkFile.DepartureTimeout())
		if sizes := slices.Sorted(maps.Values(roundSizes)); sizes[len(sizes)/3] == len(s.members)-1 {
			s.fail(checkScript, "with one slow member, the rounds had %v heartbeats, expected a third of them to be partial", sizes)
		}
	})
}

func TestLateSummariesLimitTheUnansweredRequests(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		const delay, maxCount = 400 * time.Millisecond, 6 // Earlier replies may have widened the window of 4.
		s.startRingNetwork(32, 20, time.Minute)
		sender := s.members[0].certificate.PublicKey
		var sendTimes []time.Duration
		s.round.filters = []*packetFilter{{func(packet *simnet.Packet) {
			if packet.Request == nil && packet.From == sender && wire.Method(packet.Message.Kind) == wire.MethodSummarize {
				sendTimes, packet.Delay = append(sendTimes, packet.SentAt), delay
			}
		}}}
		if !s.waitUntil(time.Minute, time.Second, func() bool { return len(sendTimes) > 2*maxCount }) {
			s.fail(checkScript, "the periodic check sent only %d requests", len(sendTimes))
		}
		for index, sentAt := range sendTimes[maxCount:] {
			if sentAt-sendTimes[index] < delay {
				s.fail(checkScript, "requests that take %v were sent at %v, expected at most %d at a time", delay, sendTimes, maxCount)
			}
		}
	})
}

func TestSilentMemberAddsOneHeartbeatToARound(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startRingNetwork(1, 17, time.Hour)
		heartbeatCount := 0
		s.round.filters = []*packetFilter{{func(packet *simnet.Packet) {
			if packet.Request == nil && getMethod(packet) == wire.MethodHeartbeat {
				heartbeatCount++
			}
		}}}
		countHeartbeats := func() int {
			s.sleep(time.Minute)
			heartbeatCount = 0
			s.sleep(3 * time.Minute)
			return heartbeatCount
		}
		idleCount, resume := countHeartbeats(), s.pauseNode(s.members[0])
		if count := countHeartbeats(); count > idleCount*8/7 {
			s.fail(checkScript, "%d heartbeats with a silent member, expected at most 8/7 of the %d without", count, idleCount)
		}
		resume()
		if count := countHeartbeats(); count > idleCount*15/14 {
			s.fail(checkScript, "%d heartbeats after the member has resumed, expected about the %d before", count, idleCount)
		}
	})
}
