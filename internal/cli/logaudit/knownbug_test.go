package logaudit

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// A network log records an eviction during a leave exactly as it records a finished leave.
func TestKnownBugRetiredEvictionDuringALeaveFailsTheFetch(t *testing.T) {
	directory := t.TempDir()
	writeFile(t, filepath.Join(directory, marker{kind: markerPending, position: silentPruner.Position}.formatName()), nil)
	_, reported := newChangingNetwork([]networklog.State{networklog.StateActive, networklog.StateLeaving, networklog.StateAbsent}).fetchInto(t, directory)
	if reported != nil && !errors.Is(reported, errNoLastLeave) {
		t.Fatalf("the fetch reported %v, expected nothing or %v", reported, errNoLastLeave)
	}
	knownbug.Expect(t, "K157", reported)
}
