package membership

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

// testNetwork runs membership services alone, with a departure timeout of 10 s.
type testNetwork struct {
	*testing.T
	scheduler    *simsched.Scheduler
	links        *simnet.Network
	authority    identity.PrivateKey
	file         *identity.Network
	keys         []identity.PublicKey
	certificates []identity.Certificate
	disks        []*memfs.FS
	services     []*Service
	processes    []*simsched.Process
	// listenAddresses has the address of each member that cannot be dialed without it.
	listenAddresses map[int]string
	// configure, if set, changes the configuration of each member that starts.
	configure func(*Config)
	// statements has those of each member that has started, and survives its restarts.
	statements map[int]*testStatements
}

func deriveTestKey(index int) identity.PrivateKey {
	return identity.DeriveKey(identity.Seed{1, byte(index)})
}

// newTestNetwork admits founders at positions, and starts none.
func newTestNetwork(t *testing.T, positions []placement.Position) *testNetwork {
	n := &testNetwork{T: t, scheduler: simsched.New(1), authority: identity.DeriveKey(identity.Seed{2})}
	t.Cleanup(n.scheduler.Close)
	n.links, n.file = simnet.New(n.scheduler), &identity.Network{Authority: n.authority.Public(), Hour: identity.Duration(time.Minute)}
	for _, position := range positions {
		n.file.Founders = append(n.file.Founders, identity.NewFounder(n.authority, n.admitMember(position), nil))
	}
	return n
}

func startTestNetwork(t *testing.T, memberCount int) *testNetwork {
	n := newTestNetwork(t, placement.SpreadPositions(memberCount))
	for index := range memberCount {
		n.startMember(index)
	}
	n.scheduler.RunFor(time.Second)
	n.expectLeases("after the start", 0, memberCount, true)
	return n
}

// admitMember gives the next index to a member at position, which has an empty disk and is not started.
func (n *testNetwork) admitMember(position placement.Position) identity.Certificate {
	certificate := identity.IssueCertificate(n.authority, deriveTestKey(len(n.keys)).Public(), position)
	n.keys, n.certificates, n.disks = append(n.keys, certificate.PublicKey), append(n.certificates, certificate), append(n.disks, memfs.New(1))
	if err := statefile.CreateFirstStartFile(n.disks[len(n.disks)-1], nil, deriveTestKey(len(n.keys)-1)); err != nil {
		n.Fatal(err)
	}
	n.services, n.processes = append(n.services, nil), append(n.processes, nil)
	return certificate
}

func (n *testNetwork) startMember(index int) {
	process, fs := n.scheduler.NewProcess(fmt.Sprint(index)), n.disks[index]
	account, err := quota.Open(fs, 1<<30)
	if err != nil {
		n.Fatal(err)
	}
	client := rpc.NewClient(process, n.links.Attach(process, n.keys[index], n.listenAddresses[index]), n.keys[index])
	config := Config{
		Runtime: process, FS: fs, Account: account, Client: client, Logger: slog.New(slog.DiscardHandler), Network: n.file,
		Key: deriveTestKey(index), Certificate: n.certificates[index], IsDiskFailed: func() bool { return false },
	}
	config.Statements = n.attachStatements(index)
	if n.configure != nil {
		n.configure(&config)
	}
	service, err := New(config)
	if err != nil {
		n.Fatal(err)
	}
	client.Serve(func(sender identity.PublicKey, _ transport.Class, request transport.Message) transport.Message {
		return service.HandleRequest(sender, request)
	})
	service.Start()
	n.services[index], n.processes[index] = service, process
}

func (n *testNetwork) hasLease(index int) bool {
	return n.services[index].GetLocalState().HasLease(n.processes[index].Now())
}

func (n *testNetwork) expectLeases(moment string, first, end int, expected bool) {
	n.Helper()
	for index := first; index < end; index++ {
		if n.hasLease(index) != expected {
			n.Errorf("%s, member %d has lease = %v, expected %v", moment, index, !expected, expected)
		}
	}
}

func (n *testNetwork) getState(observer, subject int) identity.State {
	return n.services[observer].FindMember(n.certificates[subject].Position).GetState()
}

