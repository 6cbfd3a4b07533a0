package prune

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/writequorum"
)

const (
	// A check reads checkConcurrency records, and asks checkedMemberCount members, at a time.
	checkConcurrency, checkedMemberCount = 16, 128
	// From the start of a check, reads begin until checkReadStartTimeout and are awaited until checkReadTimeout. Rounds begin until checkRoundStartTimeout.
	checkReadStartTimeout  = 10 * time.Second
	checkReadTimeout       = 20 * time.Second
	checkRoundStartTimeout = 24 * time.Second
	checkRoundTimeout      = 4 * time.Second
	// lateHolderTimeout replaces checkRoundTimeout for a holder that has recently been late, unless a record needs its proof to be saved.
	lateHolderTimeout = 500 * time.Millisecond
	// A record whose group changes or disagrees gets up to maxCheckPassCount challenges. Their delays double from firstCheckRetryDelay.
	maxCheckPassCount    = 6
	firstCheckRetryDelay = 50 * time.Millisecond

	textTimeout      = api.NotCheckedPrefix + "the request timed out"
	textNotVoting    = api.NotCheckedPrefix + "members of the record's close group are catching up or have no lease"
	textViewMismatch = api.NotCheckedPrefix + "the members disagree about the record's close group"
)

// checkedRecord is one record of a check of copies.
type checkedRecord struct {
	size   uint32
	digest proof.Digest
	result api.CopyCheck
	// needsChallenge is true from a successful read until a round in a group that all of its members agree on.
	needsChallenge bool
	// stalledHolders are the members that the latest round did not wait for.
	stalledHolders []*identity.Member
	// hasSkippedHolder is true if the latest round has stopped waiting for a holder after lateHolderTimeout.
	hasSkippedHolder bool
}

// copyCheck is one call of CheckCopies.
type copyCheck struct {
	service   *Service
	nonce     proof.Nonce
	startedAt sched.Instant
	keys      []record.Key    // ascending
	records   []checkedRecord // parallel to keys
	// awaitsLateHolders is false until the challenges of the records that lack only late holders.
	awaitsLateHolders bool
}

// CheckCopies implements api.Node. readRecord supplies the bytes that the proofs are verified against.
func (s *Service) CheckCopies(keys []record.Key, readRecord func(record.Key) ([]byte, error)) []api.CopyCheck {
	c := &copyCheck{service: s, startedAt: s.Runtime.Now(), keys: slices.Compact(slices.SortedFunc(slices.Values(keys), record.Key.Compare))}
	s.Runtime.FillRandom(c.nonce[:])
	c.readRecords(readRecord)
	c.refreshHolders(s.Membership.GetLocalState().View)
	c.challengeUntilAgreed()
	c.waitForStalledHolders()
	c.awaitsLateHolders = true
	c.challengeUntilAgreed()
	results := make([]api.CopyCheck, len(keys))
	for index, key := range keys {
		results[index] = c.findRecord(key).result
	}
	return results
}

func (c *copyCheck) findRecord(key record.Key) *checkedRecord {
	index, _ := slices.BinarySearchFunc(c.keys, key, record.Key.Compare)
	return &c.records[index]
}

func (c *copyCheck) getElapsed() time.Duration { return c.service.Runtime.Now().Sub(c.startedAt) }

func (c *copyCheck) mayStartRound() bool { return c.getElapsed() < checkRoundStartTimeout }

// readRecords sets records. A read that is late does not cost the others their challenges.
func (c *copyCheck) readRecords(readRecord func(record.Key) ([]byte, error)) {
	for _, key := range c.keys {
		c.records = append(c.records, checkedRecord{result: api.CopyCheck{Key: key, Provers: []placement.Position{}, Error: textTimeout}})
	}
	// Each reader ends with nil.
	results, readerCount := sched.NewQueue[*checkedRecord](c.service.Runtime), min(checkConcurrency, len(c.keys))
	var startedCount atomic.Int64
	for range readerCount {
		c.service.Runtime.Go(func() {
			defer results.Push(nil)
			for isBusy := false; !isBusy && c.getElapsed() < checkReadStartTimeout; {
				index := startedCount.Add(1) - 1
				if index >= int64(len(c.keys)) {
					return
				}
				data, err := readRecord(c.keys[index])
				read := &checkedRecord{size: uint32(len(data)), digest: proof.NewDigester(c.nonce).Compute(data), needsChallenge: err == nil}
				read.result = api.CopyCheck{Key: c.keys[index], Provers: []placement.Position{}, NotFound: errors.Is(err, api.ErrNotFound)}
				if err == nil {
					read.result.Error = textTimeout // A round replaces it.
				} else if !read.result.NotFound {
					read.result.Error, read.result.AwaitedMembers = err.Error(), api.ListAwaitedMembers(err)
				}
				results.Push(read)
				isBusy = errors.Is(err, api.ErrBusy)
			}
		})
	}
	for readerCount > 0 {
		switch read, ok := results.Pop(checkReadTimeout - c.getElapsed()); {
		case !ok:
			return
		case read == nil:
			readerCount--
		default:
			*c.findRecord(read.result.Key) = *read
		}
	}
}

