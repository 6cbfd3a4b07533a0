package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// countReceivedRecords returns how many records a node receives that lacks missingCount, and exchanges tables with peerCount peers at once.
func countReceivedRecords(t *testing.T, missingCount, peerCount int) (receivedCount int) {
	n := startTestNetwork(t, 8)
	var joiners []*identity.Member
	for index := range missingCount {
		former := n.newFormerMember(index)
		former.active.State = identity.StateJoining
		joiners = append(joiners, new(former.active.Sign(n.file.Authority, former.key)))
	}
	for _, service := range n.services[1:] {
		service.storeMembers(joiners, originHistory)
	}
	n.links.Conditions = simnet.Conditions{Delay: 50 * time.Millisecond}
	n.links.Intercept = func(packet *simnet.Packet) {
		packet.IsDropped = packet.To == n.keys[0] && packet.Request == nil // The others would push the records.
		if packet.To == n.keys[0] && packet.Request != nil && wire.Method(packet.Request.Message.Kind) == wire.MethodGossip {
			if reply, err := wire.Decode[wire.Gossip](packet.Message); err == nil {
				receivedCount += len(reply.Members)
			}
		}
	}
	for _, other := range n.services[1:][:peerCount] {
		n.services[0].SyncTable(other.GetLocalState().Self)
	}
	n.scheduler.RunFor(2 * time.Second)
	if storedCount := n.services[0].GetLocalState().JoiningCount; storedCount != missingCount || receivedCount < missingCount {
		t.Fatalf("%d records were received and %d stored, expected all %d", receivedCount, storedCount, missingCount)
	}
	return receivedCount
}

func TestConcurrentExchangesFetchEachRecordOnce(t *testing.T) {
	const missingCount = 120
	for _, peerCount := range []int{1, 7} {
		if receivedCount := countReceivedRecords(t, missingCount, peerCount); receivedCount != missingCount {
			t.Errorf("%d exchanges received %d records, expected %d", peerCount, receivedCount, missingCount)
		}
	}
}

// The counterpart of TestConfirmationsOfSeveralRoundsAddUp for the pings that precede an activation.
func TestPingsOfSeveralRoundsAddUp(t *testing.T) {
	if err := activateBesideAlternatingSilence(t, 120); err != nil {
		t.Error(err)
	}
}

// Among 40 members, the silent ones are on each other's panels, so that one of them has 13 possible signers only once others are evicted.
func TestSilentPanelsDelayNoActivation(t *testing.T) {
	if err := activateBesideAlternatingSilence(t, 40); err != nil {
		t.Error(err)
	}
}

// Members 0 to 4 are silent, and each has the other 4 on its panel. Unless member 4 has none of them, no eviction can come first with 13 votes.
func TestSilentSubjectsMustBeEvictableInSomeOrder(t *testing.T) {
	const memberCount, silentCount = 30, 5
	for _, hasOrder := range []bool{false, true} {
		n := newTestNetwork(t, drawPanels(memberCount, silentCount, func(subject int, panel []int) bool {
			if hasOrder && subject == silentCount-1 {
				return countIndexes(panel, 0, silentCount) == 0
			}
			return subject >= silentCount || countIndexes(panel, 0, silentCount) == silentCount-1
		}))
		for index := range memberCount {
			n.startMember(index)
		}
		n.scheduler.RunFor(2 * time.Second)
		n.isolate(0, 1, 2, 3, 4)
		service, isEvictable := n.services[memberCount-1], !hasOrder
		n.processes[memberCount-1].Go(func() {
			var silent []*identity.Member
			for _, certificate := range n.certificates[:silentCount] {
				silent = append(silent, service.GetLocalState().GetMember(certificate.Position))
			}
			isEvictable = service.findUnevictable(service.GetLocalState().View, silent) == nil
		})
		if n.scheduler.RunFor(3 * time.Second); isEvictable != hasOrder {
			t.Errorf("every silent member is evictable: %t, expected %t", isEvictable, hasOrder)
		}
	}
}

