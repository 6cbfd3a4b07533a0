package coordinator

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
)

// A "not found" takes the answers of about 14 members, and in a large network a handshake with each. So the first member that votes absent
// collects the signed misses of the others. A read asks every member whose miss it does not get, so that relay can delay a read,
// but neither forge a vote nor hide a holder. See journal/decisions/cold-connections.md.

// minRelayTargetCount is the number of handshakes that are worth a further round trip and the signatures.
const minRelayTargetCount = 4

// getMissTimeout returns the longest time for which a relay waits for misses.
func (s *Reader) getMissTimeout() time.Duration {
	return max(minDialHedgeDelay, s.hedgeDelay.getUpperBound(objectionDeviationCount), 2*s.Client.GetBaseRoundTrip())
}

// chooseRelayTargets returns the members to ask through a relay, or nil. unasked are those of the group without a request.
func (r *readAttempt) chooseRelayTargets(unasked []*identity.Member) []*identity.Member {
	s := r.service
	if !s.Options.AlwaysRelayMisses && r.view.Ring.Len() <= forwardingMemberCount {
		return nil
	}
	targets := slices.DeleteFunc(r.view.ListNearby(r.key, r.group), func(member *identity.Member) bool {
		isAsked := r.group.Contains(member.Position()) && !slices.Contains(unasked, member)
		return isAsked || s.Client.IsConnected(member) && !s.Options.AlwaysRelayMisses
	})
	if len(targets) < minRelayTargetCount {
		return nil
	}
	return targets
}

// collectMisses gets misses through relay, once per attempt, and returns the members of unasked that still need a request.
func (r *readAttempt) collectMisses(relay *identity.Member, unasked []*identity.Member) []*identity.Member {
	s := r.service
	if r.hasAskedRelay || relay.Position() == r.view.Self.Position() {
		return unasked
	}
	r.hasAskedRelay = true
	targets := r.chooseRelayTargets(unasked)
	if targets == nil {
		return unasked
	}
	// The connected members of the group answer meanwhile.
	unasked = slices.DeleteFunc(unasked, func(member *identity.Member) bool {
		isDirect := !slices.Contains(targets, member)
		if isDirect {
			r.send(member)
		}
		return isDirect
	})
	request := wire.CollectMisses{Query: wire.MissQuery{Key: r.key, Group: r.group.ComputeID()}}
	s.Runtime.FillRandom(request.Query.Nonce[:])
	for _, target := range targets {
		request.Targets = append(request.Targets, target.Position())
	}
	startedAt, fanout := s.Runtime.Now(), s.Client.NewFanout(transport.ClassRead, RequestTimeout)
	fanout.Send(relay, wire.Encode(wire.MethodCollectMisses, &request))
	reply, ok := fanout.ReceiveUnlessStalled(2 * s.getMissTimeout())
	// A slow relay must not shorten the wait for objections.
	r.deadline = r.deadline.Add(s.Runtime.Now().Sub(startedAt))
	if !ok {
		return unasked
	}
	misses, _ := rpc.Decode[[]wire.SignedMiss](reply)
	if misses == nil {
		return unasked
	}
	for _, target := range targets {
		if status, isValid := findValidMiss(*misses, target, &request.Query, s.Network.Authority); isValid {
			s.recordReply(&r.attempt, rpc.Reply{Peer: target, Message: status.NewReply()})
			r.relayedMembers = append(r.relayedMembers, target)
		}
	}
	return slices.DeleteFunc(unasked, r.hasRelayedMiss)
}

func (r *readAttempt) hasRelayedMiss(member *identity.Member) bool {
	return slices.Contains(r.relayedMembers, member)
}

// findValidMiss returns the status that member has signed for query, if its first entry in misses is such a signature.
func findValidMiss(misses []wire.SignedMiss, member *identity.Member, query *wire.MissQuery, authority identity.PublicKey) (wire.Status, bool) {
	index := slices.IndexFunc(misses, func(miss wire.SignedMiss) bool { return miss.Signer == member.Position() })
	if index < 0 {
		return 0, false
	}
	miss := misses[index]
	return miss.Status, replica.IsMiss(miss.Status) && member.Certificate.PublicKey.Verify(query.BuildMessage(authority, miss.Status), miss.Signature)
}

// HandleCollectMisses answers wire.MethodCollectMisses. It asks only the targets near the key that need no handshake.
func (s *Reader) HandleCollectMisses(request *wire.CollectMisses) transport.Message {
	view, timeout := s.Membership.GetLocalState().View, s.getMissTimeout()
	fanout, query := s.Client.NewFanout(transport.ClassRead, RequestTimeout), wire.Encode(wire.MethodSignMiss, &request.Query)
	for _, member := range view.ListNearby(request.Query.Key, view.Ring.FindGroup(request.Query.Key)) {
		if slices.Contains(request.Targets, member.Position()) && s.Client.IsConnected(member) && !s.Client.GetHealth(member).IsStalled {
			fanout.Send(member, query)
		}
	}
	startedAt := s.Runtime.Now()
	misses := []wire.SignedMiss{}
	for deadline := startedAt.Add(timeout); ; {
		reply, ok := fanout.Receive(deadline.Sub(s.Runtime.Now()))
		if !ok {
			return wire.Encode(wire.StatusOK, &misses)
		}
		if miss, _ := rpc.Decode[wire.SignedMiss](reply); miss != nil && miss.Signer == reply.Peer.Position() {
			misses = append(misses, *miss)
		}
		// The last ones may be paused, and the reader will wait for those itself.
		if now := s.Runtime.Now(); fanout.CountPending() <= quorum.MaxMissing {
			deadline = min(deadline, now.Add(max(now.Sub(startedAt)/2, minHedgeDelay)))
		}
	}
}
