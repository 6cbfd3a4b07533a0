package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// The founders see exactly what they see after a power loss of the whole network. See journal/bugs/outdated-view.md.
func TestKnownBugSnapshotsOfOneTimeVoteInTheirView(t *testing.T) {
	t.Parallel()
	isReading := false
	result := runScript(1, Options{}, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(groupSize), time.Minute)
		founders, snapshots, indexes := s.members[:groupSize:groupSize], []*memfs.FS{}, []int{}
		s.sleep(s.networkFile.LeaseDuration())
		for _, m := range founders {
			snapshots, indexes = append(snapshots, m.disk.fs.CloneDurable()), append(indexes, m.index)
		}
		s.joinMembers(groupSize)
		tracked := s.createRecord()
		if s.callThrough(founders[0], s.writeRecord, tracked); tracked.savedAt == 0 {
			s.fail(checkScript, "the record was not saved")
		}
		s.separateMembers(indexes)
		for index, m := range founders {
			s.restoreSnapshot(m, snapshots[index])
		}
		s.restartAfter(0, founders...)
		s.sleep(s.networkFile.DepartureTimeout())
		isReading = s.violation == nil
		s.callThrough(founders[0], s.readRecord, tracked)
	})
	var symptom error
	if violation := result.Violation; violation != nil && (!isReading || violation.Check != CheckCatchUp && violation.Check != CheckNotFound) {
		t.Fatal(violation)
	} else if violation != nil {
		symptom = violation
	}
	knownbug.Expect(t, "outdated-view", symptom)
}
