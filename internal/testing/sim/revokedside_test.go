package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// The side that has revoked a write quorum cannot tell its partition from its loss. See journal/bugs/k8-revoked-side-loses-writes.md.
func TestRecordOfARevokedSideIsFoundBeforeTheHeal(t *testing.T) {
	t.Parallel()
	var symptom error
	result := runScript(1, Options{}, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(12), time.Minute)
		side, reader := s.members[:writeQuorum], s.members[writeQuorum]
		s.separateMembers([]int{0, 1, 2, 3, 4})
		s.revokeThrough(reader, side)
		s.sleep(s.networkFile.DepartureTimeout())
		tracked := s.createRecordWith(side)
		if s.callThrough(side[0], s.writeRecord, tracked); tracked.savedAt == 0 {
			s.fail(checkScript, "the revoked side has not saved the record")
		}
		s.callThrough(reader, func(entry *member, tracked *trackedRecord) {
			if _, err := entry.run.node.ReadRecord(tracked.Key, api.AdmitAll); errors.Is(err, api.ErrNotFound) {
				symptom = fmt.Errorf("%v did not find a record that is on %v", entry, s.listHolders(tracked.Key))
			}
		}, tracked)
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	knownbug.Expect(t, "K8", symptom)
}
