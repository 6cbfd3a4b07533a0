package membership

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// signSnapshot returns a snapshot with body, whose founders are the members for which isFounder is true. It lists every other admitted member.
func (n *testNetwork) signSnapshot(generation identity.Generation, body identity.SnapshotBody, isFounder func(index int) bool) []byte {
	for index, certificate := range n.certificates {
		if !isFounder(index) {
			body.Others = append(body.Others, certificate.Position)
			continue
		}
		body.Founders = append(body.Founders, identity.SnapshotFounder{
			Record: generation.NewFounder(n.authority, certificate, nil), ProcessID: n.services[index].DescribeProcess().ProcessID,
		})
	}
	content, err := identity.SignSnapshot(n.authority, generation, &body)
	if err != nil {
		n.Fatal(err)
	}
	return content
}

func isAnyIndex(int) bool { return true }

// deliverSnapshot gives snapshot to member index, and runs the network for a departure timeout.
func (n *testNetwork) deliverSnapshot(index int, snapshot []byte) {
	n.Helper()
	if err := n.services[index].ApplySnapshot(snapshot); err != nil {
		n.Fatal(err)
	}
	n.scheduler.RunFor(n.file.DepartureTimeout())
}

// recoverAll starts generation with every member as a founder.
func (n *testNetwork) recoverAll(generation identity.Generation) {
	n.Helper()
	n.deliverSnapshot(0, n.signSnapshot(generation, identity.SnapshotBody{}, isAnyIndex))
}

func (n *testNetwork) expectGeneration(moment string, first, end int, expected identity.Generation) {
	n.Helper()
	for index := first; index < end; index++ {
		if actual := n.services[index].GetGeneration(); actual != expected {
			n.Errorf("%s, member %d is in generation %d, expected %d", moment, index, actual, expected)
		}
	}
}

func TestSnapshotEndsTheLeaseAndTheHistoryAtOnce(t *testing.T) {
	n := startTestNetwork(t, 8)
	service := n.services[0]
	completeRange(service, service.GetLocalState())
	if err := service.ApplySnapshot(n.signSnapshot(1, identity.SnapshotBody{}, isAnyIndex)); err != nil {
		t.Fatal(err)
	}
	if localState := service.GetLocalState(); n.hasLease(0) || hasHistory(localState) || len(localState.Unanswered) != 7 {
		t.Errorf("lease = %t, HasHistory = %t and %d unanswered members, expected false, false and 7", n.hasLease(0), hasHistory(localState), len(localState.Unanswered))
	}
	n.restartAfterPowerLoss(0)
	n.expectGeneration("after a power loss", 0, 1, 1)
	n.scheduler.RunFor(n.file.DepartureTimeout())
	n.expectGeneration("after the recovery", 0, 8, 1)
	n.expectLeases("after the recovery", 0, 8, true)
}

func TestUnsavedSnapshotChangesNothing(t *testing.T) {
	n := startTestNetwork(t, 8)
	n.disks[0].SetInterceptor(func(memfs.Operation, string) error { return syscall.EROFS })
	if err := n.services[0].ApplySnapshot(n.signSnapshot(1, identity.SnapshotBody{}, isAnyIndex)); err == nil {
		t.Error("ApplySnapshot succeeded on a read-only disk")
	}
	n.expectGeneration("after the failure", 0, 1, 0)
}

func TestOnlyALaterGenerationIsAccepted(t *testing.T) {
	n := startTestNetwork(t, 8)
	current := n.signSnapshot(2, identity.SnapshotBody{}, isAnyIndex)
	n.deliverSnapshot(0, current)
	for generation := range identity.Generation(3) {
		if err := n.services[1].ApplySnapshot(n.signSnapshot(generation, identity.SnapshotBody{AssumesStopped: true}, isAnyIndex)); err == nil {
			t.Errorf("a member of generation 2 accepted another snapshot of generation %d", generation)
		}
	}
	if err := n.services[1].ApplySnapshot(current); err != nil || !n.hasLease(1) {
		t.Errorf("repeating the snapshot returned %v with lease = %t, expected nil and true", err, n.hasLease(1))
	}
	n.recoverAll(3)
	n.expectGeneration("after a second recovery", 0, 8, 3)
	n.expectLeases("after a second recovery", 0, 8, true)
}

