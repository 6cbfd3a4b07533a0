package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestNodeThatRestartsCutOffCountsItsOwnCopies(t *testing.T) {
	t.Parallel()
	for name, expectedCount := range map[string]int{"intact disk": 1, "empty disk": 0} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			isolated := f.nearest[0]
			f.dropPackets(func(_ *simnet.Packet, sender, receiver *member) bool {
				return (sender == isolated) != (receiver == isolated)
			})
			if expectedCount == 0 {
				f.wipeDisk(isolated)
			}
			f.restartAndSettle(isolated)
			f.callThrough(isolated, func(*member, *trackedRecord) { isolated.run.node.StartMonitor() }, nil)
			f.sleep(time.Minute)
			shares := isolated.run.node.GetStatus().LiveCopyShares
			f.require(shares[expectedCount] > 0.99, "%v has live copy shares %v, expected %d copies of every key", isolated, shares, expectedCount)
		})
	}
}
