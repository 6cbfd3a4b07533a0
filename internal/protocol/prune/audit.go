package prune

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
)

// Up to maxSmallBatchCount records and seekBytes, an audit costs mostly messages and syncs. Halving it would only double those.
const maxSmallBatchCount = 32

const (
	reasonSlowLog   = "proofs expire, because this node has synced its prune log too slowly: its disk or CPU is overloaded"
	reasonSlowSyncs = "proofs would expire, because this node and the members sync too slowly: their disks are overloaded"
)

var reasonTooFewProofs = fmt.Sprintf("fewer than %d members proved possession", quorum.Proof)

// audit is one attempt to prune a batch.
type audit struct {
	survey       *survey
	entries      []record.Entry
	registration *auditRegistration // has the keys of entries
	// needsInventory makes the audit ask which records the members have before anyone reads one.
	needsInventory bool
	// goodCopies has the bytes of the damaged ones of entries.
	goodCopies map[record.Key][]byte
	// mayPushToFetching allows pushes to members that are still fetching the range themselves.
	mayPushToFetching bool
	// space is set once the store has admitted the removal of entries.
	space *store.RemovalSpace
	// isLogTooSlow reports that the proofs expired while the intent took more than its share of the proof lifetime.
	isLogTooSlow bool
}

// auditResult tells the scheduler how an audit ended.
type auditResult struct {
	deletedCount int
	// reason and blockers are set unless the whole batch was deleted.
	reason   string
	blockers []api.BlockingMember
	// isGroupFailed reports fewer than quorum.Proof valid replies, which other batches of the cell would meet too.
	isGroupFailed bool
	// hasWastedReads reports that a challenge deleted nothing. isBatchLarge reports that a smaller batch may avoid that, or make it cheaper.
	hasWastedReads, isBatchLarge bool
	// hasProgressed reports that a retry can succeed at once, after a push or without the damaged records.
	hasProgressed bool
	// isBlocked reports that no retry can succeed until a member gains space or becomes available.
	isBlocked bool
	// provers are those of the round, if it was completed.
	provers []*prover
}

// lacksProvers reports that too many members have refused or were silent, and that nothing shows a missing or bad copy.
func (r *auditResult) lacksProvers() bool {
	return r.isGroupFailed && len(r.blockers) > quorum.GroupSize-quorum.Proof &&
		!slices.ContainsFunc(r.provers, func(p *prover) bool { return p.isIncomplete })
}

func selectItems[Item any](items []Item, isSelected func(index int) bool) []Item {
	selected := make([]Item, 0, len(items))
	for index, item := range items {
		if isSelected(index) {
			selected = append(selected, item)
		}
	}
	return selected
}

// runAudit prunes the records that enough members have, and then pushes the others.
func (s *Service) runAudit(current *audit) (result auditResult) {
	defer func() {
		result.isBatchLarge = len(current.entries) > maxSmallBatchCount || record.SumSizes(current.entries) > seekBytes
	}()
	if !current.needsInventory {
		return s.proveAndDelete(current)
	}
	capacity := current.survey.computeCapacityDigest()
	listed := s.takeInventory(current)
	current.goodCopies = s.readGoodCopies(listed)
	isChallenged := func(index int) bool {
		_, hasGoodCopy := current.goodCopies[listed.entries[index].Key]
		return listed.isProvable(index) && (!listed.entries[index].Damaged || hasGoodCopy)
	}
	current.entries = selectItems(listed.entries, isChallenged)
	isFullyProvable := len(current.entries) == len(listed.entries)
	if len(current.entries) > 0 {
		s.AuditRegistry.narrow(current.registration, isChallenged)
		result = s.proveAndDelete(current)
	}
	if isFullyProvable {
		return result
	}
	isGroupFailed, isBlocked := len(listed.listAvailable()) < quorum.Proof, listed.isBlocked() && listed.computeCapacityDigest() == capacity
	result.hasProgressed = !isGroupFailed && s.pushMissing(listed, current.mayPushToFetching) || result.hasProgressed
	if result.reason == "" {
		result.reason, result.blockers = reasonTooFewProofs, listBlockers(listed.provers)
		result.isGroupFailed, result.isBlocked = isGroupFailed, isBlocked
		// A replacement of a damaged copy changes no member's capacity.
		if slices.ContainsFunc(selectItems(listed.entries, func(index int) bool { return !isChallenged(index) }), isDamaged) {
			result.reason, result.isBlocked = reasonDamaged, false
		}
	}
	return result
}

