package membership

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/rules/retirement"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// testStatements is a StatementSource whose fetches need no message.
type testStatements struct {
	network *testNetwork
	index   int
	set     *identity.StatementSet
	// isIsolated stops the fetches.
	isIsolated bool
}

func (n *testNetwork) attachStatements(index int) *testStatements {
	if n.statements == nil {
		n.statements = map[int]*testStatements{}
	}
	if n.statements[index] == nil {
		n.statements[index] = &testStatements{network: n, index: index, set: identity.NewStatementSet(nil)}
	}
	return n.statements[index]
}

func (s *testStatements) GetSet() *identity.StatementSet { return s.set }

func (s *testStatements) NoteDigest(peer *identity.Member, _ identity.StatementID) {
	s.StartFetch(peer)
}

func (s *testStatements) StartFetch(peer *identity.Member) {
	if !s.isIsolated {
		s.add(s.network.statements[slices.Index(s.network.keys, peer.Certificate.PublicKey)].set.ListAll()...)
	}
}

func (s *testStatements) add(statements ...identity.Statement) {
	if merged := s.set.Merge(statements); merged.GetDigest() != s.set.GetDigest() {
		s.set = merged
		s.network.services[s.index].ApplyStatements()
	}
}

func (n *testNetwork) listAllIndexes() (indexes []int) {
	for index := range n.services {
		indexes = append(indexes, index)
	}
	return indexes
}

// publishTable gives receivers the snapshot of table. It runs the network for a second before, and half a second afterwards.
func (n *testNetwork) publishTable(table *retirement.Table, receivers ...int) {
	n.scheduler.RunFor(time.Second)
	draft, err := table.PlanSnapshot(n.processes[receivers[0]].WallTime())
	if err != nil {
		n.Fatal(err)
	}
	for _, index := range receivers {
		n.statements[index].add(draft.Sign(identity.NewRootIssuer(n.authority)))
	}
	n.scheduler.RunFor(500 * time.Millisecond)
}

func (n *testNetwork) publishSnapshot(planner int, receivers ...int) {
	n.publishTable(n.services[planner].ExportTable(), receivers...)
}

// retireFirstMembers crashes count members, and retires their evictions.
func (n *testNetwork) retireFirstMembers(count int) {
	for _, process := range n.processes[:count] {
		process.Crash()
	}
	n.scheduler.RunFor(evictionDuration)
	n.publishSnapshot(count, n.listAllIndexes()[count:]...)
	if n.getState(count, 0) != identity.StateDeparted {
		n.Fatalf("after one snapshot the crashed member is %s, expected its tombstone", n.getState(count, 0))
	}
	n.publishSnapshot(count, n.listAllIndexes()[count:]...)
}

// expectForgotten checks that observer has only memberCount records, all present, and names the marker.
func (n *testNetwork) expectForgotten(moment string, observer, memberCount int) {
	n.Helper()
	service := n.services[observer]
	if count := len(service.ListMembers()); count != memberCount || service.GetTombstoneDigest() != 0 {
		n.Errorf("%s, member %d has %d records, expected %d and no tombstone", moment, observer, count, memberCount)
	}
	if named := service.GetLocalState().ListNearbyEvictions(record.FullRange).Evicted; len(named) != 1 || !named[0].IsMarker() {
		n.Errorf("%s, member %d names the evictions %v, expected only the marker", moment, observer, named)
	}
}

func TestRetiredMemberStaysForgotten(t *testing.T) {
	n := startTestNetwork(t, 12)
	n.retireFirstMembers(1)
	n.expectForgotten("after two snapshots", 1, 11)
	n.pushRecords(n.keys[2], 1, n.file.Founders[0])
	n.expectForgotten("after a replay", 1, 11)
	if _, err := n.services[1].merge(n.file.Founders[:1], originPushed, nil); !errors.Is(err, memberview.ErrRetired) {
		t.Errorf("merge() = %v, expected %v", err, memberview.ErrRetired)
	}
	n.scheduler.RunFor(2 * time.Second)
	n.statements[1].set, n.statements[1].isIsolated = identity.NewStatementSet(nil), true
	n.restartAfterPowerLoss(1)
	n.expectForgotten("after a restart without the statements", 1, 11)
}

// A save can delay the removal of the placeholder, while notaries and gateways already read the table.
func TestPlaceholderOfARemovalIsNotListed(t *testing.T) {
	n := startTestNetwork(t, 12)
	n.retireFirstMembers(1)
	service, placeholder := n.services[1], n.file.Founders[0]
	placeholder.Evictions = make([]identity.EvictionVote, 1)
	service.storeMembers([]*identity.Member{&placeholder}, originHistory)
	if service.FindMember(placeholder.Position()) == nil {
		t.Fatal("the table lacks the placeholder")
	}
	if members, summaries := service.ListMembers(), service.ListSummaries(); len(members) != 11 || len(summaries) != 11 {
		t.Errorf("ListMembers() has %d records and ListSummaries() %d, expected the 11 present ones", len(members), len(summaries))
	}
}

