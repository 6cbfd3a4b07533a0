package replication

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// maxHintedRangeCount bounds the hints of all entry nodes together. A node of the target network misses about 1,700 writes before it is evicted.
const maxHintedRangeCount = 4096

// missedWrites has the keys of the writes that one member did not confirm, and has not been told about.
type missedWrites struct {
	position placement.Position
	keys     record.RangeSet
}

// observeMissedWrites returns an observer of the replies to a write of key, which has a hint sent to each member that missed it.
func (s *Service) observeMissedWrites(key record.Key) func(rpc.Reply) {
	return func(reply rpc.Reply) {
		if isMissed(reply) {
			s.noteMissedWrites(reply.Peer.Position(), record.Span(key))
		}
	}
}

// isMissed is false if the member has stored the record, cannot store it, or has a comparison ahead of it.
func isMissed(reply rpc.Reply) bool {
	status := reply.GetStatus()
	return status == wire.StatusNoReply || status == wire.StatusBusy || status == wire.StatusNoCredit ||
		status == wire.StatusUnknownPeer || status == wire.StatusIncomplete
}

// noteMissedWrites has a hint for keys sent to the member at position. It never blocks.
func (s *Service) noteMissedWrites(position placement.Position, keys ...record.Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.missedWrites, func(missed missedWrites) bool { return missed.position == position })
	if index < 0 {
		index, s.missedWrites = len(s.missedWrites), append(s.missedWrites, missedWrites{position: position})
		s.missedWriteSignal.Notify()
	}
	s.missedWrites[index].keys = addHintedKeys(s.missedWrites[index].keys, keys, s.Network.GetRingCount(), wire.MaxRangeCount)
}

// addHintedKeys returns a superset of hinted and keys with at most maxCount ranges: single keys while they fit, and then whole rings.
func addHintedKeys(hinted record.RangeSet, keys []record.Range, ringCount, maxCount int) record.RangeSet {
	if len(keys) == 1 && hinted.Covers(keys[0]) {
		return hinted
	}
	if hinted = hinted.Add(keys...); len(hinted) > maxCount {
		return expandToRings(hinted, ringCount)
	}
	return hinted
}

// expandToRings returns the keys of the rings that keys touches.
func expandToRings(keys record.RangeSet, ringCount int) record.RangeSet {
	findRing := func(key record.Key) record.Range {
		return placement.GetRingRange(placement.FindRingIndex(key, ringCount), ringCount)
	}
	rings := make([]record.Range, len(keys))
	for index, part := range keys {
		rings[index] = record.Range{First: findRing(part.First).First, Last: findRing(part.Last).Last}
	}
	return record.RangeSet(nil).Add(rings...)
}

// sendRepairHints tells each member that missed a write. A member that stays silent is asked in one round of eight.
func (s *Service) sendRepairHints() {
	s.mutex.Lock()
	hints := s.missedWrites
	s.missedWrites = nil
	s.mutex.Unlock()
	for _, hint := range hints {
		switch member := s.Membership.GetStanding().GetMember(hint.position); {
		case member == nil:
		case !s.isLikelyToAnswer(member) && sched.DrawInt(s.Runtime, 8) > 0:
			s.noteMissedWrites(hint.position, hint.keys...)
		default:
			s.Client.Send(member, transport.ClassControl, wire.Encode(wire.MethodHintRepair, &hint.keys), 4*maintenanceInterval, func(reply rpc.Reply) {
				if isMissed(reply) {
					s.noteMissedWrites(hint.position, hint.keys...)
				}
			})
		}
	}
}

// isLikelyToAnswer sends nothing.
func (s *Service) isLikelyToAnswer(member *identity.Member) bool {
	isStalled, isHeard := s.Client.PeekHealth(member)
	return s.Client.IsConnected(member) && (isHeard || !isStalled)
}

// HandleHintRepair answers wire.MethodHintRepair, by which an entry node reports that this node missed writes in keys.
func (s *Service) HandleHintRepair(keys *record.RangeSet) transport.Message {
	if !keys.IsValid() || len(*keys) > wire.MaxRangeCount {
		return wire.StatusMalformed.NewReply()
	}
	s.comparisons.requestComparison(*keys)
	return wire.StatusOK.NewReply()
}
