package prune

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/batchhash"
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/proof"
	"github.com/fenwick-commons/fenwick/internal/qos"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const busyRetryDelay = 100 * time.Millisecond

// HandleChallenge answers wire.MethodChallenge.
func (s *Service) HandleChallenge(sender *identity.Member, request *wire.Challenge) transport.Message {
	if len(request.Keys) == 0 {
		return wire.StatusMalformed.NewReply()
	}
	keys := record.Span(request.Keys...)
	if _, status := s.checkStanding(keys, request.Group); status != wire.StatusOK {
		s.NoteRefusedChallenge(keys)
		return status.NewReply()
	}
	byteCount := s.measureRecords(request.Keys)
	if byteCount > maxChallengeBytes {
		return wire.StatusTooLarge.NewReply()
	}
	var held proof.Bitmap
	var digests []proof.Digest
	flow, diskCheck := qos.Flow{Class: qos.ClassAudit, Peer: sender.Position()}, s.Store.BeginDiskCheck()
	if !s.Governor.Run(flow, byteCount, s.Network.ProofLifetime()/2, func() {
		diskCheck.StartProbe()
		if request.VerifyHashes {
			s.Store.VerifyBatch(request.Keys)
		}
		s.Guard.CancelAudits(request.Keys...)
		held, digests = s.computeDigests(request.Nonce, request.Keys)
	}) {
		return wire.Encode(wire.StatusBusy, &wire.Busy{RetryAfter: busyRetryDelay})
	}
	s.provedBytes.Add(int64(byteCount))
	if diskCheck.Finish() != nil {
		return wire.StatusDiskFailed.NewReply()
	}
	group, status := s.checkStanding(keys, request.Group)
	if status != wire.StatusOK {
		return status.NewReply()
	}
	standing := s.Membership.GetStanding()
	challenge := proof.Challenge{Network: s.Network.Authority, Pruner: sender.Position(), Group: group, Nonce: request.Nonce, Keys: request.Keys}
	signed := proof.Sign(challenge, standing.Self.Position(), s.Key, held, digests)
	return wire.Encode(wire.StatusOK, &wire.ChallengeReply{
		Held: held, Signature: signed.Signature, Fetching: !standing.Ledger.GetState(keys).IsCompared(), MayGiveReceipt: standing.MayGiveReceipt(s.Runtime.Now(), keys),
	})
}

// checkStanding returns the group of keys if it is the group id and this node may give proofs in it.
func (s *Service) checkStanding(keys record.Range, id placement.GroupID) (placement.Group, wire.Status) {
	standing := s.Membership.GetStanding()
	switch group, isSameGroup := standing.MatchGroup(keys, id); {
	case !isSameGroup:
		return nil, wire.StatusViewMismatch
	case s.Store.GetFailure() != nil:
		return nil, wire.StatusDiskFailed
	case !standing.MayVote(s.Runtime.Now(), keys):
		return nil, wire.StatusNotVoting
	default:
		return group, wire.StatusOK
	}
}

// measureRecords returns an upper bound of the stored size of ascending keys. It is exact unless they are dense in the store.
func (s *Service) measureRecords(keys []record.Key) int {
	count, byteCount := s.Store.CountRange(record.Span(keys...))
	if count <= int64(2*len(keys)) && byteCount <= maxChallengeBytes {
		return int(byteCount)
	}
	byteCount = 0
	for _, key := range keys {
		_, size := s.Store.CountRange(record.Span(key))
		byteCount += size
	}
	return int(byteCount)
}

// computeDigests reads every byte of each of keys that the store holds intact.
func (s *Service) computeDigests(nonce proof.Nonce, keys []record.Key) (proof.Bitmap, []proof.Digest) {
	held, digests, hasher := proof.NewBitmap(len(keys)), make([]proof.Digest, len(keys)), batchhash.NewHMAC(nonce)
	s.Store.ReadChunks(keys, func(indexes []int, contents [][]byte) bool {
		for position, digest := range hasher.ComputeSums(contents) {
			held.Set(indexes[position])
			digests[indexes[position]] = digest
		}
		return true
	})
	return held, digests
}
