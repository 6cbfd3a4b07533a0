package membership

import (
	"errors"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// hasSourceAfterLosingNewcomers stops lostCount of the newcomers for good before any member has copied their tables.
func hasSourceAfterLosingNewcomers(t *testing.T, lostCount int) bool {
	n, _ := activateDuringFirstRound(t)
	n.scheduler.RunFor(activationGossipDuration)
	n.stopNewcomers(lostCount)
	n.processes[11].Resume()
	n.scheduler.RunFor(6 * n.file.DepartureTimeout())
	return n.hasTombstoneSource()
}

func (n *testNetwork) hasTombstoneSource() bool {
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

// hasSourceAfterEmptyingFounders replaces the disks of emptiedCount founders while every table is outdated.
func hasSourceAfterEmptyingFounders(t *testing.T, emptiedCount int) bool {
	n, _ := activateWithoutSource(t)
	for index := range emptiedCount {
		n.restartWithDisk(index, memfs.New(1))
	}
	n.processes[11].Resume()
	n.scheduler.RunFor(6 * n.file.DepartureTimeout())
	return n.hasTombstoneSource()
}

// See journal/bugs/joins-leave-no-tombstone-source.md.
func TestKnownBugEmptiedDisksLeaveNoSourceOfTombstones(t *testing.T) {
	if !hasSourceAfterEmptyingFounders(t, 2) {
		t.Fatal("no member is a source of tombstones beside 2 emptied disks, expected one")
	}
	var symptom error
	if !hasSourceAfterEmptyingFounders(t, 3) {
		symptom = errors.New("no member is a source of tombstones beside 3 emptied disks")
	}
	knownbug.Expect(t, "joins-leave-no-tombstone-source", symptom)
}
