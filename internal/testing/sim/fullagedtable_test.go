package sim

import (
	"math"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// A member confirms a take-over only once it has saved its table, which here exceeds the 256 KiB of the fixed reserve files for state.
func TestFullMembersWithLargeTablesConfirmAJoin(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "full-members-with-large-tables", groupSize, func(f *guardFixture) {
		for page := range 24 {
			var gossip wire.Gossip
			for index := range injectionPageSize {
				gossip.Members = append(gossip.Members, f.createTombstone(page*injectionPageSize+index, false))
			}
			for _, m := range f.members {
				f.callHandler(m, m, wire.Encode(wire.MethodGossip, &gossip))
			}
		}
		f.checkConvergence()
		f.sleep(settleDuration)
		filesystems := f.limitFilesystems(f.members)
		newcomer := f.admitAtKey()
		f.startNode(newcomer)
		f.sleep(f.networkFile.Scale(30 * time.Minute))
		status := newcomer.run.node.GetStatus()
		for _, fs := range filesystems {
			fs.SetLimit(math.MaxInt64)
		}
		f.checkConvergence()
		f.require(status.Synchronized, "%v is not synchronized until the others have space: %s", newcomer, status.NotSynchronizedReason)
	})
}
