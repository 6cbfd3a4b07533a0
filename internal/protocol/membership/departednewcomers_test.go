package membership

import (
	"errors"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// hasSourceAfterLosingNewcomers stops lostCount of the newcomers for good before any member has copied their tables.
func hasSourceAfterLosingNewcomers(t *testing.T, lostCount int) bool {
	n, _ := activateDuringFirstRound(t)
	n.scheduler.RunFor(activationGossipDuration)
	n.stopNewcomers(lostCount)
	n.processes[11].Resume()
	n.scheduler.RunFor(6 * n.file.DepartureTimeout())
	return slices.ContainsFunc(n.services, func(service *Service) bool { return service.GetLocalState().hasEveryTombstone() })
}

// See journal/bugs/joins-leave-no-tombstone-source.md.
func TestKnownBugUncopiedNewcomersLeaveNoSourceOfTombstones(t *testing.T) {
	if !hasSourceAfterLosingNewcomers(t, 2) {
		t.Fatal("no member is a source of tombstones after the loss of 2 newcomers, expected one")
	}
	var symptom error
	if !hasSourceAfterLosingNewcomers(t, 3) {
		symptom = errors.New("no member is a source of tombstones after the loss of 3 newcomers")
	}
	knownbug.Expect(t, "joins-leave-no-tombstone-source", symptom)
}
