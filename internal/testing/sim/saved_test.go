package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// checkAfterUnconfirmedTakeOver cuts off a newcomer and 4 members at its take-over. All 5 store and prove a record, but only 4 may give a receipt.
func (s *simulation) checkAfterUnconfirmedTakeOver() {
	s.startNetworkAt(placement.SpreadPositions(12), time.Minute)
	tracked := s.createRecordNear(s.members[:groupSize])
	nearest := s.listNearest(tracked.Key, s.members)
	newcomer := s.admitMember(placement.Position(tracked.Key))
	side, isCut := s.impair(append(slices.Clone(nearest[:writeQuorum-1]), newcomer)...), false
	s.dropPackets(func(packet *simnet.Packet, sender, receiver *member) bool {
		if !isCut && packet.Request == nil && getMethod(packet) == wire.MethodGossip && sender == newcomer {
			gossip, err := wire.Decode[wire.Gossip](packet.Message)
			isCut = err == nil && slices.ContainsFunc(gossip.Members, func(announced identity.Member) bool {
				return announced.Position() == newcomer.certificate.Position && (len(announced.Reach) > 0 || announced.State == identity.StateActive)
			})
		}
		return isCut && slices.Contains(side, sender) != slices.Contains(side, receiver)
	})
	expectSaved := func(expected bool) {
		s.callThrough(newcomer, func(entry *member, tracked *trackedRecord) {
			if check := entry.run.node.CheckCopies([]record.Key{tracked.Key})[0]; len(check.Provers) < writeQuorum || check.Saved != expected {
				s.fail(checkScript, "the check has %d provers and saved = %v, expected at least %d and %v", len(check.Provers), check.Saved, writeQuorum, expected)
			}
		}, tracked)
	}
	s.startNode(newcomer)
	s.waitUntil(s.networkFile.DepartureTimeout(), 10*time.Millisecond, func() bool { return isCut })
	newcomer.run.process.Go(func() { s.writeRecord(newcomer, tracked) })
	s.sleep(300 * time.Millisecond)
	// The write may first wait for a forwarder that is cut off.
	s.waitUntil(2*time.Second, 10*time.Millisecond, func() bool {
		s.inspectSyncedDisks()
		return len(s.listHolders(tracked.Key)) >= writeQuorum
	})
	s.sleep(10 * time.Millisecond)
	expectSaved(false)
	s.round.filters = nil
	s.checkConvergence()
	expectSaved(true)
}

func TestUnconfirmedProverDoesNotMakeRecordSaved(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, (*simulation).checkAfterUnconfirmedTakeOver)
}