func (c *copyCheck) listPending() (pending []record.Entry) {
	for index, current := range c.records {
		if current.needsChallenge {
			pending = append(pending, record.Entry{Key: c.keys[index], Size: current.size})
		}
	}
	return pending
}

// refreshHolders keeps an old failure from excluding a holder, because a round challenges no stalled member.
func (c *copyCheck) refreshHolders(view *membership.View) {
	var holders []placement.Position
	for _, entry := range c.listPending() {
		holders = append(holders, view.Ring.FindGroup(entry.Key)...)
	}
	slices.SortFunc(holders, placement.Position.Compare)
	c.service.Client.RefreshStalled(view.GetMembers(slices.Compact(holders)))
}

// challengeUntilAgreed repeats challengeGroups while the members disagree about a group.
func (c *copyCheck) challengeUntilAgreed() {
	s, delays := c.service, sched.Backoff{First: firstCheckRetryDelay, Max: checkRoundTimeout}
	for passCount := 1; c.challengeGroups(s.Membership.GetLocalState().View) && passCount < maxCheckPassCount && c.mayStartRound(); passCount++ {
		sched.Sleep(s.Runtime, delays.NextDelay())
	}
}

// waitForStalledHolders gives each stalled holder checkRoundTimeout to answer. Afterwards, only the records of those that did need a challenge,
// and the unsaved ones with a skipped holder.
// It waits for all of them together, because a wait in each round would add up to minutes.
func (c *copyCheck) waitForStalledHolders() {
	var holders []*identity.Member
	for _, current := range c.records {
		holders = append(holders, current.stalledHolders...)
	}
	slices.SortFunc(holders, func(a, b *identity.Member) int { return a.Position().Compare(b.Position()) })
	c.service.Client.WaitForRecovery(slices.Compact(holders), min(checkRoundTimeout, checkRoundStartTimeout-c.getElapsed()))
	for index, current := range c.records {
		c.records[index].needsChallenge = current.hasSkippedHolder && !current.result.Saved ||
			slices.ContainsFunc(current.stalledHolders, func(holder *identity.Member) bool { return !c.service.isStalled(holder) })
	}
}

// challengeGroups challenges the groups in view of the records that need it, and reports whether any still does.
func (c *copyCheck) challengeGroups(view *membership.View) bool {
	var challenged []*challengedRecord
	copiesByHolder := map[placement.Position][]*challengedCopy{}
	for _, entry := range c.listPending() {
		group := view.Ring.FindGroup(entry.Key)
		current := &challengedRecord{checkedRecord: c.findRecord(entry.Key), groupID: group.ComputeID()}
		current.receipts = writequorum.NewReceiptTally(group, view.Revocations.FindHolders(entry.Key))
		for _, holder := range view.GetMembers(group) {
			added := &challengedCopy{challengedRecord: current, holder: holder, status: wire.StatusBusy}
			current.copies, copiesByHolder[holder.Position()] = append(current.copies, added), append(copiesByHolder[holder.Position()], added)
		}
		challenged = append(challenged, current)
	}
	if !c.mayStartRound() {
		return len(challenged) > 0
	}
	tasks := sched.NewTaskGroup(c.service.Runtime, checkedMemberCount)
	for _, position := range slices.SortedFunc(maps.Keys(copiesByHolder), placement.Position.Compare) {
		tasks.Go(func() { c.challengeHolder(view.Self.Position(), copiesByHolder[position]) })
	}
	tasks.Wait()
	latest := c.service.Membership.GetLocalState()
	for _, current := range challenged {
		_, isGroupCurrent := latest.MatchGroup(record.Span(current.result.Key), current.groupID)
		current.updateResult(isGroupCurrent)
	}
	return len(c.listPending()) > 0
}

// challengedRecord is a record in one round.
type challengedRecord struct {
	*checkedRecord
	groupID  placement.GroupID
	receipts writequorum.ReceiptTally
	copies   []*challengedCopy
}

// challengedCopy is one holder's answer for a record. Only that holder's task writes it.
type challengedCopy struct {
	*challengedRecord
	holder *identity.Member
	// status is wire.StatusBusy while the holder may have the record, and has not answered.
	status                                             wire.Status
	mayGiveReceipt, isStalled, isSkipped, hasOtherView bool
}

