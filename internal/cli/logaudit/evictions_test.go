package logaudit

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

func TestDepartureThatNoNotaryHasRecordedIsNoEviction(t *testing.T) {
	directory := t.TempDir()
	writeFile(t, filepath.Join(directory, marker{kind: markerPending, position: silentPruner.Position}.formatName()), nil)
	writeFile(t, filepath.Join(directory, formatLogName(notaryMember.PublicKey, 0)), signNetworkLog(networklog.StateActive))
	// The next log has an absent entry for a member whose head arrives after its departure.
	if _, reported := newChangingNetwork([]networklog.State{networklog.StateAbsent}).fetchInto(t, directory); !errors.Is(reported, errNoLastLeave) {
		t.Errorf("the fetch reported %v, expected %v", reported, errNoLastLeave)
	}
}
