package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// See journal/emptied-group-forgets-distant-holders.md.
func TestKnownBugEmptiedGroupForgetsDistantHolders(t *testing.T) {
	runKnownBug(t, "emptied-group-forgets-distant-holders", groupSize, func(f *guardFixture) error {
		holders := f.joinAtOffsets(24, groupSize, defaultCapacityBytes)
		newcomers, lacking := f.joinFullWaves(f.saveDenseRecords(), 3, groupSize)
		group := newcomers[2*groupSize:]
		f.require(f.readThrough(f.members[0], lacking.Key) == nil, "%.8s is unreadable before the loss of the disks", lacking.Key)
		// A hand-off would end the symptom.
		f.dropAllRequests(wire.MethodPush)
		for _, m := range group {
			f.wipeDisk(m)
		}
		for _, m := range group {
			f.startNode(m)
		}
		f.require(f.waitUntil(time.Minute, 10*time.Millisecond, func() bool {
			return !slices.ContainsFunc(group, func(m *member) bool { return !m.isVoting() })
		}), "not all of %v vote after a minute", group)
		f.sleep(settleDuration)
		f.inspectSyncedDisks()
		copies := f.listHolders(lacking.Key)
		f.require(len(copies) >= len(holders), "%.8s is on %v, expected all of %v", lacking.Key, copies, holders)

		// checkAbsentVote would end the run before the read returns.
		delete(f.recordsByKey, lacking.Key)
		err := f.readThrough(f.members[1], lacking.Key)
		f.recordsByKey[lacking.Key] = lacking

		f.removeFilters()
		isHandedOver := f.waitUntil(10*f.networkFile.DepartureTimeout(), 100*time.Millisecond, func() bool { return group[0].disk.keys[lacking.Key] })
		f.require(isHandedOver, "%v has space, but has not received %.8s", group[0], lacking.Key)
		if errors.Is(err, api.ErrNotFound) {
			return fmt.Errorf("a saved record is on %v, and its read returned: %w", copies, err)
		}
		f.require(err == nil || errors.Is(err, api.ErrUnavailable), "the read returned %v", err)
		return nil
	})
}
