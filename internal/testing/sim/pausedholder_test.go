package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
)

// After the crash only rule 3 can complete the cell, and it needs an answer from every nearby member.
func TestKnownBugCrashedGroupWaitsForAPausedMember(t *testing.T) {
	t.Parallel()
	runKnownBugScript(t, "K134", 24, 10*time.Minute, func(f *guardFixture) error {
		unwritten, entry, paused := f.createRecordInGroup().Key, f.getFarthest(), f.nearest[groupSize+2]
		resume := f.pauseNode(paused)
		f.crashAndRestart(f.nearest[:5])
		f.sleep(30 * time.Second)
		f.requireRead("during the pause", entry, f.saved.Key, nil)
		err := f.readThrough(entry, unwritten)
		if errors.Is(err, api.ErrNotFound) {
			return nil
		}
		f.require(errors.Is(err, api.ErrUnavailable), "the read of an unwritten key returned %v, expected %v", err, api.ErrUnavailable)
		f.requireAwaited(f.nearest[0], paused, "no reply")
		resume()
		f.sleep(15 * time.Second)
		f.requireRead("after the pause", entry, unwritten, api.ErrNotFound)
		return fmt.Errorf("until a member outside the group resumes, an unwritten key gives: %w", err)
	})
}