func TestMinorityLosesItsLeaseBeforeItIsEvicted(t *testing.T) {
	const memberCount, minorityCount = 30, 4
	n := startTestNetwork(t, memberCount)
	heal := n.links.Partition(n.keys[:minorityCount], n.keys[minorityCount:])
	for range 300 {
		n.scheduler.RunFor(100 * time.Millisecond)
		for index := range minorityCount {
			if n.getState(memberCount-1, index) == identity.StateDeparted && n.hasLease(index) {
				t.Fatalf("member %d holds a lease after its eviction", index)
			}
		}
	}
	n.expectLeases("during the partition", minorityCount, memberCount, true)
	for index, service := range n.services {
		expected := memberCount - minorityCount
		if index < minorityCount {
			expected = memberCount
		}
		if actual := service.GetLocalState().ActiveCount; actual != expected {
			t.Errorf("member %d sees %d active members, expected %d", index, actual, expected)
		}
	}
	heal()
	n.scheduler.RunFor(10 * time.Second)
	n.expectLeases("after the heal", 0, memberCount, true)
	for index := range minorityCount {
		if actual := n.getState(memberCount-1, index); actual != identity.StateJoining || !n.services[index].GetLocalState().Self.IsPresent() {
			t.Errorf("member %d returned as %s, expected joining", index, actual)
		}
	}
}

func TestLeaseSurvivesTheLossOfOneRoundsTargets(t *testing.T) {
	for _, firstIndex := range []int{0, quorum.PanelSize/2 - 1} {
		n := startTestNetwork(t, 40)
		n.scheduler.RunFor(10 * time.Second)
		service := n.services[0]
		leasedAt := service.GetLocalState().LeasedAt
		var cut []identity.PublicKey
		for _, member := range service.GetLocalState().ListPanel(service.position)[firstIndex:][:quorum.PanelSize/2+1] {
			cut = append(cut, member.Certificate.PublicKey)
		}
		n.links.Partition(n.keys[:1], cut)
		n.scheduler.RunFor(time.Minute)
		if localState := service.GetLocalState(); !n.hasLease(0) || localState.LeasedAt != leasedAt {
			t.Errorf("without 9 panel members from index %d: lease = %v since %d, expected a lease since %d", firstIndex, n.hasLease(0), localState.LeasedAt, leasedAt)
		}
	}
}

func TestEvenSplitEvictsNobody(t *testing.T) {
	n := startTestNetwork(t, 16)
	heal := n.links.Partition(n.keys[:8], n.keys[8:])
	n.scheduler.RunFor(time.Minute)
	heal()
	n.scheduler.RunFor(time.Minute)
	for index, service := range n.services {
		if localState := service.GetLocalState(); localState.ActiveCount != 16 || localState.Self.Incarnation != 0 {
			t.Errorf("member %d sees %d active members and has incarnation %d, expected 16 and 0", index, localState.ActiveCount, localState.Self.Incarnation)
		}
	}
}

func TestEvictionKeepsSevenActiveMembers(t *testing.T) {
	n := startTestNetwork(t, 8)
	n.processes[0].Crash()
	n.scheduler.RunFor(30 * time.Second)
	n.processes[1].Crash()
	n.scheduler.RunFor(time.Minute)
	if first, second := n.getState(7, 0), n.getState(7, 1); first != identity.StateDeparted || second != identity.StateActive {
		t.Errorf("the crashed members are %s and %s, expected departed and active", first, second)
	}
}

func TestEmptyDiskAdoptsEvictionsAndRevocations(t *testing.T) {
	n := startTestNetwork(t, 24)
	n.processes[0].Crash()
	if err := n.services[5].ApplyRevocations([]identity.Member{identity.NewRevocation(n.authority, n.file.Founders[1].Certificate, identity.RevocationLost)}); err != nil {
		t.Fatal(err)
	}
	n.scheduler.RunFor(30 * time.Second)
	n.expectLeases("after its revocation", 1, 2, false)
	n.processes[2].Crash()
	n.disks[2] = memfs.New(1)
	n.startMember(2)
	n.scheduler.RunFor(5 * time.Second)
	if evicted, revoked := n.getState(2, 0), n.getState(2, 1); evicted != identity.StateDeparted || revoked != identity.StateRevoked {
		t.Errorf("the restarted member sees states %s and %s, expected departed and revoked", evicted, revoked)
	}
}

