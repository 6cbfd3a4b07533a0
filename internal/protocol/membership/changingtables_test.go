package membership

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// largeTableSize records give each bucket about 20 versions, so that an exchange descends.
const largeTableSize = 2500

// largeTables has 2 running members.
type largeTables struct {
	*testNetwork
	formers []formerMember
	// requestCounts has the requests of member 0 by method.
	requestCounts map[wire.Method]int
}

// startWithLargeTables gives both members step 1 of each of formers.
func startWithLargeTables(t *testing.T) *largeTables {
	n := &largeTables{testNetwork: startTestNetwork(t, 2), requestCounts: map[wire.Method]int{}}
	for index := range largeTableSize {
		n.formers = append(n.formers, n.newFormerMember(index))
	}
	shared := n.signSteps(n.formers, 1)
	for _, service := range n.services {
		service.storeMembers(shared, originHistory)
	}
	n.links.Conditions = simnet.Conditions{Delay: 50 * time.Millisecond}
	n.links.Intercept = func(packet *simnet.Packet) {
		method := wire.Method(cmp.Or(packet.Request, packet).Message.Kind)
		packet.IsDropped = method == wire.MethodHeartbeat // Heartbeats start further exchanges.
		if packet.From == n.keys[0] && packet.Request == nil {
			n.requestCounts[method]++
		}
	}
	return n
}

func (n *largeTables) signSteps(formers []formerMember, stepCount uint64) (members []*identity.Member) {
	for _, former := range formers {
		members = append(members, n.signStep(former, stepCount))
	}
	slices.SortFunc(members, membertable.ComparePositions)
	return members
}

// storeJoiners gives member 1 step 2 of joinerCount further members.
func (n *largeTables) storeJoiners(joinerCount int) (joiners []formerMember) {
	for index := range joinerCount {
		joiners = append(joiners, n.newFormerMember(len(n.formers)+index))
	}
	n.services[1].storeMembers(n.signSteps(joiners, 2), originHistory)
	return joiners
}

// runExchange returns the result of an exchange of member 0 with member 1. changeTables runs while request number requestCount of method is in transit.
func (n *largeTables) runExchange(method wire.Method, requestCount int, changeTables func()) (isComplete bool) {
	hasEnded := false
	clear(n.requestCounts)
	n.processes[0].Go(func() { isComplete, hasEnded = n.services[0].ExchangeTables(n.services[1].GetLocalState().Self), true })
	if !n.scheduler.RunUntil(memberrpc.Timeout, func() bool { return n.requestCounts[method] >= requestCount }) {
		n.Fatalf("the exchange has sent %d requests of method %d, expected %d", n.requestCounts[method], method, requestCount)
	}
	if changeTables(); !n.scheduler.RunUntil(time.Minute, func() bool { return hasEnded }) {
		n.Fatal("the exchange has not ended after a minute")
	}
	return isComplete
}

// expectCompleteExchange runs an exchange of unchanging tables.
func (n *largeTables) expectCompleteExchange() {
	if !n.runExchange(wire.MethodCompareMembers, 1, func() {}) {
		n.Fatal("the exchange of unchanging tables is incomplete")
	}
}

// A lagging third member can replace the node's record during an exchange. The peer sends its tombstone only in reply to either version.
func TestCompleteExchangeHasTheTombstonesOfRecordsThatTheNodeReplaces(t *testing.T) {
	const tombstoneCount = 400
	for _, testCase := range []struct {
		name                        string
		method                      wire.Method
		requestCount, replacedCount int
		isComplete                  bool
	}{
		{"during the descent", wire.MethodCompareMembers, 2, tombstoneCount, true},
		{"during the fetch", wire.MethodGossip, 1, tombstoneCount, true},
		{"forgotten during the descent", wire.MethodCompareMembers, 2, largeTableSize, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			n := startWithLargeTables(t)
			n.storeJoiners(1)
			var tombstones []*identity.Member
			for index := range tombstoneCount {
				tombstones = append(tombstones, &n.formers[index].left)
			}
			n.services[1].storeMembers(tombstones, originHistory)
			isComplete := n.runExchange(testCase.method, testCase.requestCount, func() {
				n.services[0].storeMembers(n.signSteps(n.formers[:tombstoneCount], 2), originHistory)
				n.services[0].storeMembers(n.signSteps(n.formers[tombstoneCount:testCase.replacedCount], 2), originHistory)
			})
			if isComplete != testCase.isComplete {
				t.Fatalf("isComplete = %t, expected %t", isComplete, testCase.isComplete)
			} else if !isComplete {
				n.expectCompleteExchange()
			}
			for _, member := range tombstones {
				n.expectRecord(0, member)
			}
		})
	}
}

// A table finds the successors of only its latest 1,024 to 2,048 replaced versions, and a batch or a download can replace more at once.
func TestExchangeIsIncompleteIfThePeerHasForgottenARequestedVersion(t *testing.T) {
	for _, testCase := range []struct {
		name                      string
		joinerCount, requestCount int
	}{{"one page", 1, 1}, {"request for the whole record of a change", 1, 2}, {"download", memberrpc.PageSize + 1, 1}} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			n := startWithLargeTables(t)
			latest := n.signSteps(n.storeJoiners(testCase.joinerCount), 3)
			if n.runExchange(wire.MethodGossip, testCase.requestCount, func() {
				n.services[1].storeMembers(slices.Concat(latest, n.signSteps(n.formers, 2)), originHistory)
			}) {
				t.Fatal("the exchange is complete, although the node lacks a member that the peer had at its start")
			}
			n.expectCompleteExchange()
			for _, member := range latest {
				n.expectRecord(0, member)
			}
		})
	}
}
