package prune

import (
	"cmp"

	"github.com/fenwick-commons/fenwick/internal/core/batchhash"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
)

// HandleChallenge answers wire.MethodChallenge.
func (s *Service) HandleChallenge(sender *identity.Member, request *wire.Challenge) transport.Message {
	if len(request.Keys) == 0 {
		return wire.StatusMalformed.NewReply()
	}
	keys := record.Span(request.Keys...)
	var checkpoints []proof.NotaryCheckpoint
	if s.ListNotaryCheckpoints != nil { // They must precede the view in which the group is checked.
		checkpoints = s.ListNotaryCheckpoints()
	}
	group, status := s.checkStanding(keys, request.Group)
	if status != wire.StatusOK {
		if !request.IsUnsurveyed {
			s.NoteRefusedChallenge(keys)
		}
		return status.NewReply()
	}
	byteCount := s.measureRecords(request.Keys)
	if byteCount > maxChallengeBytes {
		return wire.StatusTooLarge.NewReply()
	}
	timeout := cmp.Or(min(max(request.Timeout, 0), maxEstimate), maxEstimate)
	deadline := s.Runtime.Now().Add(timeout)
	maxDelay, diskCheck := min(s.getMaxQueueDelay(), timeout), s.Store.BeginDiskCheck()
	described := readRequest{peer: sender.Position(), nonce: request.Nonce, firstKey: keys.First, byteCount: byteCount, isProof: true}
	job := s.queue.enqueue(described, min(cmp.Or(request.MaxDelay, maxDelay), maxDelay))
	if job == nil {
		return wire.StatusBusy.NewReply()
	}
	job.deadline = min(job.deadline, deadline)
	var probeAt sched.Instant
	if request.IsUnsurveyed {
		probeAt = s.probes.reserveProbe(s.Runtime.Now())
	}
	if byteCount <= qos.TurnBytes && s.Runtime.Now() >= probeAt { // A probe would interrupt a longer read, during which some other write usually replaces it.
		diskCheck.StartProbe()
	}
	held, digests, isFinished := s.readDigests(job, request.Keys, request.VerifyHashes)
	if !isFinished {
		return wire.StatusBusy.NewReply()
	}
	if delay := probeAt.Sub(s.Runtime.Now()); delay > 0 {
		sched.Sleep(s.Runtime, delay)
	}
	if diskCheck.Finish() != nil {
		return wire.StatusDiskFailed.NewReply()
	}
	if s.Runtime.Now() >= deadline {
		return wire.StatusBusy.NewReply()
	}
	// Another member may have entered or left the group meanwhile. The commit rule decides whether the proof still counts.
	standing := s.Membership.GetStanding()
	if status := s.checkVote(standing, keys); status != wire.StatusOK {
		return status.NewReply()
	}
	challenge := proof.Challenge{Network: s.Network.Authority, Pruner: sender.Position(), Group: group, Nonce: request.Nonce, Keys: request.Keys}
	signed := proof.Sign(challenge, standing.Self.Position(), s.Key, held, digests, checkpoints...)
	return wire.Encode(wire.StatusOK, &wire.ChallengeReply{
		Held: held, Signature: signed.Signature, Checkpoints: checkpoints, MayGiveReceipt: standing.MayGiveReceipt(s.Runtime.Now(), keys),
	})
}

// checkStanding returns the group of keys if it is the group id and this node may give proofs in it.
func (s *Service) checkStanding(keys record.Range, id placement.GroupID) (placement.Group, wire.Status) {
	standing := s.Membership.GetStanding()
	group, isSameGroup := standing.MatchGroup(keys, id)
	if !isSameGroup {
		return nil, wire.StatusViewMismatch
	}
	return group, s.checkVote(standing, keys)
}

