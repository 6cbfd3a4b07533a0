package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
)

func TestNewAddressOfAPeerSurvivesAPowerLoss(t *testing.T) {
	n := startTestNetwork(t, 8)
	expected := []string{"moved"}
	// The periodic save is at least 3.75 s after the previous one.
	n.services[1].state.RequestSave()
	n.scheduler.RunFor(statestore.MinSaveInterval + 100*time.Millisecond)
	n.services[0].SetAddresses(expected)
	n.scheduler.RunFor(statestore.MinSaveInterval)
	n.restartAfterPowerLoss(1)
	if actual := n.services[1].FindMember(n.certificates[0].Position).Addresses; !slices.Equal(actual, expected) {
		t.Errorf("after a power loss the member has the addresses %q, expected %q", actual, expected)
	}
}
