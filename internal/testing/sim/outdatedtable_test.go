package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/cli/authority"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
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
	t.Parallel()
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

// "fenwick revoke" counts the members in the gateway's table after SyncMembers.
func TestSyncMembersFindsAMissedLeave(t *testing.T) {
	t.Parallel()
	for name, isEvicted := range map[string]bool{"within the lease": false, "after an eviction": true} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			gateway, leaver := f.getFarthest(), f.nearest[0]
			var err error
			var state identity.State
			syncMembers := func(entry *member, _ *trackedRecord) {
				err = entry.run.node.SyncMembers()
				state = f.getKnownState(entry, leaver)
			}
			f.dropPackets(func(_ *simnet.Packet, sender, receiver *member) bool { return sender == gateway || receiver == gateway })
			f.askToLeave([]*member{leaver})
			if f.sleep(time.Second); isEvicted {
				f.requireDeparture(leaver, 2*time.Minute, true)
				f.waitForEvictions(f.nearest[1], []*member{gateway})
				f.callThrough(gateway, syncMembers, nil)
				f.require(errors.Is(err, api.ErrRefused), "SyncMembers returned %v on a node that is cut off, expected %v", err, api.ErrRefused)
			}
			f.require(f.getKnownState(gateway, leaver) == identity.StateActive, "%v knows of the leave, expected an outdated table", gateway)
			f.removeFilters()
			f.callThrough(gateway, syncMembers, nil)
			f.require(err == nil && state != identity.StateActive, "SyncMembers returned %v with %v in state %s, expected its leave", err, leaver, state)
		})
	}
}

func TestLastSurvivorSyncsWithAJoiner(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize, func(f *guardFixture) {
		for _, m := range f.nearest[1:] {
			f.stopNode(m, false)
		}
		survivor, joiner := f.nearest[0], f.admitAtKey()
		f.startNode(joiner)
		f.require(f.waitUntil(time.Minute, time.Second, func() bool { return f.getKnownState(survivor, joiner) != "" }), "%v does not list %v", survivor, joiner)
		err := errors.New("no result")
		f.callThrough(survivor, func(entry *member, _ *trackedRecord) { err = entry.run.node.SyncMembers() }, nil)
		f.require(err == nil, "SyncMembers returned %v, so the lost members cannot be revoked", err)
	})
}

// The two members get the same messages as the survivors of a loss. See journal/bugs/revoke-through-an-outdated-gateway.md.
func TestPartitionedMembersCountOnlyEachOther(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		leaver, side := f.nearest[0], f.nearest[1:3]
		f.dropPackets(func(_ *simnet.Packet, sender, receiver *member) bool {
			return slices.Contains(side, sender) != slices.Contains(side, receiver)
		})
		f.askToLeave([]*member{leaver})
		f.require(f.waitUntil(time.Minute, 10*time.Millisecond, func() bool { return f.getKnownState(f.nearest[3], leaver) != identity.StateActive }),
			"%v lacks the leave of %v", f.nearest[3], leaver)
		err := errors.New("no result")
		f.callThrough(side[0], func(entry *member, _ *trackedRecord) { err = entry.run.node.SyncMembers() }, nil)
		f.require(f.getKnownState(side[0], leaver) == identity.StateActive, "%v knows of the leave, expected an outdated table", side[0])
		f.require(err == nil, "SyncMembers returned %v, so the survivors of a loss could revoke nobody", err)
		gateway, count := side[0].run.node, 0
		counter := authority.RemainingCounter{Probe: func(positions []placement.Position) ([]api.ProcessReport, error) {
			return gateway.ProbeMembers(positions), nil
		}}
		var active []placement.Position
		for _, m := range f.members {
			active = append(active, m.certificate.Position)
		}
		f.callThrough(side[0], func(*member, *trackedRecord) { count, err = counter.CountAnswering(active) }, nil)
		f.require(err == nil && count == len(side), "CountAnswering returned %d and %v, expected %d", count, err, len(side))
		f.removeFilters()
	})
}

