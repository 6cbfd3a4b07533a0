package sim

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// catchUpSourceCount is the fewest peers with which a node can reconcile a cell.
const catchUpSourceCount = 3

// observedChallenge is a challenge as it crossed the network.
type observedChallenge struct {
	pruner *member
	sentAt time.Duration
	// provers has, for each key, the members whose genuine proof has reached the pruner.
	provers map[record.Key][]*member
	// inTransit has the keys of each genuine proof that has been sent.
	inTransit map[*simnet.Packet][]record.Key
}

// observeSend checks every vote at the moment at which it is sent.
func (s *simulation) observeSend(packet *simnet.Packet) {
	sender := s.membersByKey[packet.From]
	if packet.Request == nil {
		if getMethod(packet) == wire.MethodChallenge {
			s.observeChallenge(sender, packet)
		}
		return
	}
	deliveredAt, isVoteRequest := s.deliveryTimes[packet.Request]
	delete(s.deliveryTimes, packet.Request)
	isForged := s.forgingMember == sender
	if s.forgingMember = nil; !isVoteRequest || isForged {
		return
	}
	s.inspectSyncedDisks()
	status, request := wire.Status(packet.Message.Kind), packet.Request.Message
	switch method := getMethod(packet); {
	case method == wire.MethodWrite && status == wire.StatusOK:
		if write, err := wire.Decode[wire.Write](request); err == nil && (write.Mode == wire.WriteDirect || write.Mode == wire.WriteTagged) {
			s.counts["receipts"]++
			s.checkPossession(CheckDurableReceipt, sender, write.Key, deliveredAt)
		}
	case method == wire.MethodChallenge && status == wire.StatusOK:
		s.checkProofs(sender, packet, deliveredAt)
	case method == wire.MethodRead && status == wire.StatusAbsent:
		if read, err := wire.Decode[wire.Read](request); err == nil {
			s.checkAbsentVote(sender, read.Key, deliveredAt)
		}
	case isSignedAbsentVote(request, packet.Message):
		if query, err := wire.Decode[wire.MissQuery](request); err == nil {
			s.counts["signed absent votes"]++
			s.checkAbsentVote(sender, query.Key, deliveredAt)
		}
	}
}

// isSignedAbsentVote reports whether request is of wire.MethodSignMiss, and reply an absent vote.
func isSignedAbsentVote(request, reply transport.Message) bool {
	if wire.Method(request.Kind) != wire.MethodSignMiss || wire.Status(reply.Kind) != wire.StatusOK {
		return false
	}
	miss, err := wire.Decode[wire.SignedMiss](reply)
	return err == nil && miss.Status == wire.StatusAbsent
}

func (s *simulation) observeChallenge(pruner *member, packet *simnet.Packet) {
	for _, challenge := range listChallenges(packet.Message) {
		if s.challenges[challenge.Nonce] == nil {
			pruner.run.hasChallenged = true
			s.challenges[challenge.Nonce] = &observedChallenge{
				pruner: pruner, sentAt: packet.SentAt, provers: map[record.Key][]*member{}, inTransit: map[*simnet.Packet][]record.Key{},
			}
		}
	}
}

// listChallenges returns the items of request, or none unless it is a well-formed request of wire.MethodChallenge.
func listChallenges(request transport.Message) []wire.Challenge {
	list, err := wire.Decode[wire.List[wire.Challenge]](request)
	if wire.Method(request.Kind) != wire.MethodChallenge || err != nil {
		return nil
	}
	return list.Items
}

func (s *simulation) observeDelivery(packet *simnet.Packet) {
	method, sender, receiver := getMethod(packet), s.membersByKey[packet.From], s.membersByKey[packet.To]
	switch {
	case packet.Request == nil:
		if method == wire.MethodWrite || method == wire.MethodChallenge || method == wire.MethodRead || method == wire.MethodSignMiss {
			s.deliveryTimes[packet] = s.scheduler.Now()
		}
	case method == wire.MethodSummarize:
		if wire.Status(packet.Message.Kind) == wire.StatusOK && packet.Request.SentAt >= receiver.run.catchUpStart {
			receiver.run.summarySources[sender] = true
		}
	case method == wire.MethodChallenge:
		for _, request := range listChallenges(packet.Request.Message) {
			if challenge := s.challenges[request.Nonce]; challenge != nil && challenge.pruner == receiver {
				challenge.addProver(sender, challenge.inTransit[packet])
			}
		}
	}
}

