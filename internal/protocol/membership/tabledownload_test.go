package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/exchange"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

const downloadPageCount = 2 * exchange.DownloadWindow

// startWithLargeDifference returns a network in which all but member 0 have downloadPageCount pages of joining members.
// handleRequest gets each request of member 0 for records.
func startWithLargeDifference(t *testing.T, handleRequest func(packet *simnet.Packet, requestedCount int)) *testNetwork {
	n := startTestNetwork(t, 8)
	var joiners []*identity.Member
	for index := range downloadPageCount * memberrpc.PageSize {
		former := n.newFormerMember(index)
		former.active.State = identity.StateJoining
		joiners = append(joiners, new(former.active.Sign(n.file.Authority, former.key)))
	}
	for _, service := range n.services[1:] {
		service.storeMembers(joiners, originHistory)
	}
	n.links.Intercept = func(packet *simnet.Packet) {
		packet.IsDropped = packet.To == n.keys[0] && packet.Request == nil // The others would push the records.
		if packet.From != n.keys[0] || packet.Request != nil || wire.Method(packet.Message.Kind) != wire.MethodGossip {
			return
		}
		if request, err := wire.Decode[wire.Gossip](packet.Message); err == nil && len(request.Requested) > 0 {
			handleRequest(packet, len(request.Requested))
		}
	}
	return n
}

func TestLargeDifferenceIsFetchedOnceAndStoredTogether(t *testing.T) {
	totalCount := 0
	n := startWithLargeDifference(t, func(_ *simnet.Packet, requestedCount int) { totalCount += requestedCount })
	service := n.services[0]
	before := service.views.tableVersion
	for _, other := range n.services[1:4] {
		service.SyncTable(other.GetLocalState().Self)
	}
	n.scheduler.RunFor(time.Second)
	const expected = downloadPageCount * memberrpc.PageSize
	if actual := service.GetLocalState().JoiningCount; actual != expected || totalCount != expected || service.views.tableVersion != before+1 {
		t.Errorf("%d records were requested, and %d stored in %d changes, expected %d in 1", totalCount, actual, service.views.tableVersion-before, expected)
	}
}

func TestFailedDownloadKeepsItsPagesAndFailsTheExchange(t *testing.T) {
	pageCount := 0
	n := startWithLargeDifference(t, func(packet *simnet.Packet, _ int) {
		pageCount++
		packet.IsDropped = pageCount >= downloadPageCount
	})
	isComplete := true
	n.processes[0].Go(func() { isComplete = n.services[0].ExchangeTables(n.services[1].GetLocalState().Self) })
	n.scheduler.RunFor(controlTimeout + time.Second)
	const expected = (downloadPageCount - 1) * memberrpc.PageSize
	if actual := n.services[0].GetLocalState().JoiningCount; isComplete || actual != expected {
		t.Errorf("exchangeTables returned %t with %d records, expected false and %d", isComplete, actual, expected)
	}
}