// prune-log fetch --all asks the present and evicted members of the gateway's table, and fails for those that a listing names.
func TestLogListingRevealsAnEvictedNewcomer(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		gateway := f.impair(f.getFarthest())[0]
		f.stopNode(gateway, false)
		newcomer := f.admitAtKey()
		f.startNode(newcomer)
		f.require(f.waitUntil(f.networkFile.DepartureTimeout(), 10*time.Millisecond, newcomer.isVoting), "%v does not vote", newcomer)
		f.stopNode(newcomer, false)
		f.waitForEvictions(f.nearest[0], []*member{newcomer})
		f.addFilter(wire.MethodCompareTombstones, func(packet *simnet.Packet, _, receiver *member) {
			if receiver == gateway {
				packet.Delay += time.Second
			}
		})
		f.startNode(gateway)
		f.require(f.waitUntil(time.Minute, 10*time.Millisecond, func() bool {
			return gateway.isServing() && !strings.HasPrefix(gateway.run.node.GetStatus().NotVotingReason, api.ReasonNoLease)
		}), "%v has no lease", gateway)
		isRevealed, err := false, errors.New("no result")
		f.callThrough(gateway, func(entry *member, _ *trackedRecord) {
			var listing api.PruneLogListing
			listing, err = entry.run.node.ListPruneLog(api.PruneLogAddress{Member: f.nearest[0].certificate.Position})
			isRevealed = f.getKnownState(gateway, newcomer) != "" ||
				slices.ContainsFunc(listing.UnknownMembers, func(id api.MemberID) bool { return id.Position == newcomer.certificate.Position })
		}, nil)
		f.require(err == nil, "ListPruneLog returned %v", err)
		f.removeFilters()
		f.waitForEvictions(gateway, []*member{newcomer})
		f.require(isRevealed, "%v has a lease, but neither its table nor the listing names the evicted %v", gateway, newcomer)
	})
}

func TestLeaverReportsTheLackOfALease(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		gateway := f.nearest[0]
		f.dropPackets(func(_ *simnet.Packet, sender, receiver *member) bool { return sender == gateway || receiver == gateway })
		f.askToLeave([]*member{gateway})
		for _, expected := range []bool{false, true} {
			f.require(f.waitUntil(2*f.networkFile.LeaseDuration(), 100*time.Millisecond, func() bool {
				status := gateway.run.node.GetStatus()
				return status.State == identity.StateLeaving && status.LacksLease == expected
			}), "%v is not leaving with LacksLease = %t", gateway, expected)
		}
		f.removeFilters()
	})
}

// A full node never ends its catch-up, and so pulls no tombstone.
func TestGatewayWithoutATombstoneAsksTheEvictedNode(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		gateway := f.impair(f.getFarthest())[0]
		f.stopNode(gateway, false)
		newcomer := f.admitAtKey()
		f.startNode(newcomer)
		f.require(f.waitUntil(f.networkFile.DepartureTimeout(), 10*time.Millisecond, newcomer.isVoting), "%v does not vote", newcomer)
		f.stopNode(newcomer, false)
		f.waitForEvictions(f.nearest[0], []*member{newcomer})
		f.addFilter(wire.MethodCompareTombstones, func(packet *simnet.Packet, sender, _ *member) {
			if request, err := wire.Decode[wire.CompareTombstones](packet.Message); packet.Request == nil && sender == gateway && err == nil && len(request.Positions) == 0 {
				packet.Delay += time.Hour
			}
		})
		f.startNode(gateway)
		f.require(f.waitUntil(time.Minute, 10*time.Millisecond, func() bool { return gateway.isServing() && !gateway.run.node.GetStatus().LacksLease }), "%v has no lease", gateway)
		var listing api.PruneLogListing
		var listErr, evictedErr error
		f.callThrough(gateway, func(entry *member, _ *trackedRecord) {
			listing, listErr = entry.run.node.ListPruneLog(api.PruneLogAddress{Member: f.nearest[0].certificate.Position})
			_, evictedErr = entry.run.node.ListPruneLog(api.PruneLogAddress{Member: newcomer.certificate.Position})
		}, nil)
		f.require(f.getKnownState(gateway, newcomer) == "", "%v lists %v, expected an outdated table", gateway, newcomer)
		f.require(listErr == nil && len(listing.UnknownMembers) == 1 && listing.UnknownMembers[0].IsEvicted, "ListPruneLog returned %v and %v, expected the evicted %v", listing.UnknownMembers, listErr, newcomer)
		f.require(strings.HasSuffix(fmt.Sprint(evictedErr), wire.StatusNoReply.String()), "ListPruneLog returned %v, expected an unanswered request to %v", evictedErr, newcomer)
		f.removeFilters()
	})
}