func TestOldSnapshotStartsNoNetwork(t *testing.T) {
	n := startTestNetwork(t, 8)
	snapshot := n.signSnapshot(1, identity.SnapshotBody{}, isAnyIndex)
	n.deliverSnapshot(0, snapshot)
	for index := range 8 {
		n.restartFrom(index, memfs.New(1))
	}
	n.deliverSnapshot(0, snapshot)
	n.expectGeneration("on replaced disks", 0, 8, 1)
	n.expectLeases("on replaced disks", 0, 8, false)
}

func TestDamagedSnapshotMakesTheTableLost(t *testing.T) {
	n := startTestNetwork(t, 12)
	n.recoverAll(1)
	heal := n.links.Partition(n.keys[:9], n.keys[9:])
	for index := range 9 {
		n.processes[index].Crash()
		if err := n.damageFile(index, "snapshot"); err != nil {
			t.Fatal(err)
		}
		n.startMember(index)
	}
	n.scheduler.RunFor(n.file.DepartureTimeout())
	n.expectLeases("with damaged snapshots", 0, 9, false)
	heal()
	n.scheduler.RunFor(n.file.DepartureTimeout())
	n.expectGeneration("after the heal", 0, 12, 1)
}

func TestRecoveryKeepsARevocationThatTheAuthorityLacks(t *testing.T) {
	n := startTestNetwork(t, 10)
	if err := n.services[1].ApplyRevocations([]identity.Member{identity.NewRevocation(n.authority, n.certificates[9], identity.RevocationLost)}); err != nil {
		t.Fatal(err)
	}
	n.scheduler.RunFor(2 * time.Second)
	snapshot := n.signSnapshot(1, identity.SnapshotBody{}, isAnyIndex)
	n.processes[9].Crash()
	n.deliverSnapshot(0, snapshot)
	n.expectLeases("after the recovery", 0, 9, true)
	for index := range 9 {
		if actual := n.getState(index, 9); actual != identity.StateRevoked {
			t.Errorf("member %d has the revoked member as %s", index, actual)
		}
	}
}

func TestNewcomerAndEmptiedMemberFetchALargeSnapshot(t *testing.T) {
	n := startTestNetwork(t, 10)
	body := identity.SnapshotBody{AssumesStopped: true}
	for index := range 3 * wire.SnapshotPageSize / len(placement.Position{}) {
		body.Others = append(body.Others, placement.Position{1, 1, byte(index >> 8), byte(index)})
	}
	n.deliverSnapshot(0, n.signSnapshot(1, body, isAnyIndex))
	n.admitMember(placement.Position{7})
	n.startMember(10)
	n.restartFrom(0, memfs.New(1))
	n.scheduler.RunFor(n.file.LeaseDuration() / 2)
	n.expectGeneration("after their starts", 0, 11, 1)
	n.expectLeases("after their starts", 0, 11, true)
	if newcomer := n.services[10].GetLocalState(); newcomer.Self.State != identity.StateJoining || newcomer.Ledger.GetDistrustEpoch() != 0 {
		t.Errorf("the newcomer is %s with distrust epoch %d, expected joining and 0", newcomer.Self.State, newcomer.Ledger.GetDistrustEpoch())
	}
}

