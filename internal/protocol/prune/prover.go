package prune

import (
	"cmp"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/batchhash"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
)

// maxProbeDelay is how long after their arrival small audits wait for an upload's fsync, or for further challenges that
// share their probe.
const maxProbeDelay = 100 * time.Millisecond

// acceptedChallenge is a challenge in the queue.
type acceptedChallenge struct {
	*wire.Challenge
	// index is its index in the request.
	index  int
	group  placement.Group
	job    *readJob
	result *digestSet
}

// HandleChallenges answers the items of wire.MethodChallenge. They are queued together, and share one disk check.
func (s *Service) HandleChallenges(sender *identity.Member, challenges []wire.Challenge) []transport.Message {
	s.awaitGroups(challenges)
	var checkpoints []proof.NotaryCheckpoint
	if s.ListNotaryCheckpoints != nil { // They must precede the view in which the groups are checked.
		checkpoints = s.ListNotaryCheckpoints()
	}
	replies, diskCheck := make([]transport.Message, len(challenges)), s.Store.BeginDiskCheck()
	probeAt := s.Runtime.Now().Add(maxProbeDelay)
	var accepted []*acceptedChallenge
	for index := range challenges {
		current := &acceptedChallenge{Challenge: &challenges[index], index: index}
		status := s.acceptChallenge(sender, current)
		if status == wire.StatusOK {
			accepted, status = append(accepted, current), wire.StatusBusy // A proof replaces it.
		}
		replies[index] = status.NewReply()
	}
	var finished []*acceptedChallenge
	for _, current := range accepted {
		if s.readDigests(current.job, current.result, current.VerifyHashes) {
			finished = append(finished, current)
		}
	}
	if len(finished) > 0 && finished[0].IsUnsurveyed {
		diskCheck.AwaitOtherWrite(probeAt.Sub(s.Runtime.Now()))
	}
	isDiskFailed := len(finished) > 0 && diskCheck.Finish() != nil
	for _, current := range finished {
		if isDiskFailed {
			replies[current.index] = wire.StatusDiskFailed.NewReply()
		} else {
			replies[current.index] = s.signProof(sender, current, proof.SelectLatest(checkpoints, current.Checkpoints))
		}
	}
	return replies
}

// awaitGroups returns once the view has the groups of the challenges without a survey, or after getMaxViewDelay. It takes that wait
// from their timeouts. A displaced member learns of its successor first, and a refusal would cost an exchange of tables and a further challenge.
func (s *Service) awaitGroups(challenges []wire.Challenge) {
	isUnmatched := func(challenge wire.Challenge) bool {
		if !challenge.IsUnsurveyed || len(challenge.Keys) == 0 {
			return false
		}
		_, isSameGroup := s.Membership.GetLocalState().MatchGroup(record.Span(challenge.Keys...), challenge.Group)
		return !isSameGroup
	}
	startedAt, delays := s.Runtime.Now(), sched.Backoff{First: firstBackoff, Max: s.getMaxViewDelay() / 4}
	for remaining := s.getMaxViewDelay(); remaining > 0 && slices.ContainsFunc(challenges, isUnmatched); {
		sched.Sleep(s.Runtime, min(delays.NextDelay(), remaining))
		remaining = s.getMaxViewDelay() - s.Runtime.Now().Sub(startedAt)
	}
	elapsed := s.Runtime.Now().Sub(startedAt)
	for index, challenge := range challenges {
		if challenge.Timeout > 0 {
			challenges[index].Timeout = max(challenge.Timeout-elapsed, 1)
		}
	}
}

