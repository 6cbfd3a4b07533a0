package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// A member confirms a take-over only once it has saved its table, and on a full filesystem that may use only half of its reserve, here 256 KiB.
func TestKnownBugFullMembersWithLargeTablesConfirmNoJoin(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "full-members-with-large-tables", groupSize, func(f *guardFixture) error {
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
		if status.Synchronized {
			return nil
		}
		return fmt.Errorf("%v is not synchronized until the others have space: %s", newcomer, status.NotSynchronizedReason)
	})
}
