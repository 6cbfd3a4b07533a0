package logaudit

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// A notary of aa26e3ce writes no leaving entry for a leave that begins and ends between two checkpoints.
func TestKnownBugShortLeaveUnderOldNotariesCountsAsAnEviction(t *testing.T) {
	fetchAfterLeave := func(states ...networklog.State) (Census, error) {
		directory := t.TempDir()
		writeFile(t, filepath.Join(directory, marker{kind: markerPending, position: silentPruner.Position}.formatName()), nil)
		return newChangingNetwork(states).fetchInto(t, directory)
	}
	if _, reported := fetchAfterLeave(networklog.StateActive, networklog.StateLeaving, networklog.StateAbsent); !errors.Is(reported, ErrDiscarded) {
		t.Fatalf("with the log of a current notary the fetch reported %v, expected %v", reported, ErrDiscarded)
	}
	var symptom error
	switch census, reported := fetchAfterLeave(networklog.StateActive, networklog.StateAbsent); {
	case reported == nil && len(census.Outdated) == 1:
		symptom = fmt.Errorf("the lost log of a leaver gets only the notice for %v", census.Outdated)
	case !errors.Is(reported, ErrDiscarded):
		t.Fatalf("the fetch returned %+v and reported %v, expected a notice or %v", census, reported, ErrDiscarded)
	}
	knownbug.Expect(t, "K157", symptom)
}
