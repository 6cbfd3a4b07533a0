package coordinator

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
)

// hintTimeout bounds the delivery of one hint.
const hintTimeout = 4 * time.Second

// HintSender tells members which writes they have missed.
type HintSender struct {
	*Config
	mutex sync.Mutex // protects missedWrites
	// missedWrites has the hints to send.
	missedWrites []missedWrites
}

// missedWrites has the keys of the writes that one member did not confirm, and has not been told about.
type missedWrites struct {
	position placement.Position
	keys     record.RangeSet
}

// observeMissedWrites returns an observer of the replies to a write of key, which has a hint sent to each member that missed it.
func (s *HintSender) observeMissedWrites(key record.Key) func(rpc.Reply) {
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
func (s *HintSender) noteMissedWrites(position placement.Position, keys ...record.Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.missedWrites, func(missed missedWrites) bool { return missed.position == position })
	if index < 0 {
		index, s.missedWrites = len(s.missedWrites), append(s.missedWrites, missedWrites{position: position})
		s.HintSignal.Notify()
	}
	s.missedWrites[index].keys = replica.AddHintedKeys(s.missedWrites[index].keys, keys, s.Network.GetRingCount(), wire.MaxRangeCount)
}

// SendHints tells each member that missed a write. A member that stays silent is asked in one round of eight.
func (s *HintSender) SendHints() {
	s.mutex.Lock()
	hints := s.missedWrites
	s.missedWrites = nil
	s.mutex.Unlock()
	for _, hint := range hints {
		switch member := s.Membership.GetLocalState().GetMember(hint.position); {
		case member == nil:
		case !s.isLikelyToAnswer(member) && sched.DrawInt(s.Runtime, 8) > 0:
			s.noteMissedWrites(hint.position, hint.keys...)
		default:
			s.Client.Send(member, transport.ClassControl, wire.Encode(wire.MethodHintRepair, &hint.keys), hintTimeout, func(reply rpc.Reply) {
				if isMissed(reply) {
					s.noteMissedWrites(hint.position, hint.keys...)
				}
			})
		}
	}
}

// isLikelyToAnswer sends nothing.
func (s *HintSender) isLikelyToAnswer(member *identity.Member) bool {
	isStalled, isHeard := s.Client.PeekHealth(member)
	return s.Client.IsConnected(member) && (isHeard || !isStalled)
}