func TestNewcomerAndEmptyDiskDropRetiredFounders(t *testing.T) {
	n := startTestNetwork(t, 14)
	n.retireFirstMembers(3)
	n.admitMember(placement.Position{7})
	n.startMember(14)
	n.statements[3] = nil
	n.restartFrom(3, memfs.New(1))
	n.scheduler.RunFor(5 * time.Second)
	for _, index := range []int{3, 13, 14} {
		n.expectForgotten("after the starts", index, 12)
	}
	n.expectLeases("after the starts", 3, 15, true)
	for index, expected := range map[int]voting.Disk{3: voting.DiskSuspect, 14: voting.DiskUnverified} {
		localState := n.services[index].GetLocalState()
		if actual := localState.Ledger.BuildReport(localState.Retained[0], true).Disk; actual != expected {
			t.Errorf("member %d reports disk state %d, expected %d", index, actual, expected)
		}
	}
	if state := n.getState(13, 3); state != identity.StateActive {
		t.Errorf("the member with an empty disk is %s, expected active", state)
	}
}

func TestRetiredMemberReturnsThroughJoining(t *testing.T) {
	n := startTestNetwork(t, 14)
	n.retireFirstMembers(3)
	n.restartAfterPowerLoss(0)
	for range 500 {
		if n.scheduler.RunFor(10 * time.Millisecond); n.hasLease(0) && n.services[0].GetLocalState().Self.State != identity.StateJoining {
			t.Fatal("the retired member holds a lease without joining")
		}
	}
	n.expectState("after the return", 0, identity.StateJoining)
	n.expectLeases("after the return", 0, 1, true)
	n.expectForgotten("after the return", 0, 12)
	if incarnation := n.services[0].GetLocalState().Self.Incarnation; incarnation != 2*identity.EraLength {
		t.Errorf("the returner has incarnation %d, expected the floor %d", incarnation, 2*identity.EraLength)
	}
}

// The member learns of its eviction before it has the snapshot, and so first returns below the floor.
func TestEvictedMemberWithAnEmptyDiskReturnsAfterTwoSnapshots(t *testing.T) {
	n := startTestNetwork(t, 12)
	n.publishSnapshot(1, n.listAllIndexes()...)
	n.publishSnapshot(1, n.listAllIndexes()...)
	n.processes[0].Crash()
	n.scheduler.RunFor(evictionDuration)
	n.statements[0] = nil
	n.restartFrom(0, memfs.New(1))
	n.statements[0].isIsolated = true
	n.scheduler.RunFor(time.Second)
	if self := n.services[0].GetLocalState().Self; self.Incarnation != 1 || n.getState(11, 0) != identity.StateDeparted {
		t.Fatalf("the member has incarnation %d and is %s, expected a refused return with 1", self.Incarnation, n.getState(11, 0))
	}
	n.statements[0].isIsolated = false
	n.scheduler.RunFor(10 * time.Second)
	n.expectState("with the snapshot", 0, identity.StateJoining)
	n.expectLeases("with the snapshot", 0, 1, true)
}

func TestOmissionRemovesNoPresentMember(t *testing.T) {
	n := startTestNetwork(t, 12)
	n.processes[0].Pause()
	n.scheduler.RunFor(time.Second)
	first, err := (&retirement.Table{Latest: &retirement.Snapshot{}}).PlanSnapshot(time.Unix(1, 0))
	if err != nil {
		t.Fatal(err)
	}
	unpublished, err := retirement.ParseSnapshot(first.Floor, first.Body)
	if err != nil {
		t.Fatal(err)
	}
	n.publishTable(&retirement.Table{Latest: unpublished}, n.listAllIndexes()[1:]...)
	if !n.services[1].GetLocalState().GetSnapshot().Retires(membertable.GetTenure(&n.file.Founders[0])) {
		t.Fatal("the empty snapshot does not retire the paused member")
	}
	for step := range 1000 {
		if step == 400 {
			n.processes[0].Resume()
		}
		n.scheduler.RunFor(10 * time.Millisecond)
		for index, service := range n.services {
			if count := service.GetLocalState().ActiveCount; count != 12 {
				t.Fatalf("member %d has %d active members, expected 12", index, count)
			}
		}
	}
	n.expectLeases("after the snapshot", 0, 12, true)
	for _, member := range n.services[11].ListMembers() {
		if member.Incarnation != 2*identity.EraLength {
			t.Errorf("member %s has incarnation %d, expected the floor", member.Position(), member.Incarnation)
		}
	}
}