// proveAndDelete challenges the group, and deletes the records that have a quorum of proofs.
// While space is short, it leaves a part of the batch to the next pass.
func (s *Service) proveAndDelete(current *audit) auditResult {
	var err error
	if current.space, err = s.Store.ReserveRemoval(current.registration.keys, s.Log.EstimateBatchBytes); err != nil {
		return auditResult{reason: fmt.Sprintf("cannot write the prune log: %v", err), isGroupFailed: true}
	}
	defer current.space.Release()
	if slices.Contains(current.space.IsSelected, false) {
		isSelected := func(index int) bool { return current.space.IsSelected[index] }
		current.entries = selectItems(current.entries, isSelected)
		s.AuditRegistry.narrow(current.registration, isSelected)
	}
	keys, byteCount := current.registration.keys, record.SumSizes(current.entries)
	reservation, err := s.reserveLog(len(keys))
	if current.space.RecordLogResult(err); err != nil {
		return auditResult{reason: fmt.Sprintf("cannot write the prune log: %v", err), isGroupFailed: true}
	}
	defer reservation.Release()
	prepared := s.prepared.takeAudit(keys[0])
	if prepared == nil {
		prepared = s.drawAudit(record.Span(keys...))
	}
	nonce := prepared.nonce
	r, challengedAt := s.newRound(current.survey, nonce, keys, byteCount, s.getRoundTimeout()), s.Runtime.WallTime()
	if s.Options.ChallengeAll {
		r.challengedCount = quorum.GroupSize
	}
	local := readRequest{peer: r.challenge.Pruner, nonce: nonce, byteCount: byteCount}
	s.startLocalRead(r, local, current.entries, addDigests(prepared.digests, nonce, current.goodCopies))
	s.runRound(r, local)
	if r.isLocalCopyDamaged {
		return auditResult{reason: "local copies are damaged", hasProgressed: true}
	}

	proofs := r.listProofs()
	result, provedCount := auditResult{isGroupFailed: len(proofs) < quorum.Proof, provers: r.provers}, proof.FindProvedKeys(len(keys), proofs).Count()
	if provedCount > 0 {
		intent := prunelog.Intent{Nonce: nonce, ChallengedAt: challengedAt, Keys: keys, Digests: r.digests, Proofs: proofs}
		for _, challenged := range r.provers {
			intent.Group = append(intent.Group, challenged.member.Certificate)
		}
		result.deletedCount, err = s.commitAudit(current, reservation, intent, r.startedAt)
		if current.space.RecordLogResult(err); err != nil {
			if !errors.Is(err, errStopping) {
				s.Logger.Error("cannot commit an audit", "error", err)
			}
			return auditResult{reason: fmt.Sprintf("cannot commit the deletion: %v", err), isGroupFailed: true, hasWastedReads: true}
		}
	}
	if result.deletedCount == len(keys) {
		return result
	}
	result.reason, result.blockers, result.hasWastedReads = reasonTooFewProofs, listBlockers(r.provers), result.deletedCount == 0
	if current.isLogTooSlow {
		result.reason, result.blockers = reasonSlowLog, nil
	} else if result.deletedCount < provedCount {
		result.reason = "the proofs expired, the group changed or a peer challenged this node before the deletion"
	} else if r.digests == nil && s.Runtime.Now() >= r.deadline {
		result.reason = "the local disk did not read the records within the proof lifetime"
	}
	if r.hasInvalidProof && provedCount < len(keys) {
		s.readDigests(s.queue.enqueueLocal(local), newDigestSet(nonce, keys), true)
	}
	return result
}

// runRound collects the proofs of r. Those of a small audit then wait briefly for others.
func (s *Service) runRound(r *round, local readRequest) {
	if r.isUnsteered {
		s.barrier.beginRound()
		defer func() { s.barrier.endRound(s.Runtime, s.computeCommitDelay(r)) }()
	}
	r.collectProofs()
	s.queue.cancel(local)
}

// computeCommitDelay is zero unless r has proofs that can spare the time.
func (s *Service) computeCommitDelay(r *round) time.Duration {
	if len(r.listProofs()) < quorum.Proof {
		return 0
	}
	return min(s.getMaxCommitDelay(), max(r.deadline.Sub(s.Runtime.Now()), 0))
}

// reserveLog also creates the next file of the log if one is due, whose syncs would otherwise age the proofs.
func (s *Service) reserveLog(keyCount int) (*prunelog.Reservation, error) {
	if err := s.Log.PrepareFile(); err != nil {
		return nil, err
	}
	return s.Log.Reserve(keyCount)
}

// startLocalRead computes the digests that the proofs of r are verified against, while the members compute theirs.
// It reads those of entries that are not in known.
func (s *Service) startLocalRead(r *round, request readRequest, entries []record.Entry, known map[record.Key]proof.Digest) {
	digests, unreadKeys, unreadIndexes := make([]proof.Digest, len(entries)), make([]record.Key, 0, len(entries)), make([]int, 0, len(entries))
	for index, entry := range entries {
		if digest, isKnown := known[entry.Key]; isKnown {
			digests[index], request.byteCount = digest, request.byteCount-int(entry.Size)
		} else {
			unreadKeys, unreadIndexes = append(unreadKeys, entry.Key), append(unreadIndexes, index)
		}
	}
	if len(unreadKeys) == 0 {
		r.setDigests(digests)
		return
	}
	job := s.queue.enqueueLocal(request)
	s.Runtime.Go(func() {
		read := newDigestSet(request.nonce, unreadKeys)
		if s.readDigests(job, read, false) {
			for position, index := range unreadIndexes {
				digests[index] = read.digests[position]
			}
			r.events.Push(func() {
				if r.isLocalCopyDamaged = read.held.Count() < len(unreadKeys); !r.isLocalCopyDamaged {
					r.setDigests(digests)
				}
			})
		}
	})
}