// challengeHolder asks for copies, which have one holder and ascending keys, in one request after another.
func (c *copyCheck) challengeHolder(self placement.Position, copies []*challengedCopy) {
	s, holder, timeout, startedAt := c.service, copies[0].holder, checkRoundTimeout, c.service.Runtime.Now()
	if !c.awaitsLateHolders && s.Client.GetHealth(holder).IsLate {
		timeout = lateHolderTimeout
	}
	for failureCount := 0; len(copies) > 0 && failureCount < maxFailureCount && c.mayStartRound(); {
		count, byteCount := 0, 0
		for ; count < min(len(copies), maxCopyProofCount) && (count == 0 || byteCount+int(copies[count].size) <= qos.TurnBytes); count++ {
			byteCount += int(copies[count].size)
		}
		if s.isStalled(holder) || !c.requestProofs(self, copies[:count], timeout) {
			for _, unanswered := range copies {
				if unanswered.isStalled = s.isStalled(holder); s.Client.IsDown(holder) {
					unanswered.status = wire.StatusNoReply
				}
				unanswered.isSkipped = !unanswered.isStalled && timeout < checkRoundTimeout
			}
			break
		}
		previousCount := len(copies)
		if copies = slices.DeleteFunc(copies, func(asked *challengedCopy) bool { return asked.status != wire.StatusBusy }); len(copies) == previousCount {
			failureCount++
			sched.Sleep(s.Runtime, time.Duration(failureCount)*retryDelay)
		}
	}
	// A holder that refuses at once is only busy, and costs no wait.
	if len(copies) > 0 && !copies[0].isStalled && s.Runtime.Now().Sub(startedAt) >= copyReadTimeout && timeout == checkRoundTimeout && c.mayStartRound() {
		s.Client.MarkLate(holder)
	}
}

// requestProofs sets the statuses of copies, or returns false if their holder does not reply in time.
// After an invalid proof it asks once more, so that the holder finds a copy with a wrong hash.
func (c *copyCheck) requestProofs(self placement.Position, copies []*challengedCopy, timeout time.Duration) (hasReplied bool) {
	s, holder, request := c.service, copies[0].holder, wire.ProveCopies{Nonce: c.nonce}
	digests := make([]proof.Digest, len(copies))
	for index, asked := range copies {
		request.Keys, request.Groups, digests[index] = append(request.Keys, asked.result.Key), append(request.Groups, asked.groupID), asked.digest
	}
	var reply *wire.ProveCopiesReply
	var status wire.Status
	for _, request.VerifyHashes = range []bool{false, true} {
		fanout := s.Client.NewFanout(transport.ClassAudit, checkRoundTimeout)
		fanout.Send(holder, wire.Encode(wire.MethodProveCopies, &request))
		message, ok := fanout.ReceiveUnlessStalled(timeout)
		if !ok || message.GetStatus() == wire.StatusNoReply {
			return false
		}
		reply, status = rpc.Decode[wire.ProveCopiesReply](message)
		if reply == nil || len(reply.Statuses) == len(copies) && reply.MayGiveReceipt.IsValidFor(len(copies)) &&
			reply.Hash == computeCopyProof(self, holder.Position(), reply.Statuses, digests) {
			break
		}
		reply, status = nil, wire.StatusMalformed
	}
	for index, asked := range copies {
		if asked.status = status; reply != nil {
			asked.status, asked.mayGiveReceipt = wire.Status(reply.Statuses[index]), reply.MayGiveReceipt.Get(index)
		}
		asked.hasOtherView = s.Membership.SyncTableOnMismatch(rpc.Reply{Peer: holder, Message: asked.status.NewReply()}) != nil
	}
	return true
}

// updateResult replaces the record's result, unless that would replace a saved one by an error.
func (r *challengedRecord) updateResult(isGroupCurrent bool) {
	result := api.CopyCheck{Key: r.result.Key, Provers: []placement.Position{}}
	answerCount, isDisputed, unfinishedText := 0, false, textTimeout
	r.stalledHolders, r.hasSkippedHolder = nil, false
	for _, current := range r.copies {
		switch current.status {
		case wire.StatusOK:
			if answerCount, result.Provers = answerCount+1, append(result.Provers, current.holder.Position()); current.mayGiveReceipt {
				r.receipts.AddReceipt(current.holder.Position())
			}
		case wire.StatusNotHeld:
			answerCount++
		case wire.StatusBusy, wire.StatusViewMismatch, wire.StatusUnknownPeer:
			result.UnfinishedCount++
		case wire.StatusNotVoting:
			result.UnfinishedCount, unfinishedText = result.UnfinishedCount+1, textNotVoting
		}
		if current.status != wire.StatusOK && current.status != wire.StatusNotHeld {
			result.AwaitedMembers = append(result.AwaitedMembers, current.holder.Position())
		}
		r.hasSkippedHolder = r.hasSkippedHolder || current.isSkipped
		if isDisputed = isDisputed || current.hasOtherView; current.isStalled {
			r.stalledHolders = append(r.stalledHolders, current.holder)
		}
	}
	if result.Saved = r.receipts.IsSaved(); result.Saved {
		result.AwaitedMembers = nil
	}
	// A member proves its copy without a receipt only during a change of the group, while its take-over is unconfirmed.
	lacksOnlyReceipts := !result.Saved && r.receipts.IsQuorum(len(result.Provers))
	r.needsChallenge = isDisputed || lacksOnlyReceipts || len(result.Provers) < quorum.GroupSize && !isGroupCurrent
	switch {
	case r.needsChallenge && !result.Saved:
		result.Error = textViewMismatch
	case result.UnfinishedCount > 0 && !r.receipts.IsQuorum(answerCount):
		result.Error = unfinishedText
	}
	if result.Error == "" || !r.result.Saved {
		r.result = result
	}
}
