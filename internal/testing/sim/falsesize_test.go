package sim

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// joinBesideFalseSizes starts a newcomer with ample capacity, and returns an error if it considers itself too small.
// The first member that it asks inflates each size, and the summaries of the others arrive honestDelay later.
func (f *guardFixture) joinBesideFalseSizes(honestDelay time.Duration) error {
	f.writeRandomRecords(200, 100)
	newcomer := f.impair(f.admitMember(placement.Position(f.saved.Key)))[0]
	var liar *member
	f.addFilter(wire.MethodSummarize, func(packet *simnet.Packet, sender, receiver *member) {
		reply, err := wire.Decode[wire.SummarizeReply](packet.Message)
		if packet.Request == nil || receiver != newcomer || err != nil {
			return
		}
		if liar = cmp.Or(liar, sender); sender != liar {
			packet.Delay += honestDelay
			return
		}
		for _, answer := range reply.Answers {
			for index := range answer.Parts {
				answer.Parts[index].Bytes = 1 << 40
			}
		}
		packet.Message = wire.Encode(wire.StatusOK, reply)
	})
	f.startNode(newcomer)
	f.sleep(time.Second)
	hasAlarm := func() bool {
		return strings.Contains(strings.Join(newcomer.run.node.GetStatus().Alarms, ""), "too small")
	}
	if f.waitUntil(time.Minute, time.Second, hasAlarm) {
		return fmt.Errorf("the false sizes of %v delay the join of %v: %q", liar, newcomer, newcomer.run.node.GetStatus().Alarms)
	}
	f.require(liar != nil, "%v has received no summary", newcomer)
	f.require(newcomer.isVoting(), "%v does not vote after a minute", newcomer)
	return nil
}

func TestFalseSizesDelayNoJoin(t *testing.T) {
	t.Parallel()
	for _, honestDelay := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond, 3 * time.Second} {
		runGuardTest(t, fmt.Sprintf("honest answers after %v", honestDelay), groupSize, func(f *guardFixture) {
			err := f.joinBesideFalseSizes(honestDelay)
			f.require(err == nil, "%v", err)
		})
	}
}
