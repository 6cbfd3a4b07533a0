package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// addNewcomer starts a joining member just after the member at neighborIndex, and returns its index.
func (n *testNetwork) addNewcomer(neighborIndex int) int {
	index, position := len(n.keys), n.certificates[neighborIndex].Position
	position[8] ^= byte(index)
	n.admitMember(position)
	n.startMember(index)
	return index
}

// changeState publishes state, without the states that lead to it.
func (n *testNetwork) changeState(index int, state identity.State) {
	next := *n.services[index].getSelf()
	next.State = state
	n.services[index].signSelf(next)
	n.services[index].views.publishView()
}

// isolate cuts the members at indexes off from all others.
func (n *testNetwork) isolate(indexes ...int) (heal func()) {
	var side, others []identity.PublicKey
	for index, key := range n.keys {
		if slices.Contains(indexes, index) {
			side = append(side, key)
		} else {
			others = append(others, key)
		}
	}
	return n.links.Partition(side, others)
}

func (n *testNetwork) restartAfterPowerLoss(index int) {
	n.processes[index].Crash()
	n.disks[index].Crash()
	n.startMember(index)
}

func (n *testNetwork) expectUnconfirmed(moment string, index int, expected bool) {
	n.Helper()
	if actual := n.services[index].GetLocalState().Unconfirmed.Contains(record.Key(n.certificates[index].Position)); actual != expected {
		n.Errorf("%s, member %d has its own position unconfirmed = %v, expected %v", moment, index, actual, expected)
	}
}

func TestTakeOverNeedsFiveOfTheOldGroup(t *testing.T) {
	for _, testCase := range []struct {
		name          string
		side          []int
		newcomerCount int
		isUnconfirmed bool
	}{
		{"five old members", []int{3, 4, 5, 6, 7}, 1, false},
		{"four old members", []int{4, 5, 6, 7}, 1, true},
		{"newcomers do not count as old members", []int{4, 5, 6, 7}, 3, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			n := startTestNetwork(t, 12)
			var newcomers []int
			for range testCase.newcomerCount {
				newcomers = append(newcomers, n.addNewcomer(5))
			}
			n.scheduler.RunFor(2 * time.Second)
			heal := n.isolate(slices.Concat(testCase.side, newcomers)...)
			for _, index := range newcomers {
				n.changeState(index, identity.StateActive)
			}
			n.scheduler.RunFor(4 * time.Second)
			n.expectUnconfirmed("during the partition", newcomers[0], testCase.isUnconfirmed)
			n.restartAfterPowerLoss(newcomers[0])
			n.scheduler.RunFor(time.Second)
			n.expectUnconfirmed("after a restart", newcomers[0], testCase.isUnconfirmed)
			heal()
			n.scheduler.RunFor(8 * time.Second)
			if localState := n.services[newcomers[0]].GetLocalState(); !localState.IsConfirmed() {
				t.Errorf("after the heal, keys %v and activation = %v are unconfirmed", localState.Unconfirmed, localState.IsActivationUnconfirmed)
			}
		})
	}
}

func TestConfirmedTakeOverSurvivesPowerLoss(t *testing.T) {
	n := startTestNetwork(t, 12)
	newcomer := n.addNewcomer(5)
	n.scheduler.RunFor(2 * time.Second)
	n.changeState(newcomer, identity.StateActive)
	if !n.scheduler.RunUntil(time.Second, func() bool { return n.services[newcomer].GetLocalState().IsConfirmed() }) {
		t.Fatal("the take-over is unconfirmed after a second without faults")
	}
	awareCount := 0
	for index := 2; index <= 8; index++ {
		if n.restartAfterPowerLoss(index); n.services[index].GetLocalState().ActiveCount == 13 {
			awareCount++
		}
	}
	if awareCount < 5 {
		t.Errorf("%d members of the old group restart with the newcomer as active, expected at least 5", awareCount)
	}
}

func TestOneSidedActivationEvictsNoLeaseHolder(t *testing.T) {
	for _, testCase := range []struct {
		name         string
		founderCount int
		// minority is cut off at the moment of the activation of the newcomer, whose index is founderCount.
		minority []int
	}{
		{"newcomer in the majority", 12, []int{0, 1, 2, 3, 4}},
		{"newcomer in the minority", 10, []int{0, 1, 2, 3, 10}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			n := startTestNetwork(t, testCase.founderCount)
			newcomer := n.addNewcomer(2)
			n.scheduler.RunFor(2 * time.Second)
			n.isolate(testCase.minority...)
			n.changeState(newcomer, identity.StateActive)
			for range 400 {
				n.scheduler.RunFor(100 * time.Millisecond)
				for _, index := range testCase.minority {
					if n.getState(8, index) == identity.StateDeparted && n.hasLease(index) {
						t.Fatalf("member %d holds a lease after its eviction", index)
					}
				}
			}
		})
	}
}

func TestNewcomersEvictTheLastOldMember(t *testing.T) {
	n := startTestNetwork(t, 7)
	for index := range 8 {
		n.addNewcomer(index % 7)
	}
	n.scheduler.RunFor(2 * time.Second)
	n.processes[0].Crash()
	for index := 1; index < 7; index++ {
		n.changeState(index, identity.StateDeparted)
	}
	n.scheduler.RunFor(time.Second)
	for index := 7; index < len(n.keys); index++ {
		n.changeState(index, identity.StateActive)
	}
	n.scheduler.RunFor(30 * time.Second)
	if actual := n.getState(7, 0); actual != identity.StateDeparted {
		t.Errorf("the crashed founder is %s, expected departed", actual)
	}
}