// checkVote returns wire.StatusOK if this node is in the group of each of keys, and may give proofs there.
func (s *Service) checkVote(standing *membership.Standing, keys record.Range) wire.Status {
	switch {
	case s.Store.GetFailure() != nil:
		return wire.StatusDiskFailed
	case s.Store.CheckDeviceReads() != nil:
		return wire.StatusCannotProve
	case !standing.MayVote(s.Runtime.Now(), keys):
		return wire.StatusNotVoting
	default:
		return wire.StatusOK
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

// readDigests runs job, which reads every byte of each of keys that the store holds intact. It returns false if the job was stopped.
// With shouldVerifyHashes it also flags, and leaves out, the copies whose SHA-256 is not their key.
func (s *Service) readDigests(job *readJob, keys []record.Key, shouldVerifyHashes bool) (held proof.Bitmap, digests []proof.Digest, isFinished bool) {
	result := newDigestSet(job.nonce, keys)
	if job.isProof && !shouldVerifyHashes {
		s.sharedReads.addChallenge(result)
		defer s.sharedReads.removeChallenge(result)
	}
	isFinished = s.queue.run(job, func(addProgress func(int) bool) {
		s.sharedReads.removeChallenge(result)
		keys, resultIndexes := result.listUnread()
		if len(keys) == 0 {
			return
		}
		// A pruner's own digests only verify proofs, so they need not come from the device.
		readChunks, recipients := s.Store.ReadCachedChunks, []*digestSet(nil)
		if job.isProof {
			readChunks, recipients = s.Store.ReadChunks, s.sharedReads.beginRead(s.Guard, keys)
		}
		hasher, readStart := batchhash.NewHMAC(job.nonce), s.Runtime.Now()
		readChunks(keys, func(indexes []int, contents [][]byte) bool {
			byteCount, readEnd := 0, s.Runtime.Now()
			for position, digest := range hasher.ComputeSums(contents) {
				index, data := indexes[position], contents[position]
				if byteCount += len(data); shouldVerifyHashes && record.ComputeKey(data) != keys[index] {
					s.Store.VerifyBatch(keys[index : index+1])
					continue
				}
				result.setDigest(resultIndexes[index], digest)
			}
			for _, recipient := range recipients {
				s.sharedReads.shareRecords(recipient, keys, indexes, contents)
			}
			if job.isProof {
				s.provedBytes.Add(int64(byteCount))
			}
			s.Governor.ObserveBackgroundRead(readEnd, byteCount, readEnd.Sub(readStart))
			shouldContinue := addProgress(byteCount * cmp.Or(s.sizeMultiplier, 1))
			readStart = s.Runtime.Now()
			return shouldContinue
		})
	})
	return result.held, result.digests, isFinished
}

// isFetching reports whether the node is about to fetch keys by itself. In a deferred cell it is not, until a push or the deadline starts the copy.
func (s *Service) isFetching(keys record.Range) bool {
	ledger := &s.Membership.GetStanding().Ledger
	state := ledger.GetState(keys)
	return !state.IsCompared() && (!state.IsDeferred() || ledger.ListDueKeys(s.Runtime.Now()).Covers(keys))
}

// HandleQueryProver answers wire.MethodQueryProver. It never blocks.
func (s *Service) HandleQueryProver(sender *identity.Member, request *wire.QueryProver) transport.Message {
	if !request.Range.IsValid() {
		return wire.StatusMalformed.NewReply()
	}
	described := readRequest{peer: sender.Position(), nonce: request.Nonce, firstKey: request.Range.First, byteCount: int(min(request.Bytes, maxChallengeBytes))}
	if request.Cancel {
		s.queue.cancel(described)
	}
	if _, code := s.checkStanding(request.Range, request.Group); code != wire.StatusOK {
		if request.IsBlocked {
			s.NoteRefusedChallenge(request.Range)
		}
		return code.NewReply()
	}
	status := s.queue.getStatus(described)
	status.Held, status.Fetching = proof.NewBitmap(len(request.Keys)), s.isFetching(request.Range)
	status.FreeBytes = uint32(min(s.Account.GetAvailableBytes(quota.PriorityRepair), record.MaxSize))
	found := make([]record.Entry, 0, 1)
	for index, key := range request.Keys {
		if found = s.Store.AppendEntries(found[:0], record.Span(key), 1); len(found) > 0 && !found[0].Damaged {
			status.Held.Set(index)
		}
	}
	return wire.Encode(wire.StatusOK, &status)
}
