package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestCheckAsksHoldersThatFailedLongAgo(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "after an outage", 60, func(f *guardFixture) {
		entry := f.getFarthest()
		checkCopies := func() (result api.CopyCheck) {
			f.measureCall(entry, func() { result = entry.run.node.CheckCopies([]record.Key{f.saved.Key})[0] })
			return result
		}
		f.useDistantLinks()
		for range 2 { // The second read caches the record, so that a later check sends nothing before its challenges.
			f.require(len(checkCopies().Provers) == groupSize, "the record lacks a copy")
		}
		f.dropPackets(func(packet *simnet.Packet, sender, _ *member) bool {
			return sender == entry && getMethod(packet) != wire.MethodHeartbeat
		})
		f.require(len(checkCopies().Provers) == 0, "a check during the outage got a proof")
		f.sleep(5 * time.Second)
		f.removeFilters()
		f.addFilter(wire.MethodPing, func(packet *simnet.Packet, _, _ *member) { packet.Delay += 100 * time.Millisecond }) // A handshake.
		f.sleep(4 * time.Second)
		result := checkCopies()
		f.require(len(result.Provers) == groupSize, "the check after the outage gave %+v, expected %d provers", result, groupSize)
	})
}