func TestOmittedTenureIsNotConfirmed(t *testing.T) {
	n := startTestNetwork(t, 8)
	n.publishSnapshot(0, n.listAllIndexes()...)
	newcomer := n.newFormerMember(0)
	for _, testCase := range []struct {
		incarnation uint64
		expected    wire.Status
	}{{1, wire.StatusRefused}, {identity.EraLength, wire.StatusOK}} {
		member := newcomer.active
		member.Incarnation = testCase.incarnation
		request := &wire.Gossip{Members: []identity.Member{member.Sign(n.file.Authority, newcomer.key)}, IsSaveRequired: true}
		var actual wire.Status
		n.processes[0].Go(func() { actual = wire.Status(n.services[0].pushes.handleGossip(newcomer.key.Public(), request).Kind) })
		if n.scheduler.RunFor(100 * time.Millisecond); actual != testCase.expected {
			t.Errorf("incarnation %d: the confirmation has status %q, expected %q", testCase.incarnation, actual, testCase.expected)
		}
	}
}

func TestOmittedHolderPreventsCoverage(t *testing.T) {
	n := startTestNetwork(t, 8)
	n.processes[1].Crash()
	table := n.services[0].ExportTable()
	table.Present = slices.Delete(table.Present, 1, 2)
	n.publishTable(table, 0)
	service, key := n.services[0], record.Span(record.Key(n.certificates[1].Position))
	expectMarkers := func(moment string, expectedCount int) {
		if markers := service.GetLocalState().ListCoverableMarkers(key); len(markers) != expectedCount {
			t.Errorf("%s, the coverable markers are %v, expected %d", moment, markers, expectedCount)
		}
	}
	completeRange(service, service.GetLocalState())
	expectMarkers("while the omitted member is in the group", 0)
	n.scheduler.RunFor(evictionDuration)
	expectMarkers("while it is a former holder", 0)
	completeRange(service, service.GetLocalState())
	expectMarkers("after a complete comparison", 1)
}

func TestMarkerNeedsAComparisonAfterTheSnapshot(t *testing.T) {
	n := startTestNetwork(t, 8)
	service := n.services[0]
	expectMarkers := func(moment string, expectedCount int) {
		localState := service.GetLocalState()
		if markers := localState.ListCoverableMarkers(localState.Responsibility[0]); len(markers) != expectedCount {
			t.Errorf("%s, the coverable markers are %v, expected %d", moment, markers, expectedCount)
		}
	}
	completeRange(service, service.GetLocalState())
	for snapshotCount := range 2 {
		before := service.GetLocalState()
		n.publishSnapshot(0, 0)
		completeRange(service, before)
		expectMarkers("after a comparison that began before the snapshot", 0)
		completeRange(service, service.GetLocalState())
		expectMarkers("after a later one", snapshotCount+1)
	}
}

func TestAcceptedLossAppliesToItsKeysAndMarker(t *testing.T) {
	n := startTestNetwork(t, 12)
	n.retireFirstMembers(1)
	service, retired := n.services[1], membertable.GetTenure(&n.file.Founders[0])
	marker, lost, other := service.ResolveTenure(retired), record.Span(record.Key{1}), record.Span(record.Key{2})
	accepted := retirement.AcceptedLoss{Marker: marker, Keys: record.RangeSet{lost}}
	n.statements[1].add(accepted.Sign(n.authority, n.statements[1].set, 1))
	n.scheduler.RunFor(time.Second)
	for _, tenure := range []voting.Tenure{retired, marker} {
		if service.FindPresence(tenure, lost) != voting.PresenceGone || service.FindPresence(tenure, other) != voting.PresenceEvicted {
			t.Errorf("%v is not gone in exactly the accepted keys", tenure)
		}
	}
	if unknown := (voting.Tenure{Position: placement.Position{9}, Incarnation: identity.EraLength}); service.FindPresence(unknown, lost) != voting.PresenceEvicted {
		t.Error("the accepted loss applies to a tenure that is not retired")
	}
	n.publishSnapshot(1, 1)
	if service.FindPresence(service.ResolveTenure(retired), lost) != voting.PresenceEvicted {
		t.Error("the accepted loss applies to the marker of a later snapshot")
	}
}

func TestMemberThatAnsweredARecoveryStaysAnsweredOnceRetired(t *testing.T) {
	n := startTestNetwork(t, 12)
	n.deliverSnapshot(1, n.signSnapshot(1, identity.SnapshotBody{}, func(int) bool { return true }))
	n.scheduler.RunFor(5 * time.Second)
	n.retireFirstMembers(1)
	n.scheduler.RunFor(2 * time.Second)
	n.restartAfterPowerLoss(1)
	n.expectForgotten("after a restart", 1, 11)
	if unanswered := n.services[1].GetLocalState().Unanswered; len(unanswered) > 0 {
		t.Errorf("the unanswered members are %v, expected none", unanswered)
	}
}

func (s *testStatements) FetchUrgently(peer *identity.Member) error {
	s.StartFetch(peer)
	return nil
}
