package membership

import (
	"errors"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

// The gateway cannot verify the votes of the eviction that reporterCount members have, so it must poll its panel.
func TestSyncMembersWaitsForDisputedEvictions(t *testing.T) {
	const memberCount, subject, gateway = 10, 0, 1
	for name, testCase := range map[string]struct {
		reporterCount, stoppedCount int
		expectedState               identity.State
		isErrorExpected             bool
	}{
		"confirmed":     {memberCount - 2, 0, identity.StateDeparted, false},
		"forged":        {1, 0, identity.StateActive, false},
		"sole reporter": {1, memberCount - 3, identity.StateActive, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := startTestNetwork(t, memberCount)
			n.processes[subject].Crash()
			for _, process := range n.processes[memberCount-testCase.stoppedCount:] {
				process.Crash()
			}
			for _, service := range n.services[gateway+1:][:testCase.reporterCount] {
				service.storeMembers([]*identity.Member{fakemember.ForgeEviction(n.file.Founders[subject])}, originPulled)
			}
			state, err := identity.State(""), errors.New("no result")
			n.services[gateway].runtime.Go(func() {
				err = n.services[gateway].SyncMembers()
				state = n.getState(gateway, subject)
			})
			if n.scheduler.RunFor(3 * controlTimeout); state != testCase.expectedState || (err != nil) != testCase.isErrorExpected {
				t.Errorf("SyncMembers returned %v with the subject in state %q, expected %q and isErrorExpected = %t", err, state, testCase.expectedState, testCase.isErrorExpected)
			}
		})
	}
}
