package prune

import (
	"crypto/sha256"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

const (
	copyProofDomain = "fenwick copy proof v1\x00"
	// maxCopyProofCount is the most keys in one request.
	maxCopyProofCount = 256
	// After copyReadTimeout a member replies with what it has read.
	copyReadTimeout = checkRoundTimeout * 3 / 4
)

// computeCopyProof returns wire.ProveCopiesReply.Hash. digests is parallel to statuses.
func computeCopyProof(checker, prover placement.Position, statuses []byte, digests []proof.Digest) proof.Digest {
	message := slices.Concat([]byte(copyProofDomain), checker[:], prover[:], statuses)
	for index, status := range statuses {
		if wire.Status(status) == wire.StatusOK {
			message = append(message, digests[index][:]...)
		}
	}
	return sha256.Sum256(message)
}

// HandleProveCopies answers wire.MethodProveCopies.
func (s *Service) HandleProveCopies(sender *identity.Member, request *wire.ProveCopies) transport.Message {
	keyCount := len(request.Keys)
	if keyCount == 0 || keyCount > maxCopyProofCount || len(request.Groups) != keyCount {
		return wire.StatusMalformed.NewReply()
	}
	statuses := make([]wire.Status, keyCount)
	var acceptedKeys []record.Key
	for index, key := range request.Keys {
		if _, statuses[index] = s.checkLocalState(record.Span(key), request.Groups[index]); statuses[index] == wire.StatusOK {
			acceptedKeys = append(acceptedKeys, key)
		} else {
			s.NoteRefusedChallenge(record.Span(key))
		}
	}
	result, unreadStatus := s.readCopies(sender, newDigestSet(request.Nonce, acceptedKeys), request.VerifyHashes)
	localState, now, digests := s.Membership.GetLocalState(), s.Runtime.Now(), make([]proof.Digest, keyCount)
	reply := wire.ProveCopiesReply{MayGiveReceipt: proof.NewBitmap(keyCount)}
	for index, key := range request.Keys {
		status, keys := statuses[index], record.Span(key)
		_, isSameGroup := localState.MatchGroup(keys, request.Groups[index])
		if acceptedIndex, isAccepted := slices.BinarySearchFunc(acceptedKeys, key, record.Key.Compare); isAccepted {
			if !isSameGroup { // It has changed during the read. A proof without a receipt would show the record as not saved.
				status = wire.StatusViewMismatch
			} else if status = s.checkVote(localState, keys); status == wire.StatusOK && !result.held.Get(acceptedIndex) {
				status = unreadStatus
			}
			digests[index] = result.digests[acceptedIndex]
		}
		if isSameGroup && localState.MayGiveReceipt(now, keys) {
			reply.MayGiveReceipt.Set(index)
		}
		reply.Statuses = append(reply.Statuses, byte(status))
	}
	reply.Hash = computeCopyProof(sender.Position(), localState.Self.Position(), reply.Statuses, digests)
	return wire.Encode(wire.StatusOK, &reply)
}

// readCopies returns the digests of those keys of requested that it has read from a working disk, and the status of the others.
func (s *Service) readCopies(sender *identity.Member, requested *digestSet, shouldVerifyHashes bool) (*digestSet, wire.Status) {
	if len(requested.keys) == 0 {
		return requested, wire.StatusNotHeld
	}
	byteCount, diskCheck := s.measureRecords(requested.keys), s.Store.BeginDiskCheck()
	if byteCount > maxChallengeBytes {
		return requested, wire.StatusTooLarge
	}
	described := readRequest{peer: sender.Position(), nonce: requested.nonce, firstKey: requested.keys[0], byteCount: byteCount, isProof: true}
	job := s.queue.enqueue(described, min(s.getMaxQueueDelay(), copyReadTimeout))
	if job == nil {
		return requested, wire.StatusBusy
	}
	job.deadline = min(job.deadline, s.Runtime.Now().Add(copyReadTimeout))
	isFinished := s.readDigests(job, requested, shouldVerifyHashes)
	switch {
	case requested.held.Count() > 0 && diskCheck.Finish() != nil:
		return newDigestSet(requested.nonce, requested.keys), wire.StatusDiskFailed
	case !isFinished:
		return requested, wire.StatusBusy
	}
	return requested, wire.StatusNotHeld
}