// acceptChallenge returns wire.StatusOK once it has queued challenge, whose job the caller must then run.
func (s *Service) acceptChallenge(sender *identity.Member, challenge *acceptedChallenge) (status wire.Status) {
	if len(challenge.Keys) == 0 {
		return wire.StatusMalformed
	}
	keys := record.Span(challenge.Keys...)
	if challenge.group, status = s.checkLocalState(keys, challenge.Group); status != wire.StatusOK {
		if !challenge.IsUnsurveyed {
			s.NoteRefusedChallenge(keys)
		}
		return status
	}
	byteCount := s.measureRecords(challenge.Keys)
	if byteCount > maxChallengeBytes {
		return wire.StatusTooLarge
	}
	timeout := cmp.Or(min(max(challenge.Timeout, 0), maxEstimate), maxEstimate)
	maxDelay := min(s.getMaxQueueDelay(), timeout-s.Store.GetSyncLatency()) // The disk check follows the reads.
	described := readRequest{peer: sender.Position(), nonce: challenge.Nonce, firstKey: keys.First, byteCount: byteCount, isProof: true}
	if challenge.job = s.queue.enqueue(described, min(cmp.Or(challenge.MaxDelay, maxDelay), maxDelay)); challenge.job == nil {
		return wire.StatusBusy
	}
	challenge.job.deadline = min(challenge.job.deadline, s.Runtime.Now().Add(timeout))
	challenge.result = newDigestSet(challenge.Nonce, challenge.Keys)
	if challenge.IsUnsurveyed {
		challenge.result.scattered = s.Store.ListScattered(challenge.Keys)
	}
	if !challenge.VerifyHashes {
		s.sharedReads.addChallenge(challenge.result, s.Runtime.Now())
	}
	return wire.StatusOK
}

// signProof must follow the reads and the disk check of challenge.
func (s *Service) signProof(sender *identity.Member, challenge *acceptedChallenge, checkpoints []proof.NotaryCheckpoint) transport.Message {
	if s.Runtime.Now() >= challenge.job.deadline {
		return wire.StatusBusy.NewReply()
	}
	// Another member may have entered or left the group meanwhile. The commit rule decides whether the proof still counts.
	localState, keys, held := s.Membership.GetLocalState(), record.Span(challenge.Keys...), challenge.result.held
	if status := s.checkVote(localState, keys); status != wire.StatusOK {
		return status.NewReply()
	}
	content := proof.Challenge{
		Network: s.Network.Authority, Pruner: sender.Position(), Group: challenge.group, Nonce: challenge.Nonce, Keys: challenge.Keys,
	}
	signed := proof.Sign(content, localState.Self.Position(), s.Key, held, challenge.result.digests, checkpoints...)
	return wire.Encode(wire.StatusOK, &wire.ChallengeReply{Held: held, Signature: signed.Signature, Checkpoints: checkpoints})
}

// checkLocalState returns the group of keys if it is the group id and this node may give proofs in it.
func (s *Service) checkLocalState(keys record.Range, id placement.GroupID) (placement.Group, wire.Status) {
	localState := s.Membership.GetLocalState()
	group, isSameGroup := localState.MatchGroup(keys, id)
	if !isSameGroup {
		return nil, wire.StatusViewMismatch
	}
	return group, s.checkVote(localState, keys)
}

