package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// Each request is answered well within its timeout, but most wait for longer than that in the node's own window.
func TestCatchUpBehindItsOwnQueueRepeatsFewQueries(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		type query struct {
			member *member
			keys   record.Range
		}
		s.startRingNetwork(32, 20, time.Minute)
		restarted, isSent, repeatedCount := s.members[0], map[query]bool{}, 0
		s.round.filters = []*packetFilter{{func(packet *simnet.Packet) {
			if packet.Request != nil || packet.From != restarted.certificate.PublicKey || getMethod(packet) != wire.MethodSummarize {
				return
			}
			packet.Delay = 15 * time.Second
			request, _ := wire.Decode[wire.Summarize](packet.Message)
			for _, asked := range request.Queries {
				sent := query{s.membersByKey[packet.To], asked.Range}
				if isSent[sent] {
					repeatedCount++
				}
				isSent[sent] = true
			}
		}}}
		s.restartMembers([]*member{restarted})
		if !s.waitUntil(10*time.Minute, time.Second, restarted.isVoting) || repeatedCount > len(isSent)/100 {
			s.fail(checkScript, "voting is %t after %d queries and %d repetitions, expected true and at most 1%%", restarted.isVoting(), len(isSent), repeatedCount)
		}
		s.round.filters = nil
	})
}