func TestShortPanelDoesNotSplitTheNetwork(t *testing.T) {
	n := startTestNetwork(t, 8)
	for index := range 8 {
		n.changeState(index, identity.StateJoining)
	}
	n.scheduler.RunFor(time.Second)
	side := []int{0, 1, 2, 3}
	for index := range 16 {
		if newcomer := n.addNewcomer(index % 8); index%2 == 0 {
			side = append(side, newcomer)
		}
	}
	n.isolate(side...)
	n.scheduler.RunFor(time.Minute)
	for index := range 8 {
		if actual := n.getState((index+4)%8, index); actual != identity.StateJoining {
			t.Errorf("the other side has member %d as %s, expected joining", index, actual)
		}
	}
}

func TestNewcomersDoNotHideNearbyMembers(t *testing.T) {
	n := startTestNetwork(t, 20)
	key := record.Key(n.certificates[5].Position)
	expected := n.services[5].GetLocalState().ListNearby(key, nil)
	for range 10 {
		n.addNewcomer(5)
	}
	n.scheduler.RunFor(2 * time.Second)
	nearby := n.services[5].GetLocalState().ListNearby(key, nil)
	if len(nearby) != len(expected)+10 || !slices.Contains(nearby, expected[len(expected)-1]) {
		t.Errorf("%d members are nearby, expected the %d earlier ones and 10 newcomers", len(nearby), len(expected))
	}
}

func TestJoinerCatchesUpAfterLapsedLease(t *testing.T) {
	n := startTestNetwork(t, 12)
	newcomer := n.addNewcomer(5)
	n.scheduler.RunFor(2 * time.Second)
	n.processes[newcomer].Pause()
	n.scheduler.RunFor(6 * time.Second)
	n.processes[newcomer].Resume()
	n.scheduler.RunFor(time.Second)
	n.changeState(newcomer, identity.StateActive)
	localState := n.services[newcomer].GetLocalState()
	if !n.hasLease(newcomer) || localState.MayVote(n.processes[newcomer].Now(), localState.Responsibility[0]) {
		t.Errorf("lease = %v, catching up = %v; expected a new lease and no vote", n.hasLease(newcomer), localState.Ledger.IsCatchingUp())
	}
}

func TestEvictedMemberIsFoundByMembersThatItDoesNotKnow(t *testing.T) {
	const founderCount = 8
	n := startTestNetwork(t, founderCount)
	healFounders := n.isolate(0)
	for index := range 8 {
		n.addNewcomer(index)
	}
	healNewcomers := n.isolate(0)
	n.scheduler.RunFor(2 * time.Second)
	for index := founderCount; index < len(n.keys); index++ {
		n.changeState(index, identity.StateActive)
	}
	n.scheduler.RunFor(30 * time.Second)
	for index := 1; index < founderCount; index++ {
		n.changeState(index, identity.StateDeparted)
		n.scheduler.RunFor(time.Second)
		n.processes[index].Crash()
	}
	healFounders()
	healNewcomers()
	n.scheduler.RunFor(30 * time.Second)
	if actual := n.getState(founderCount, 0); actual != identity.StateJoining || !n.hasLease(0) {
		t.Errorf("the evicted member is %s with lease = %v, expected joining with a lease", actual, n.hasLease(0))
	}
}

// Two sets of 6 affected members are cut off in turn. No single round has enough replies.
func TestConfirmationsOfSeveralRoundsAddUp(t *testing.T) {
	for _, testCase := range []struct {
		name string
		// betweenRounds runs for each member of the second set, which has replied, while both sets are cut off.
		betweenRounds func(n *testNetwork, newcomer, replier int)
		isConfirmed   bool
	}{
		{"no change", func(*testNetwork, int, int) {}, true},
		{"the newcomer has a new record", func(n *testNetwork, newcomer, _ int) { n.changeState(newcomer, identity.StateActive) }, false},
		{"the repliers have new records", func(n *testNetwork, newcomer, replier int) {
			n.changeState(replier, identity.StateActive)
			n.services[newcomer].storeMember(n.services[replier].getSelf())
			n.services[newcomer].views.publishView()
		}, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			const setSize = maxUnreachedCount + 2
			n := startTestNetwork(t, 40)
			newcomer := n.addNewcomer(5)
			n.scheduler.RunFor(2 * time.Second)
			service := n.services[newcomer]
			affected := n.listIndexes(findAffected(service.GetLocalState().View, service.position), true)
			first, second := affected[:setSize], affected[setSize:][:setSize]
			heal := n.isolate(first...)
			n.changeState(newcomer, identity.StateActive)
			n.scheduler.RunFor(3 * time.Second)
			n.isolate(second...)
			for _, replier := range second {
				testCase.betweenRounds(n, newcomer, replier)
			}
			heal()
			if n.scheduler.RunFor(5 * time.Second); service.GetLocalState().IsActivationUnconfirmed == testCase.isConfirmed {
				t.Errorf("IsActivationUnconfirmed = %t, expected %t", testCase.isConfirmed, !testCase.isConfirmed)
			}
		})
	}
}

// A round without affected members merges no panel, so it can miss a concurrent newcomer.
func TestRepliesWithoutMergedPanelsCountInOneRound(t *testing.T) {
	n := startTestNetwork(t, 12)
	localState := new(*n.services[0].GetLocalState())
	localState.IsActivationUnconfirmed = true
	for expectedCount, affected := range [][]*identity.Member{nil, {}} {
		round := confirmationRound{localState: localState, affected: affected, replies: map[placement.Position]*wire.Gossip{n.certificates[1].Position: {}}}
		if actualCount := len(round.selectValidReplies(localState.View)); actualCount != expectedCount {
			t.Errorf("with affected = %#v, %d replies stay valid, expected %d", affected, actualCount, expectedCount)
		}
	}
}
