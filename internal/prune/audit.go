package prune

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/membership"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/proof"
	"github.com/fenwick-commons/fenwick/internal/prunelog"
	"github.com/fenwick-commons/fenwick/internal/qos"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/store"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	serialAuditTimeout = 30 * time.Second
	pushBatchBytes     = 1 << 20
	pushTimeout        = 30 * time.Second
)

// audit is one attempt to prune a batch.
type audit struct {
	view      *membership.View
	group     placement.Group
	entries   []record.Entry
	guarded   *guardEntry
	byteCount int
	// mayPushToFetching allows pushes to members that are still fetching the range themselves.
	mayPushToFetching bool
}

// auditResult tells the scheduler how an audit ended.
type auditResult struct {
	cell         *cellState
	deletedCount int
	// reason and blockers are set unless the whole batch was deleted.
	reason   string
	blockers []api.BlockingMember
	// isGroupFailed reports fewer than ProofQuorum valid replies, which other batches of the cell would meet too.
	isGroupFailed bool
	// isExpired reports that the batch was too large for the provers' spare capacity.
	isExpired bool
	// hasProgressed reports that a retry can succeed at once, after a push or without the damaged records.
	hasProgressed bool
}

// runAudit challenges the group, and deletes the records that have a quorum of proofs.
func (s *Service) runAudit(current audit) auditResult {
	keys := current.guarded.keys
	reservation, err := s.Log.Reserve(len(keys))
	if err != nil {
		return auditResult{reason: fmt.Sprintf("cannot write the prune log: %v", err), isGroupFailed: true}
	}
	defer reservation.Release()
	// The challenge starts only once the local read is admitted, so that a local queue does not use up the proof lifetime.
	var (
		r            *round
		nonce        proof.Nonce
		challengedAt time.Time
		held         proof.Bitmap
		digests      []proof.Digest
	)
	timeout, requiredCount, challengedCount := s.Network.ProofLifetime(), quorum.Proof, quorum.GroupSize
	if s.Options.SerialAudits {
		timeout, requiredCount = serialAuditTimeout, quorum.GroupSize
	} else if !s.Options.ChallengeAll {
		challengedCount = quorum.Proof
	}
	s.Governor.Run(qos.Flow{Class: qos.ClassAudit}, current.byteCount, sched.Forever, func() {
		s.Runtime.FillRandom(nonce[:])
		r, challengedAt = s.newRound(current.view, current.group, nonce, keys, timeout), s.Runtime.WallTime()
		r.send(challengedCount)
		held, digests = s.computeDigests(nonce, keys)
	})
	if held.Count() < len(keys) {
		return auditResult{reason: "local copies are damaged", hasProgressed: true}
	}
	r.collect(digests, requiredCount)
	if len(r.invalidProvers) > 0 && !r.isProved(quorum.Proof) {
		s.Governor.Run(qos.Flow{Class: qos.ClassAudit}, current.byteCount, sched.Forever, func() { s.Store.VerifyBatch(keys) })
	}

	result := auditResult{isGroupFailed: len(r.proofs) < quorum.Proof}
	proved := proof.FindProvedKeys(len(keys), r.proofs)
	if proved.Count() > 0 {
		intent := prunelog.Intent{Nonce: nonce, ChallengedAt: challengedAt, Keys: keys, Digests: digests, Proofs: r.proofs}
		for _, member := range r.members {
			intent.Group = append(intent.Group, member.Certificate)
		}
		if result.deletedCount, err = s.commit(current, reservation, intent, proved, r.startedAt); err != nil {
			s.Logger.Error("cannot commit an audit", "error", err)
			return auditResult{reason: err.Error(), isGroupFailed: true}
		}
	}
	if result.deletedCount == len(keys) {
		return result
	}
	result.isExpired = r.hasUnfinishedWork && result.isGroupFailed || s.Runtime.Now().Sub(r.startedAt) >= s.Network.ProofLifetime()
	result.reason = fmt.Sprintf("fewer than %d members proved possession", quorum.Proof)
	if result.deletedCount < proved.Count() {
		result.reason = "the proofs expired, the group changed or a peer challenged this node before the deletion"
	}
	result.hasProgressed = !result.isGroupFailed && s.pushMissing(current, r, proved)
	result.blockers = r.listBlockers()
	return result
}

// commit logs the intent, deletes the proved keys if the audit is still valid, logs the outcome and frees the space.
func (s *Service) commit(current audit, reservation *prunelog.Reservation, intent prunelog.Intent, proved proof.Bitmap, challengedAt sched.Instant) (int, error) {
	if err := reservation.AppendIntent(intent); err != nil {
		return 0, fmt.Errorf("log the intent: %w", err)
	}
	var removal *store.Removal
	var age time.Duration
	deleted := s.Guard.commit(current.guarded, proved, func(keys []record.Key) bool {
		standing, span := s.Membership.GetStanding(), record.RangeSet{record.Span(keys...)}
		_, isSameGroup := standing.MatchGroup(span[0], current.group.ComputeID())
		age = s.Runtime.Now().Sub(challengedAt)
		if !isSameGroup || len(standing.Retained.Intersect(span)) > 0 || age >= s.Network.ProofLifetime() {
			return false
		}
		removal = s.Store.Remove(keys)
		return true
	})
	// The logged interval comes from the monotonic clock, so that a step of the wall clock does not distort it.
	err := reservation.AppendOutcome(deleted, intent.ChallengedAt.Add(age))
	if removal != nil {
		// The intent is durable, so the log covers the deletion even if the outcome could not be written.
		err = errors.Join(err, removal.Commit())
	}
	for index, entry := range current.entries {
		if deleted.Get(index) {
			s.prunedBytes.Add(int64(entry.Size))
		}
	}
	return deleted.Count(), err
}

// pushMissing sends the unproved records to the provers that lack them, and reports whether any prover stored some.
func (s *Service) pushMissing(current audit, r *round, proved proof.Bitmap) bool {
	var hasPushed atomic.Bool
	tasks := sched.NewTaskGroup(s.Runtime, quorum.GroupSize)
	for _, received := range r.proofs {
		if slices.Contains(r.fetching, received.Prover) && !current.mayPushToFetching {
			continue
		}
		var missing []record.Entry
		for index, entry := range current.entries {
			if !proved.Get(index) && !received.Held.Get(index) {
				missing = append(missing, entry)
			}
		}
		index := slices.Index(current.group, received.Prover)
		tasks.Go(func() {
			for len(missing) > 0 {
				keys, byteCount := record.TakeBatch(missing, pushBatchBytes)
				if status := s.push(r.members[index], keys, byteCount); status != wire.StatusOK {
					r.reasons[index] = "lacks some of the records and refuses them: " + status.String()
					return
				}
				missing = missing[len(keys):]
				hasPushed.Store(true)
			}
		})
	}
	tasks.Wait()
	return hasPushed.Load()
}

func (s *Service) push(member *identity.Member, keys []record.Key, byteCount int) wire.Status {
	batch := wire.MethodPush.NewRequest()
	s.Governor.Run(qos.Flow{Class: qos.ClassHandoff}, byteCount, sched.Forever, func() {
		batch.Body = make([]byte, 0, byteCount)
		s.Store.ReadBatch(keys, func(_ int, data []byte) { wire.AppendRecord(&batch, data) })
	})
	s.pushedBytes.Add(int64(len(batch.Body)))
	return s.Client.Call(member, transport.ClassHandoff, batch, pushTimeout).GetStatus()
}
