package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/sim/simnet"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// restartWithOutdatedTable returns a gateway that has a lease, and lacks a newcomer because member records reach it 500 ms late.
func (f *guardFixture) restartWithOutdatedTable() (gateway, newcomer *member) {
	gateway = f.impair(f.getFarthest())[0]
	f.stopNode(gateway, false)
	newcomer = f.admitMember(placement.Position(f.saved.Key))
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
	f.require(f.getKnownState(gateway, newcomer) == "", "%v lists %v at its first lease, expected an outdated table", gateway, newcomer)
	return gateway, newcomer
}

// prune-log fetch --all waits for a lease, lists the log of each member, and then takes the list of members again.
func TestLogListingRevealsNewMembers(t *testing.T) {
	for name, isRecordExpected := range map[string]bool{"in the table": true, "in the listing if the exchange fails": false} {
		runGuardTest(t, name, 60, func(f *guardFixture) {
			gateway, newcomer := f.restartWithOutdatedTable()
			if !isRecordExpected {
				f.addFilter(wire.MethodCompareMembers, func(packet *simnet.Packet, _, receiver *member) {
					if packet.Request != nil && receiver == gateway {
						packet.Message, packet.Delay = wire.StatusRefused.NewReply(), time.Millisecond
					}
				})
			}
			var listing api.PruneLogListing
			var err error
			var hasRecord bool
			f.callThrough(gateway, func(entry *member, _ *trackedRecord) {
				listing, err = entry.run.node.ListPruneLog(api.PruneLogAddress{Member: f.nearest[0].certificate.Position})
				hasRecord = f.getKnownState(gateway, newcomer) != ""
			}, nil)
			isNamed := slices.ContainsFunc(listing.UnknownMembers, func(id api.MemberID) bool { return id.Position == newcomer.certificate.Position })
			f.require(err == nil && hasRecord == isRecordExpected && isNamed != hasRecord,
				"ListPruneLog returned the unknown members %v and the error %v, with hasRecord = %t for %v", listing.UnknownMembers, err, hasRecord, newcomer)
		})
	}
}
