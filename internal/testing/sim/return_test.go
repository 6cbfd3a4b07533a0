package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestSlowReturnTakesStaleCellsOver(t *testing.T) {
	t.Parallel()
	for name, isGroupComplete := range map[string]bool{"complete group": true, "silent member": false} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			returner, successor := f.nearest[0], f.nearest[groupSize]
			// The missed record is small, and has the same displaced member as the saved one.
			missed := record.New(nil)
			for index := 0; !slices.Equal(f.listNearest(missed.Key, f.members)[:groupSize+1], f.nearest[:groupSize+1]); index++ {
				missed = record.New(fmt.Append(nil, index))
			}
			f.evictMember(returner)
			f.callThrough(f.nearest[0], f.writeRecord, f.trackRecord(missed))
			f.networkFile.RepairDelayBytes = 1
			if !isGroupComplete {
				f.dropRequests(wire.MethodSummarize, func(sender, receiver *member) bool { return sender == returner && receiver == f.nearest[0] })
			}
			f.dropRequests(wire.MethodList, func(sender, _ *member) bool { return sender == returner })
			f.startNode(returner)
			isPruned := f.waitUntil(time.Minute, time.Second, func() bool { return !successor.disk.keys[f.saved.Key] })
			f.require(isPruned == isGroupComplete, "the successor has pruned the record = %t, expected %t", isPruned, isGroupComplete)
			f.require(f.getKnownState(returner, returner) == identity.StateJoining, "%v is no longer joining, although it lacks a record", returner)
			f.setActive(returner, true)
			f.requireVote(returner, false, duplicateReceiptVote, proofVote)
			f.round.filters = nil
			f.checkConvergence()
			f.requireVote(returner, true, proofVote)
		})
	}
}

func TestNewcomerDefersTheShareOfAStalledNewcomer(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "stalled comparisons", guardMemberCount, func(f *guardFixture) {
		f.networkFile.RepairDelayBytes = 1
		for range 4 * guardMemberCount {
			f.callThrough(f.nearest[0], f.writeRecord, f.createRecord())
		}
		holders := []placement.Position{}
		stalled, newcomer := f.admitMember(placement.Position{0x01}), f.admitMember(placement.Position{0x31})
		for _, m := range f.members {
			holders = append(holders, m.certificate.Position)
		}
		future := placement.NewRingOf(holders).FindResponsibility(newcomer.certificate.Position)
		// A newcomer copies an empty piece instead of deferring it.
		founders := placement.NewRingOf(holders[:guardMemberCount])
		share := founders.WithHolder(newcomer.certificate.Position, "").FindResponsibility(newcomer.certificate.Position).Subtract(future)
		for futureCell := range placement.NewRingOf(holders).SplitCells(share) {
			for piece := range founders.SplitCells(record.RangeSet{futureCell.Range}) {
				tracked := f.createRecord()
				for !piece.Range.Contains(tracked.Key) || len(tracked.Data) == 0 {
					tracked = f.createRecord()
				}
				f.callThrough(f.nearest[0], f.writeRecord, tracked)
			}
		}
		f.addFilter(wire.MethodSummarize, func(packet *simnet.Packet, sender, _ *member) {
			if request, err := wire.Decode[wire.Summarize](packet.Message); err == nil && packet.Request == nil {
				packet.IsDropped = slices.ContainsFunc(request.Queries, func(query wire.SummaryQuery) bool {
					return sender == stalled || sender == newcomer && query.PartCount > 0 && !future.Covers(query.Range)
				})
			}
		})
		f.startNode(stalled)
		f.sleep(time.Second)
		f.startNode(newcomer)
		f.sleep(2 * f.networkFile.LeaseDuration())
		status := newcomer.run.node.GetStatus()
		expected := status.Responsibility.Subtract(future)
		f.require(status.State == identity.StateActive && len(expected) > 0 && slices.Equal(status.Deferred, expected),
			"%v is %s and defers %v, expected active and %v", newcomer, status.State, status.Deferred, expected)
		f.pauseBriefly(stalled)
		f.require(newcomer.run.node.GetStatus().Synchronized, "a repair is due on %v after a pause of %v", newcomer, stalled)
	})
}

func TestReturnerAnnouncesItsCellsAfterFewRoundTrips(t *testing.T) {
	t.Parallel()
	const roundTrip, maxRoundTripCount = 80 * time.Millisecond, 7
	runGuardTest(t, "intact disk", guardMemberCount, func(f *guardFixture) {
		returner, successor := f.nearest[0], f.nearest[groupSize]
		f.sleep(2 * f.networkFile.LeaseDuration())
		f.evictMember(returner)
		f.network.Conditions = simnet.Conditions{Delay: roundTrip / 2}
		f.startNode(returner)
		startedAt := f.scheduler.Now()
		f.waitUntil(time.Minute, time.Millisecond, func() bool { return f.getKnownState(successor, returner) == identity.StateActive })
		elapsed := f.scheduler.Now() - startedAt
		f.logEvent("the return took %v", elapsed)
		f.require(elapsed <= maxRoundTripCount*roundTrip, "the return took %v, expected at most %d round trips of %v", elapsed, maxRoundTripCount, roundTrip)
	})
}

func TestEveryRingKeepsAFullGroup(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startRound()
		s.drawSettings()
		s.networkFile.Hour, s.networkFile.RingCount = identity.Duration(time.Minute), 2
		admitOnRings := func(prefixes ...uint32) *member {
			m := s.impair(s.admitMember(s.drawBytes()))[0]
			m.certificate = m.certificate.AssignRings(s.authority, placement.NewRingPrefixes(prefixes))
			m.ringPositions = m.certificate.GetRingPositions()
			return m
		}
		for index := range uint32(groupSize) {
			admitOnRings(index<<29+1, index<<29+1)
		}
		small := []*member{admitOnRings(1<<28, 0), admitOnRings(5<<28, 0)}
		s.startFounders()
		s.checkConvergence()
		for range 20 {
			s.callThrough(small[0], s.writeRecord, s.createRecord())
		}
		if err := s.members[0].run.node.StartLeave(); !errors.Is(err, api.ErrRefused) {
			s.fail(checkScript, "the leave of the seventh member of a ring returned %v, expected %v", err, api.ErrRefused)
		}
		s.stopNode(s.members[0], false)
		s.sleep(2 * s.networkFile.DepartureTimeout())
		s.waitForActiveCount(small, groupSize+len(small))
		s.startNode(s.members[0])
		s.startNode(admitOnRings(0, 1<<28))
		s.askToLeave([]*member{s.members[0], small[0]})
		s.checkConvergence()
	})
}