// checkVote returns wire.StatusOK if this node is in the group of each of keys, and may give proofs there.
func (s *Service) checkVote(localState *membership.LocalState, keys record.Range) wire.Status {
	switch {
	case s.Store.GetFailure() != nil:
		return wire.StatusDiskFailed
	case s.Store.CheckDeviceReads() != nil:
		return wire.StatusCannotProve
	case !localState.MayVote(s.Runtime.Now(), keys):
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

// readDigests runs job, which reads every byte of each record of result that the store holds intact. It returns false if the job was stopped.
// With shouldVerifyHashes it also flags, and leaves out, the copies whose SHA-256 is not their key.
func (s *Service) readDigests(job *readJob, result *digestSet, shouldVerifyHashes bool) (isFinished bool) {
	defer s.sharedReads.removeChallenge(result)
	return s.queue.run(job, func(addProgress func(int) bool) {
		if job.isProof {
			keys, recipients := s.sharedReads.takeScattered(s.Runtime.Now())
			if !s.readFromDevice(keys, recipients, addProgress, func([]int, [][]byte) {}) {
				return
			}
		}
		s.sharedReads.removeChallenge(result)
		keys, resultIndexes := result.listUnread()
		if len(keys) == 0 {
			return
		}
		hasher := batchhash.NewHMAC(job.nonce)
		computeDigests := func(indexes []int, contents [][]byte) {
			for position, digest := range hasher.ComputeSums(contents) {
				index := indexes[position]
				if shouldVerifyHashes && record.ComputeKey(contents[position]) != keys[index] {
					s.Store.VerifyBatch(keys[index : index+1])
					continue
				}
				result.setDigest(resultIndexes[index], digest)
			}
		}
		if job.isProof {
			s.readFromDevice(keys, s.sharedReads.listRecipients(keys), addProgress, computeDigests)
		} else { // A pruner's own digests only verify proofs, so they need not come from the device.
			s.Store.ReadCachedChunks(keys, s.meterChunks(addProgress, computeDigests))
		}
	})
}

// readFromDevice is the only read behind a proof. It cancels the node's audits of keys, and then passes each chunk to visit
// and to recipients, which must have arrived before the call. It returns false if addProgress has stopped it.
func (s *Service) readFromDevice(keys []record.Key, recipients []*digestSet, addProgress func(int) bool, visit func([]int, [][]byte)) bool {
	if len(keys) == 0 {
		return true
	}
	s.AuditRegistry.CancelAudits(keys...)
	shouldContinue := true
	s.Store.ReadChunks(keys, s.meterChunks(func(byteCount int) bool {
		s.provedBytes.Add(int64(byteCount))
		shouldContinue = addProgress(byteCount)
		return shouldContinue
	}, func(indexes []int, contents [][]byte) {
		visit(indexes, contents)
		for _, recipient := range recipients {
			s.sharedReads.shareRecords(recipient, keys, indexes, contents)
		}
	}))
	return shouldContinue
}

// meterChunks returns the visitor of a read that starts now. It calls visit, and reports to the governor and to addProgress.
func (s *Service) meterChunks(addProgress func(int) bool, visit func([]int, [][]byte)) func([]int, [][]byte) bool {
	readStart := s.Runtime.Now()
	return func(indexes []int, contents [][]byte) bool {
		byteCount, readEnd := 0, s.Runtime.Now()
		visit(indexes, contents)
		for _, data := range contents {
			byteCount += len(data)
		}
		s.Governor.ObserveBackgroundRead(readEnd, byteCount, readEnd.Sub(readStart))
		shouldContinue := addProgress(byteCount * cmp.Or(s.sizeMultiplier, 1))
		readStart = s.Runtime.Now()
		return shouldContinue
	}
}

// isFetching reports whether the node is about to fetch keys by itself. In a deferred cell it is not, until a push or the deadline starts the copy.
func (s *Service) isFetching(keys record.Range) bool {
	ledger := &s.Membership.GetLocalState().Ledger
	state := ledger.GetState(keys)
	return !state.IsCompared() && (!state.IsDeferred() || ledger.ListDueKeys(s.Runtime.Now()).Covers(keys))
}

// HandleQueryProver answers one item of wire.MethodQueryProver. It blocks only for request.HoldTime.
func (s *Service) HandleQueryProver(sender *identity.Member, request *wire.QueryProver) transport.Message {
	if !request.Range.IsValid() {
		return wire.StatusMalformed.NewReply()
	}
	described := readRequest{peer: sender.Position(), nonce: request.Nonce, firstKey: request.Range.First, byteCount: int(min(request.Bytes, maxChallengeBytes))}
	if request.Cancel {
		s.queue.cancel(described)
	}
	if _, code := s.checkLocalState(request.Range, request.Group); code != wire.StatusOK {
		if request.IsBlocked {
			s.NoteRefusedChallenge(request.Range)
		}
		return code.NewReply()
	}
	if request.HoldTime > 0 {
		s.queue.holdQuery(described, request)
	}
	status := s.queue.getStatus(described)
	status.Held, status.Fetching = proof.NewBitmap(len(request.Keys)), s.isFetching(request.Range)
	status.SyncTime = s.Store.GetSyncLatency()
	status.FreeBytes = uint32(min(s.Account.GetAvailableBytes(quota.PriorityRepair), record.MaxSize))
	found := make([]record.Entry, 0, 1)
	for index, key := range request.Keys {
		if found = s.Store.AppendEntries(found[:0], record.Span(key), 1); len(found) > 0 && !found[0].Damaged {
			status.Held.Set(index)
		}
	}
	return wire.Encode(wire.StatusOK, &status)
}
