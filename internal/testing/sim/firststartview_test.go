package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
)

// See journal/bugs/first-start-forgets-later-members.md.
func TestKnownBugFirstStartForgetsStoppedHolders(t *testing.T) {
	runKnownBug(t, "first-start-forgets-later-members", groupSize, func(f *guardFixture) error {
		founders := slices.Clone(f.members)
		holders := f.joinAtOffsets(0, groupSize, defaultCapacityBytes)
		saved := f.saveDenseRecords()[0]
		for _, m := range holders {
			f.stopNode(m, false)
		}
		for _, m := range founders {
			f.wipeDisk(m)
			err := membership.CreateFirstStartFile(m.disk.fs, m.key.Public())
			f.require(err == nil, "CreateFirstStartFile returned %v", err)
		}
		f.startAndWaitForVotes(founders)

		// checkAbsentVote would end the run before the read returns.
		delete(f.recordsByKey, saved.Key)
		err := f.readThrough(founders[0], saved.Key)
		f.startAndWaitForVotes(holders)
		f.require(f.readThrough(founders[0], saved.Key) == nil, "%.8s is unreadable after the start of its holders", saved.Key)
		if errors.Is(err, api.ErrNotFound) {
			return fmt.Errorf("a saved record was on %v, and its read returned: %w", holders, err)
		}
		f.require(errors.Is(err, api.ErrUnavailable), "the read returned %v", err)
		return nil
	})
}
