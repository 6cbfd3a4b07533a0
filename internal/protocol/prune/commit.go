package prune

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
)

// maxOutcomeBackoff is the longest delay between the attempts to log an outcome on a full filesystem.
const maxOutcomeBackoff = 5 * time.Second

// commitState is what a pruner knows about an audit, under the commit lock, once the intent is durable.
type commitState struct {
	// keys are ascending.
	keys            []record.Key
	challengedGroup placement.Group
	// proofs are verified, and from distinct members of the challenged group.
	proofs []proof.Proof
	// canceled has the keys for which the pruner has given a proof or a receipt since before the challenge.
	canceled proof.Bitmap
	// ring defines the present groups, and retained has the keys that the pruner must keep.
	ring     *placement.Ring
	retained record.RangeSet
	// isDiskFailed reports that the store could not make a removal durable.
	isDiskFailed bool
	// age is the time since the challenge.
	age, proofLifetime time.Duration
}

// selectDeletions is the commit rule. It returns the keys that the pruner may delete now: those that it need not retain,
// and that have a quorum of provers in their present group. changes has those of their groups that were not challenged.
func (c *commitState) selectDeletions() (deleted proof.Bitmap, changes []prunelog.GroupChange) {
	deleted = proof.NewBitmap(len(c.keys))
	if c.isDiskFailed || c.age >= c.proofLifetime {
		return deleted, nil
	}
	for index := 0; index < len(c.keys) && len(changes) < prunelog.MaxGroupChangeCount; {
		cell := c.ring.FindCell(record.Span(c.keys[index:]...))
		proofs := proof.SelectByGroup(c.proofs, cell.Group)
		isFullGroup := len(cell.Group) == quorum.GroupSize
		start, hasDeletion := index, false
		for ; index < len(c.keys) && cell.Range.Contains(c.keys[index]); index++ {
			isProved := isFullGroup && proof.CountProofs(index, proofs) >= quorum.Proof
			if isProved && !c.canceled.Get(index) && !c.retained.Contains(c.keys[index]) {
				deleted.Set(index)
				hasDeletion = true
			}
		}
		if hasDeletion && !slices.Equal(cell.Group, c.challengedGroup) {
			changes = append(changes, prunelog.GroupChange{Start: start, End: index, Group: cell.Group})
		}
	}
	return deleted, changes
}

// commitAudit logs the intent, deletes what the commit rule allows, logs the outcome and frees the space. It returns the number of deletions.
func (s *Service) commitAudit(current *audit, reservation *prunelog.Reservation, intent prunelog.Intent, challengedAt sched.Instant) (int, error) {
	defer s.commitCount.Add(-1)
	if s.commitCount.Add(1); s.isStopping.Load() {
		return 0, errStopping
	}
	if err := current.space.Confirm(); err != nil {
		return 0, fmt.Errorf("log the intent: %w", err)
	}
	appendStartedAt := s.Runtime.Now()
	if err := reservation.AppendIntent(intent); err != nil {
		return 0, fmt.Errorf("log the intent: %w", err)
	}
	appendDuration := s.Runtime.Now().Sub(appendStartedAt)
	state := commitState{keys: intent.Keys, challengedGroup: current.survey.group, proofs: intent.Proofs, proofLifetime: s.Network.ProofLifetime()}
	var deleted proof.Bitmap
	var changes []prunelog.GroupChange
	var removal *store.Removal
	s.AuditRegistry.runLocked(current.registration, func(canceled proof.Bitmap) {
		localState := s.Membership.GetLocalState()
		state.ring, state.retained = localState.Ring, localState.Retained
		state.isDiskFailed = s.Store.GetFailure() != nil
		state.canceled, state.age = canceled, s.Runtime.Now().Sub(challengedAt)
		deleted, changes = state.selectDeletions()
		if deleted.Count() > 0 {
			removal = s.Store.Remove(selectItems(intent.Keys, deleted.Get))
		}
	})
	current.isLogTooSlow = state.age >= state.proofLifetime && appendDuration > state.proofLifetime-s.getMaxRoundTimeout()
	// The logged interval comes from the monotonic clock, so that a step of the wall clock does not distort it.
	decidedAt := intent.ChallengedAt.Add(state.age)
	err := reservation.AppendOutcome(deleted, decidedAt, changes...)
	if removal != nil {
		// The intent is durable, so the log covers the deletion even if the outcome could not be written.
		commitErr := removal.Commit()
		// Another program has taken the reserved space. The removal returns some, or the operator does.
		for backoff := (sched.Backoff{First: firstBackoff, Max: maxOutcomeBackoff}); errors.Is(err, quota.ErrFull) && !errors.Is(err, prunelog.ErrFailed) && !s.isStopping.Load(); {
			current.space.RecordLogResult(err)
			sched.Sleep(s.Runtime, backoff.NextDelay())
			err = reservation.AppendOutcome(deleted, decidedAt, changes...)
		}
		err = errors.Join(err, commitErr)
	}
	s.prunedBytes.Add(int64(record.SumSizes(selectItems(current.entries, deleted.Get))))
	return deleted.Count(), err
}