func TestEvictionWithoutQuorumIsRejected(t *testing.T) {
	n := startTestNetwork(t, 13)
	forge := func(signers ...int) []identity.Member {
		evicted := n.file.Founders[0]
		for _, signer := range signers {
			signature := deriveTestKey(signer).Sign(evicted.BuildEvictionMessage(n.file.Authority))
			evicted.Evictions = append(evicted.Evictions, identity.EvictionVote{Signer: n.file.Founders[signer].Position(), Signature: signature})
		}
		return []identity.Member{evicted}
	}
	for _, testCase := range []struct {
		signers  []int
		expected identity.State
	}{
		{slices.Repeat([]int{1}, 12), identity.StateActive},
		{[]int{0, 1, 2, 3, 4, 5, 6, 7}, identity.StateActive},
		{[]int{1, 2, 3, 4, 5, 6, 7, 8}, identity.StateDeparted},
	} {
		if n.services[12].HandleRequest(n.keys[1], wire.Encode(wire.MethodGossip, &wire.Gossip{Members: forge(testCase.signers...)})); n.getState(12, 0) != testCase.expected {
			t.Errorf("signers %v left state %s, expected %s", testCase.signers, n.getState(12, 0), testCase.expected)
		}
	}
}

// completeRange applies complete comparisons of the whole range, which began at localState.
func completeRange(service *Service, localState *LocalState) {
	for _, keys := range localState.Responsibility {
		service.ApplyComparison(voting.Comparison{Keys: keys, Epoch: localState.Ledger.GetEpoch(), Outcome: voting.OutcomeComplete}, nil)
	}
}

func hasHistory(localState *LocalState) bool {
	return len(localState.Ledger.Export(nil, voting.Clock{}).PreviouslyComplete)+len(localState.Ledger.ListResolvedKeys()) > 0
}

func TestLapsedLeaseDiscardsReconciliation(t *testing.T) {
	n := startTestNetwork(t, 12)
	service := n.services[0]
	responsibility := service.GetLocalState().Responsibility
	completeRange(service, service.GetLocalState())
	if localState := service.GetLocalState(); localState.Ledger.IsCatchingUp() || !localState.MayVoteAbsent(n.processes[0].Now(), responsibility[0]) {
		t.Fatal("the member may not vote after it has reconciled its range")
	}
	beforeLapse := service.GetLocalState()
	n.processes[0].Pause()
	n.scheduler.RunFor(6 * time.Second)
	n.processes[0].Resume()
	n.scheduler.RunFor(time.Second)
	completeRange(service, beforeLapse)
	if localState := service.GetLocalState(); !n.hasLease(0) || localState.MayVote(n.processes[0].Now(), responsibility[0]) {
		t.Errorf("lease = %v, catching up = %v; expected a new lease and no vote", n.hasLease(0), localState.Ledger.IsCatchingUp())
	}
}

func TestNewcomerAdoptsEvictionWhoseVotesNoLongerVerify(t *testing.T) {
	n := startTestNetwork(t, 24)
	n.processes[0].Crash()
	// The signer stands for a panel that has been replaced since. The members at 1 to 4 have never heard of the eviction.
	evicted := n.file.Founders[0]
	evicted.Evictions = []identity.EvictionVote{{Signer: placement.Position{1}}}
	for _, service := range n.services[5:] {
		service.storeMembers([]*identity.Member{&evicted}, originPulled)
	}
	n.scheduler.RunFor(8 * time.Second) // Less than the departure timeout, so that no fresh eviction is possible.
	for index := 1; index < 5; index++ {
		if actual := n.getState(index, 0); actual != identity.StateDeparted {
			t.Errorf("member %d has the evicted founder as %s, expected departed", index, actual)
		}
	}
}

func TestPartialRoundsKeepThePanelReached(t *testing.T) {
	n := startTestNetwork(t, 40)
	n.scheduler.RunFor(time.Minute)
	service, counts := n.services[0], map[identity.PublicKey]int{}
	startedAt, totalCount := n.processes[0].Now(), 0
	n.links.Intercept = func(packet *simnet.Packet) {
		if packet.From == n.keys[0] && packet.Request == nil && wire.Method(packet.Message.Kind) == wire.MethodHeartbeat {
			counts[packet.To]++
			totalCount++
		}
	}
	const roundCount = 40
	n.scheduler.RunFor(roundCount * getHeartbeatInterval(n.file) * 5 / 4)
	if now := n.processes[0].Now(); service.leases.holder.MeasureSilence(startedAt, now) != now.Sub(startedAt) {
		t.Errorf("the panel has been reached for %v, expected %v", service.leases.holder.MeasureSilence(startedAt, now), now.Sub(startedAt))
	}
	for _, member := range service.GetLocalState().ListPanel(service.position) {
		if count := counts[member.Certificate.PublicKey]; count < roundCount/3 {
			t.Errorf("panel member %s got %d heartbeats in %d rounds, expected one in every 3", member.Position(), count, roundCount)
		}
	}
	if limit := 8 * roundCount; totalCount > limit {
		t.Errorf("%d heartbeats in %d rounds, expected at most %d", totalCount, roundCount, limit)
	}
}
