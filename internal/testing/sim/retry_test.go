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

// A member that has resumed is up, but gives no receipt until it has compared its cells.
func TestWriteOutlastsTheCatchUpOfItsFifthMember(t *testing.T) {
	t.Parallel()
	const catchUpDuration, maxRoundCount = 12 * time.Second, 30
	runGuardTest(t, "2 silent", guardMemberCount, func(f *guardFixture) {
		entry, caughtUpAt, roundCount := f.getFarthest(), f.scheduler.Now()+catchUpDuration, 0
		f.addFilter(wire.MethodWrite, func(packet *simnet.Packet, sender, _ *member) {
			switch {
			case packet.Request == nil:
			case sender == f.nearest[0] || sender == f.nearest[1]:
				packet.Message = wire.StatusNoReply.NewReply()
			case sender == f.nearest[2] && f.scheduler.Now() < caughtUpAt:
				packet.Message = wire.StatusNotVoting.NewReply()
				roundCount++
			}
		})
		elapsed, err := f.measureWrite(entry, f.createRecordInGroup().Record)
		f.require(err == nil && elapsed >= catchUpDuration && roundCount <= maxRoundCount,
			"WriteRecord returned %v after %v and %d failed rounds, expected a success after %v and at most %d", err, elapsed, roundCount, catchUpDuration, maxRoundCount)
	})
}
