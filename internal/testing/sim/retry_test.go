package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestWriteRetriesABrieflyUnconfirmedMemberBeforeItWaitsForPausedOnes(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "2 paused", guardMemberCount, func(f *guardFixture) {
		entry := f.getFarthest()
		f.nearest[0].run.process.Pause()
		f.nearest[1].run.process.Pause()
		for range 2 {
			f.callThrough(entry, f.writeRecord, f.createRecordInGroup())
			f.sleep(time.Second)
		}
		hasRefused := false
		f.addFilter(wire.MethodWrite, func(packet *simnet.Packet, sender, _ *member) {
			if packet.Request != nil && sender == f.nearest[2] && !hasRefused {
				packet.Message, hasRefused = wire.StatusNotVoting.NewReply(), true
			}
		})
		var err error
		done := f.operator.NewSignal()
		item := f.createRecordInGroup().Record
		entry.run.process.Go(func() {
			_, err = entry.run.node.WriteRecord(item)
			done.Notify()
		})
		isDone := done.Wait(500 * time.Millisecond)
		f.require(isDone && err == nil && hasRefused, "after 500 ms, isDone = %t with error %v, and hasRefused = %t", isDone, err, hasRefused)
	})
}
