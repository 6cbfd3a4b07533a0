package prune

import (
	"errors"
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
)

// commitState is what a pruner knows about an audit, under the commit lock, once the intent is durable.
type commitState struct {
	keyCount int
	// proofs are verified, and from distinct members of the challenged group.
	proofs []proof.Proof
	// canceled has the keys for which the pruner has given a proof or a receipt since before the challenge.
	canceled proof.Bitmap
	// isSameGroup reports that the challenged group is still that of every key, and isRetained that the pruner must keep one of them.
	isSameGroup, isRetained bool
	// isDiskFailed reports that the store could not make a removal durable.
	isDiskFailed bool
	// age is the time since the challenge.
	age, proofLifetime time.Duration
}

// selectDeletions is the commit rule. It returns the keys that the pruner may delete now.
func (c commitState) selectDeletions() proof.Bitmap {
	deleted := proof.NewBitmap(c.keyCount)
	if !c.isSameGroup || c.isRetained || c.isDiskFailed || c.age >= c.proofLifetime {
		return deleted
	}
	proved := proof.FindProvedKeys(c.keyCount, c.proofs)
	for index := range c.keyCount {
		if proved.Get(index) && !c.canceled.Get(index) {
			deleted.Set(index)
		}
	}
	return deleted
}

// commitAudit logs the intent, deletes what the commit rule allows, logs the outcome and frees the space. It returns the number of deletions.
func (s *Service) commitAudit(current *audit, reservation *prunelog.Reservation, intent prunelog.Intent, challengedAt sched.Instant) (int, error) {
	appendStartedAt := s.Runtime.Now()
	if err := reservation.AppendIntent(intent); err != nil {
		return 0, fmt.Errorf("log the intent: %w", err)
	}
	appendDuration := s.Runtime.Now().Sub(appendStartedAt)
	state := commitState{keyCount: len(intent.Keys), proofs: intent.Proofs, proofLifetime: s.Network.ProofLifetime()}
	var deleted proof.Bitmap
	var removal *store.Removal
	s.Guard.runLocked(current.guarded, func(canceled proof.Bitmap) {
		standing, span := s.Membership.GetStanding(), record.Span(intent.Keys...)
		_, state.isSameGroup = standing.MatchGroup(span, current.survey.group.ComputeID())
		state.isRetained = len(standing.Retained.Intersect(record.RangeSet{span})) > 0
		state.isDiskFailed = s.Store.GetFailure() != nil
		state.canceled, state.age = canceled, s.Runtime.Now().Sub(challengedAt)
		if deleted = state.selectDeletions(); deleted.Count() > 0 {
			removal = s.Store.Remove(selectItems(intent.Keys, deleted.Get))
		}
	})
	current.isLogTooSlow = state.age >= state.proofLifetime && appendDuration > state.proofLifetime-s.getRoundTimeout()
	// The logged interval comes from the monotonic clock, so that a step of the wall clock does not distort it.
	err := reservation.AppendOutcome(deleted, intent.ChallengedAt.Add(state.age))
	if removal != nil {
		// The intent is durable, so the log covers the deletion even if the outcome could not be written.
		err = errors.Join(err, removal.Commit())
	}
	s.prunedBytes.Add(int64(record.SumSizes(selectItems(current.entries, deleted.Get))))
	return deleted.Count(), err
}
