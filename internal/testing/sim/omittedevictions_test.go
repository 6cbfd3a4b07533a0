package sim

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// The filter stands in for a neighborhood with more evictions than a shared request holds.
func TestLongListOfEvictionsIsRequestedApart(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		destroyed, omittedCount := f.evictAndCheckpoint(), 0
		f.addFilter(wire.MethodSummarize, func(packet *simnet.Packet, _, _ *member) {
			if packet.Request == nil || wire.Status(packet.Message.Kind) != wire.StatusOK {
				return
			}
			request, err := wire.Decode[wire.Summarize](packet.Request.Message)
			requireSuccess(err)
			if request.Queries[0].NeedsEveryEviction {
				return
			}
			reply := decodeReply[wire.SummarizeReply](f, packet.Message)
			for index := range reply.Answers {
				nearby := &reply.Answers[index].Report.Nearby
				omittedCount, *nearby = omittedCount+len(nearby.Evicted), nearby.Limit(0)
			}
			packet.Message = wire.Encode(wire.StatusOK, reply)
		})
		f.restartAndSettle(f.nearest...)
		f.require(omittedCount > 0, "no reply had an eviction to omit")
		f.requireDecidedRead(destroyed)
	})
}
