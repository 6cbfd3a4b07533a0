package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/sim/simnet"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// prune-log fetch --all takes the list of members once the status reports a lease.
func TestKnownBugLeasePrecedesTheListOfNewMembers(t *testing.T) {
	runKnownBug(t, "audit-through-a-starting-gateway", 60, func(f *guardFixture) error {
		gateway := f.impair(f.getFarthest())[0]
		f.stopNode(gateway, false)
		newcomer := f.admitMember(placement.Position(f.saved.Key))
		f.startNode(newcomer)
		f.require(f.waitUntil(f.networkFile.DepartureTimeout()/2, 10*time.Millisecond, newcomer.isVoting), "%v does not vote", newcomer)
		for _, method := range []wire.Method{wire.MethodGossip, wire.MethodCompareMembers} {
			f.addFilter(method, func(packet *simnet.Packet, _, receiver *member) {
				if receiver == gateway {
					packet.Delay += 500 * time.Millisecond
				}
			})
		}
		f.startNode(gateway)
		f.require(f.waitUntil(5*time.Second, 10*time.Millisecond, func() bool {
			return gateway.isServing() && !strings.HasPrefix(gateway.run.node.GetStatus().NotVotingReason, api.ReasonNoLease)
		}), "%v has no lease", gateway)
		isListed := func() bool {
			return slices.ContainsFunc(gateway.run.node.ListMembers(), func(m api.Member) bool { return f.membersByPosition[m.Position] == newcomer })
		}
		if isListed() {
			return nil
		}
		f.require(f.waitUntil(f.networkFile.DepartureTimeout(), 10*time.Millisecond, isListed), "%v never lists %v", gateway, newcomer)
		return fmt.Errorf("%v reported a lease before it listed %v", gateway, newcomer)
	})
}
