package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// Behind a router queue that other traffic fills, each connection has a rate of its own. See journal/bugs/circuit-behind-a-router-queue.md.
func TestUploadBehindARouterQueueSurvivesASlowConnection(t *testing.T) {
	t.Parallel()
	const queueDelay, usualBytesPerSecond, slowBytesPerSecond = 900 * time.Millisecond, 40_000, 7_000
	runGuardTest(t, "queue of 900 ms", guardMemberCount, func(f *guardFixture) {
		// uploadRecord returns the result of an upload whose first relay has a connection of firstBytesPerSecond.
		uploadRecord := func(entry *member, firstBytesPerSecond time.Duration) (err error) {
			var firstRelay *member
			busyUntil := map[*member]time.Duration{}
			f.round.filters = []*packetFilter{{func(packet *simnet.Packet) {
				if f.membersByKey[packet.From] != entry {
					return
				}
				if packet.Delay += queueDelay; getMethod(packet) != wire.MethodWritePart || packet.Request != nil {
					return
				}
				relay, bytesPerSecond := f.membersByKey[packet.To], time.Duration(usualBytesPerSecond)
				if firstRelay == nil || relay == firstRelay {
					firstRelay, bytesPerSecond = relay, firstBytesPerSecond
				}
				busyUntil[relay] = max(busyUntil[relay], packet.SentAt) + time.Duration(len(packet.Message.Body))*time.Second/bytesPerSecond
				packet.Delay += busyUntil[relay] - packet.SentAt
			}}}
			data := make([]byte, 4_000_000)
			f.operator.FillRandom(data)
			item := f.trackRecord(record.New(data)).Record
			f.measureCall(entry, func() { _, err = entry.run.node.WriteRecord(item) })
			f.round.filters = nil
			f.sleep(time.Minute)
			return err
		}
		f.enlargeDisks()
		err := uploadRecord(f.nearest[0], slowBytesPerSecond/2)
		f.require(err == nil, "the upload with an even slower connection returned %v, expected nil", err)
		for _, entry := range f.nearest[1:5] {
			err = uploadRecord(entry, slowBytesPerSecond)
			f.require(err == nil, "the upload through %v with one connection of %d bytes/s returned %v, expected nil", entry, slowBytesPerSecond, err)
		}
	})
}