func TestGenerationWaitsForFiveUnansweredMembers(t *testing.T) {
	for _, testCase := range []struct {
		name                           string
		silentCount                    int
		assumesStopped                 bool
		expectedAtOnce, expectedAtLast bool
	}{
		{"four", 4, false, true, true},
		{"five", 5, false, false, false},
		{"five that are declared stopped", 5, true, false, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			n := startTestNetwork(t, 8)
			for index := range testCase.silentCount {
				n.admitMember(placement.Position{1, byte(index)})
			}
			snapshot := n.signSnapshot(1, identity.SnapshotBody{AssumesStopped: testCase.assumesStopped}, func(index int) bool { return index < 8 })
			if err := n.services[0].ApplySnapshot(snapshot); err != nil {
				t.Fatal(err)
			}
			n.scheduler.RunFor(n.file.LeaseDuration() - time.Millisecond)
			n.expectLeases("within a lease duration", 0, 8, testCase.expectedAtOnce)
			if reason := n.services[0].ExplainMissingLease(); !testCase.expectedAtOnce && !strings.Contains(reason, "--assume-stopped") {
				t.Errorf("ExplainMissingLease returned %q, expected it to name --assume-stopped", reason)
			}
			n.scheduler.RunFor(time.Minute)
			n.expectLeases("after a minute", 0, 8, testCase.expectedAtLast)
		})
	}
}

func TestEvictionOfAFounderIsNoAnswer(t *testing.T) {
	n := startTestNetwork(t, 10)
	snapshot := n.signSnapshot(1, identity.SnapshotBody{}, isAnyIndex)
	n.processes[9].Crash()
	n.deliverSnapshot(0, snapshot)
	n.scheduler.RunFor(3 * n.file.DepartureTimeout())
	n.restartAfterPowerLoss(1)
	for index := range 2 {
		unanswered := n.services[index].GetLocalState().Unanswered
		if state := n.getState(index, 9); state != identity.StateDeparted || !slices.Equal(unanswered, []placement.Position{n.certificates[9].Position}) {
			t.Errorf("member %d has the silent founder as %s and %v as unanswered, expected departed and that founder", index, state, unanswered)
		}
	}
}

func TestOnlyAnAcceptedLossReplacesAnAnswer(t *testing.T) {
	n := startTestNetwork(t, 10)
	n.services[9].SetAddresses([]string{"/ip4/127.0.0.1/tcp/1"}) // Its last record is then its own.
	n.scheduler.RunFor(time.Second)
	n.processes[9].Crash()
	revoke := func(kind identity.RevocationKind) {
		if err := n.services[0].ApplyRevocations([]identity.Member{identity.NewRevocation(n.authority, n.certificates[9], kind)}); err != nil {
			t.Fatal(err)
		}
	}
	revoke(identity.RevocationPlain)
	n.deliverSnapshot(0, n.signSnapshot(1, identity.SnapshotBody{}, func(index int) bool { return index < 9 }))
	if count := len(n.services[0].GetLocalState().Unanswered); count != 1 {
		t.Errorf("%d members are unanswered with a pending revocation, expected 1", count)
	}
	revoke(identity.RevocationLost)
	if count := len(n.services[0].GetLocalState().Unanswered); count != 0 {
		t.Errorf("%d members are unanswered after the loss was accepted, expected none", count)
	}
}

func TestNewcomerFindsTheAnswerOfARevokedMember(t *testing.T) {
	n := startTestNetwork(t, 10)
	n.recoverAll(1)
	n.processes[9].Crash()
	if err := n.services[0].ApplyRevocations([]identity.Member{identity.NewRevocation(n.authority, n.certificates[9], identity.RevocationPlain)}); err != nil {
		t.Fatal(err)
	}
	n.scheduler.RunFor(n.file.DepartureTimeout())
	n.restartAfterPowerLoss(0)
	if count := len(n.services[0].GetLocalState().Unanswered); count != 0 {
		t.Errorf("%d members are unanswered after a restart, expected none", count)
	}
	n.admitMember(placement.Position{7})
	n.startMember(10)
	n.scheduler.RunFor(2 * time.Second)
	if localState := n.services[10].GetLocalState(); !n.hasLease(10) || len(localState.Unanswered) > 0 {
		t.Errorf("the newcomer has lease = %t and the unanswered members %v, expected true and none", n.hasLease(10), localState.Unanswered)
	}
}
