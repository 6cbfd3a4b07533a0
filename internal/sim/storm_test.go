package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/sim/simnet"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// pauseOnASharedProcessor pauses a fifth of a network on 32 rings for 3 departure timeouts, while each packet takes packetCost of one processor.
// It returns an error unless every member votes within two scaled hours afterwards.
func pauseOnASharedProcessor(t *testing.T, packetCost time.Duration) (symptom error) {
	const memberCount = 32
	result := runScript(1, Options{}, func(s *simulation) {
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
		if s.sleep(s.networkFile.DepartureTimeout()); countVoting() < memberCount || processor.busyTime > s.networkFile.DepartureTimeout()*2/3 {
			s.fail(checkScript, "before the pause, %d members vote and the processor was busy for %v", countVoting(), processor.busyTime)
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
	if err := pauseOnASharedProcessor(t, 700*time.Microsecond); err != nil {
		t.Error(err)
	}
}

func TestOverloadOfABusyProcessorEndsInTime(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "K28", pauseOnASharedProcessor(t, 950*time.Microsecond))
}