// activateBesideAlternatingSilence returns an error if a newcomer may not activate while two sets of its affected members are silent in turn.
func activateBesideAlternatingSilence(t *testing.T, memberCount int) (err error) {
	const setSize = maxUnreachedCount + 2
	n := startTestNetwork(t, memberCount)
	newcomer := n.addNewcomer(5)
	n.scheduler.RunFor(2 * time.Second)
	service := n.services[newcomer]
	var sets [2][]int
	for order, index := range n.listIndexes(findAffected(service.GetLocalState().View, service.position), true) {
		sets[order%2] = append(sets[order%2], index)
	}
	if len(sets[1]) < setSize {
		t.Fatalf("%d members are affected, expected at least %d", len(sets[0])+len(sets[1]), 2*setSize)
	}
	tryActivation := func(silent []int) (mayActivate bool) {
		heal, isPanelReachable, hasReturned := n.isolate(silent...), false, false
		n.processes[newcomer].Go(func() {
			mayActivate, isPanelReachable, hasReturned = service.MayActivate(), service.IsPanelReachable(), true
		})
		if !n.scheduler.RunUntil(3*time.Second, func() bool { return hasReturned }) || !isPanelReachable {
			t.Fatalf("without members %v, the check has returned: %t, and the panel is reachable: %t", silent, hasReturned, isPanelReachable)
		}
		heal()
		n.scheduler.RunFor(3 * time.Second)
		return mayActivate
	}
	first, second := sets[0][:setSize], sets[1][:setSize]
	if tryActivation(first) {
		t.Fatalf("MayActivate is true although %d affected members have never answered", setSize)
	}
	if !tryActivation(second) && !tryActivation(first) {
		err = fmt.Errorf("MayActivate is false in 3 rounds with %d silent members each, although every member has answered in one", setSize)
	}
	if !tryActivation(nil) {
		t.Fatal("MayActivate is false without a silent member")
	}
	return err
}

// A joiner that was waiting when its subjects were lost must not activate on their earlier answers, if the newcomers then block an eviction.
func TestEarlierAnswerLeavesASilentSubjectEvictable(t *testing.T) {
	for _, testCase := range []struct {
		newcomerCount int
		answerAge     time.Duration
		expected      bool
	}{{3, time.Second, true}, {4, time.Second, false}, {5, time.Second, false}, {5, time.Minute, false}} {
		n := startTestNetwork(t, 30)
		newcomer := n.addPanelNewcomers(0, testCase.newcomerCount)[0]
		service, subject, actual := n.services[newcomer], n.certificates[0].Position, !testCase.expected
		n.isolate(0)
		n.processes[newcomer].Go(func() {
			service.attempt.answeredAt = map[placement.Position]sched.Instant{subject: n.processes[newcomer].Now().Add(-testCase.answerAge)}
			view := service.GetLocalState().View
			silent := []*identity.Member{view.GetMember(subject)}
			if isExpired := len(service.listUnanswered(silent)) == 1; isExpired != (testCase.answerAge == time.Minute) {
				t.Errorf("%+v: the answer has expired: %t", testCase, isExpired)
			}
			actual = service.mayActivateWithout(view, silent)
		})
		if n.scheduler.RunFor(2 * time.Second); actual != testCase.expected {
			t.Errorf("%+v: mayActivateWithout = %t", testCase, actual)
		}
	}
}

func TestFailedActivationIsRepeatedAtABoundedRate(t *testing.T) {
	const duration = 3 * time.Second
	n := startTestNetwork(t, 40)
	newcomer := n.addNewcomer(5)
	n.scheduler.RunFor(2 * time.Second)
	service, pingCount := n.services[newcomer], 0
	silent := n.listIndexes(findAffected(service.GetLocalState().View, service.position), true)[:maxUnreachedCount+2]
	n.isolate(silent...)
	panel := service.GetLocalState().ListPanel(service.position)
	running := panel[slices.IndexFunc(panel, func(member *identity.Member) bool {
		return !slices.Contains(silent, slices.Index(n.keys, member.Certificate.PublicKey))
	})]
	n.links.Intercept = func(packet *simnet.Packet) {
		if packet.From == n.keys[newcomer] && packet.To == running.Certificate.PublicKey && packet.Request == nil && wire.Method(packet.Message.Kind) == wire.MethodPing {
			pingCount++
		}
	}
	n.processes[newcomer].Go(func() {
		for !service.MayActivate() {
			sched.Sleep(n.processes[newcomer], time.Millisecond)
		}
	})
	n.scheduler.RunFor(duration)
	if limit := 2 + int(duration/service.attempt.backoff.Max); pingCount == 0 || pingCount > limit {
		t.Errorf("a running member got %d pings in %v, expected 1 to %d", pingCount, duration, limit)
	}
	var expected []placement.Position
	for _, index := range silent {
		expected = append(expected, n.certificates[index].Position)
	}
	if actual := service.ListUnreachedMembers(); !slices.Equal(actual, slices.SortedFunc(slices.Values(expected), placement.Position.Compare)) {
		t.Errorf("the activation waits for %.4s, expected %.4s", actual, expected)
	}
}