func (c *observedChallenge) addProver(prover *member, keys []record.Key) {
	for _, key := range keys {
		if !slices.Contains(c.provers[key], prover) {
			c.provers[key] = append(c.provers[key], prover)
		}
	}
}

// checkProofs checks packet, a reply to a list of challenges that has wire.StatusOK.
func (s *simulation) checkProofs(prover *member, packet *simnet.Packet, deliveredAt time.Duration) {
	challenges, requestErr := wire.Decode[wire.List[wire.Challenge]](packet.Request.Message)
	replies, replyErr := wire.DecodeReplies(packet.Message)
	switch {
	case requestErr != nil || replyErr != nil:
		s.fail(CheckPossession, "%v sent proofs, but the request has error %v and the reply has error %v", prover, requestErr, replyErr)
	case len(replies) != len(challenges.Items):
		s.fail(CheckPossession, "%v sent %d replies to %d challenges", prover, len(replies), len(challenges.Items))
	default:
		for index, reply := range replies {
			if wire.Status(reply.Kind) == wire.StatusOK {
				s.checkProof(prover, packet, challenges.Items[index], reply, deliveredAt)
			}
		}
	}
}

// checkProof checks message, the part of packet that answers request.
func (s *simulation) checkProof(prover *member, packet *simnet.Packet, request wire.Challenge, message transport.Message, deliveredAt time.Duration) {
	reply, err := wire.Decode[wire.ChallengeReply](message)
	if err != nil {
		s.fail(CheckPossession, "%v sent a malformed proof: %v", prover, err)
		return
	}
	s.counts["proofs"]++
	prover.lastProofReceiver = s.membersByKey[packet.To]
	for index, key := range request.Keys {
		if !reply.Held.Get(index) {
			continue
		}
		s.checkPossession(CheckPossession, prover, key, deliveredAt)
		if challenge := s.challenges[request.Nonce]; challenge != nil {
			challenge.inTransit[packet] = append(challenge.inTransit[packet], key)
		}
	}
}

// checkPossession checks that voter, which is sending a receipt or a proof, had a synced and intact copy after deliveredAt.
func (s *simulation) checkPossession(check Check, voter *member, key record.Key, deliveredAt time.Duration) {
	if !voter.hasHeldSince(key, deliveredAt) {
		s.fail(check, "%v vouched for %.8s without a synced and intact copy", voter, key)
	}
	voter.votes[key] = append(voter.votes[key], interval{deliveredAt, s.scheduler.Now()})
	s.checkCaughtUp(voter, key, deliveredAt)
}

// hasHeldSince reports whether m's disk had a synced and intact copy of key at any time since start.
func (m *member) hasHeldSince(key record.Key, start time.Duration) bool {
	return m.disk.keys[key] || m.missingSince[key] >= start
}

func (s *simulation) checkCaughtUp(voter *member, key record.Key, deliveredAt time.Duration) {
	if run := voter.run; deliveredAt >= run.catchUpStart && len(run.summarySources) < catchUpSourceCount {
		s.fail(CheckCatchUp, "%v voted on %.8s after reconciling with %d peers since %v", voter, key, len(run.summarySources), run.catchUpStart)
	}
}

// checkAbsentVote checks that voter has caught up on the records that were saved before it started.
// A forged claim about key can defeat a correct catch-up.
func (s *simulation) checkAbsentVote(voter *member, key record.Key, deliveredAt time.Duration) {
	s.counts["absent votes"]++
	s.checkCaughtUp(voter, key, deliveredAt)
	tracked := s.recordsByKey[key]
	switch {
	case tracked == nil || !tracked.isSavedBefore(min(voter.run.catchUpStart, deliveredAt)):
	case s.hasForgedClaim(key):
		s.useExemption(exemptAbsentVote)
	default:
		s.fail(CheckCatchUp, "%v, which returned at %v, voted %.8s absent; it was saved at %v and is on %v", voter, voter.run.catchUpStart, key, tracked.savedAt, s.listHolders(key))
	}
}
