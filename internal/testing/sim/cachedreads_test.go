package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestNodeWithCachedReadsGivesNoProofsAndLeaves(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(9), time.Hour)
		f := &guardFixture{simulation: s, saved: s.saveLargeRecord()}
		f.nearest = s.listNearest(f.saved.Key, s.members)
		subject, pruner := f.nearest[0], f.nearest[1]
		subject.disk.fs.DisableDeviceReads()
		f.requireAlarm(subject, "gives no proofs", true)
		f.askToLeave([]*member{pruner})
		f.requireDeparture(pruner, 30*time.Minute, true)
		provedBytes := subject.run.node.GetStatus().Counters.ProvedBytes
		f.require(provedBytes == 0, "the node has proved %d bytes, expected 0", provedBytes)
		f.askToLeave([]*member{subject})
		f.requireDeparture(subject, 30*time.Minute, true)
	})
}