// Two sets of 3 members of the old group are cut off in turn.
func TestConfirmationsOfAStepAddUp(t *testing.T) {
	n := startTestNetwork(t, 40)
	newcomer := n.addNewcomer(5)
	n.scheduler.RunFor(2 * time.Second)
	service := n.services[newcomer]
	key := record.Key(service.position)
	group := n.listIndexes(service.GetLocalState().Ring.FindGroup(key), true)
	heal := n.isolate(group[:3]...)
	n.processes[newcomer].Go(func() { service.TakeOver(service.GetLocalState().Self, record.RangeSet{{First: key, Last: key}}, nil) })
	if n.scheduler.RunFor(2 * time.Second); service.GetLocalState().IsConfirmed() || len(service.ListUnawareMembers()) != 3 {
		t.Fatalf("the step waits for %.4s, expected 3 members", service.ListUnawareMembers())
	}
	n.isolate(group[3:6]...)
	heal()
	if n.scheduler.RunFor(3 * time.Second); !service.GetLocalState().IsConfirmed() {
		t.Errorf("the step waits for %.4s, although every member has been reachable", service.ListUnawareMembers())
	}
}

func TestUndialableMemberDialsAJoinerThatActivatedDuringItsSilence(t *testing.T) {
	n := startTestNetwork(t, 40)
	newcomer := n.addNewcomer(5)
	n.scheduler.RunFor(time.Second)
	service := n.services[newcomer]
	// This member is near enough to be displaced, and has no other reason to call the newcomer.
	affected := n.listIndexes(findAffected(service.GetLocalState().View, service.position), true)
	undialable := 9
	for slices.Contains(affected, undialable) {
		undialable++
	}
	n.listenAddresses = map[int]string{undialable: "unpublished"}
	n.restartAfterPowerLoss(undialable)
	n.scheduler.RunFor(8 * time.Second)
	n.processes[undialable].Pause()
	n.changeState(newcomer, identity.StateActive)
	n.scheduler.RunFor(time.Second)
	n.restartAfterPowerLoss(newcomer) // It loses its connections.
	n.services[undialable].storeMembers([]*identity.Member{service.GetLocalState().Self}, originHistory)
	n.processes[undialable].Resume()
	n.scheduler.RunFor(4 * time.Second)
	if !n.services[undialable].client.IsConnected(service.GetLocalState().Self) {
		t.Errorf("member %d has not dialed the newcomer", undialable)
	}
}

// A newcomer displaces its neighbors from panels. This one accepts no connections.
func TestSilentNeighborDelaysOnlyTheConfirmation(t *testing.T) {
	n := startTestNetwork(t, memberview.MaxSurveyedCount+1)
	newcomer := n.addNewcomer(5)
	n.scheduler.RunFor(2 * time.Second)
	service := n.services[newcomer]
	view := service.GetLocalState().View
	neighbors := slices.DeleteFunc(view.ListNeighbors(service.position, 1), func(member *identity.Member) bool {
		return !slices.Contains(view.ListAffected(nil), member) || slices.Contains(memberview.SelectPanel(view.GetActiveRing(), member.Position()), service.position)
	})
	if len(neighbors) == 0 {
		t.Fatal("no neighbor is displaced without being a subject")
	}
	neighbor := slices.Index(n.keys, neighbors[0].Certificate.PublicKey)
	n.processes[neighbor].Crash()
	n.processes[newcomer].Go(func() {
		if service.MayActivate() {
			n.changeState(newcomer, identity.StateActive)
		}
	})
	n.scheduler.RunFor(2 * time.Second)
	if localState := service.GetLocalState(); localState.Self.State != identity.StateActive || !localState.IsActivationUnconfirmed {
		t.Fatalf("the state is %v and unconfirmed = %t, expected an unconfirmed activation", localState.Self.State, localState.IsActivationUnconfirmed)
	}
	n.listenAddresses = map[int]string{neighbor: "unpublished"}
	n.restartAfterPowerLoss(neighbor)
	if n.scheduler.RunFor(6 * time.Second); service.GetLocalState().IsActivationUnconfirmed {
		t.Error("the activation is unconfirmed after the neighbor's return")
	}
}
