package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
)

// Standing is an immutable snapshot of the view and of the local node's right to vote in it.
type Standing struct {
	*View
	// The node has held a lease without a lapse from LeasedAt, and does so until LeaseExpiry.
	LeasedAt, LeaseExpiry sched.Instant
	// CatchingUp is true from a start or a lapse of the lease until Reconciled covers Responsibility.
	CatchingUp bool
	// Reconciled is the keys compared with enough peers since the node gained them and since its lease last lapsed.
	Reconciled record.RangeSet
	// Complete is the part of Reconciled for which the node also fetched what it lacked. It may vote absent there.
	Complete record.RangeSet
	// Established is the keys that were complete at some time and that the node has been responsible for since.
	// It survives restarts.
	Established record.RangeSet
	// Unconfirmed is the keys that the node has taken over, and whose old groups may not know that yet. It gives no receipt there.
	Unconfirmed record.RangeSet
	// IsActivationUnconfirmed is true while the node is active and its panel may not know that yet. Both survive restarts.
	IsActivationUnconfirmed bool
	// HasLostData is true from the discovery of an empty or restored disk until the node is active and complete. It survives restarts.
	HasLostData bool
	// hasLapsed is true once a lease of this process has lapsed.
	hasLapsed bool
}

// IsConfirmed reports whether enough members have saved the node's take-overs and its activation.
func (s *Standing) IsConfirmed() bool { return len(s.Unconfirmed) == 0 && !s.IsActivationUnconfirmed }

// HasLease reports whether the lease is valid at now.
func (s *Standing) HasLease(now sched.Instant) bool { return now < s.LeaseExpiry }

// MayVote reports whether the node may give receipts and proofs for keys at now.
func (s *Standing) MayVote(now sched.Instant, keys record.Range) bool {
	return s.HasLease(now) && s.Responsibility.Covers(keys) && (!s.CatchingUp || s.Reconciled.Covers(keys))
}

// MayVoteAbsent reports whether the node may, at now, vote that a key in keys is not stored.
func (s *Standing) MayVoteAbsent(now sched.Instant, keys record.Range) bool {
	return s.HasLease(now) && s.Complete.Covers(keys)
}

// GetStanding returns the current snapshot. It never blocks.
func (s *Service) GetStanding() *Standing { return s.standing.Load() }

// Subscribe returns a signal that is notified of every new view and of every change in what is reconciled.
func (s *Service) Subscribe() sched.Signal {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	signal := s.runtime.NewSignal()
	s.subscribers = append(s.subscribers, signal)
	return signal
}

// updateStanding publishes the result of change. A key that leaves the responsibility even briefly must be reconciled again.
// The caller holds mutex.
func (s *Service) updateStanding(change func(*Standing)) {
	standing := *s.GetStanding()
	change(&standing)
	for _, keys := range []*record.RangeSet{&standing.Reconciled, &standing.Complete, &standing.Established, &standing.Unconfirmed} {
		*keys = keys.Intersect(standing.Responsibility)
	}
	for _, reconciliation := range s.reconciliations {
		reconciliation.valid = reconciliation.valid.Intersect(standing.Responsibility)
	}
	// What a joining node copied before a lapse is stale, although it is not responsible for those keys yet.
	hasStaleCopies := standing.hasLapsed && standing.Self.GetState() == identity.StateJoining
	if standing.HasLease(s.runtime.Now()) && !hasStaleCopies && len(standing.Responsibility.Subtract(standing.Reconciled)) == 0 {
		standing.CatchingUp = false
	}
	if standing.HasLostData && standing.Self.GetState() == identity.StateActive && len(standing.Responsibility.Subtract(standing.Complete)) == 0 {
		standing.HasLostData = false
		// The save does not wait for minSaveInterval, because a restart before it would report the loss again. runSaves retries after a failure.
		s.changeCount++
		s.runtime.Go(func() { _ = s.saveChanges() })
	}
	s.standing.Store(&standing)
	for _, subscriber := range s.subscribers {
		subscriber.Notify()
	}
}

// restartCatchUp discards everything reconciled so far. The caller holds mutex.
func (s *Service) restartCatchUp(standing *Standing) {
	standing.CatchingUp, standing.Reconciled, standing.Complete = true, nil, nil
	for _, reconciliation := range s.reconciliations {
		reconciliation.valid = nil
	}
}

// extendLease applies the grants of heartbeats that were sent at sentAt.
func (s *Service) extendLease(sentAt sched.Instant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	standing, now := *s.GetStanding(), s.runtime.Now()
	expiry := sentAt.Add(s.network.LeaseDuration())
	switch {
	case expiry <= max(now, standing.LeaseExpiry) || !standing.Self.IsPresent():
	case standing.HasLease(now):
		standing.LeaseExpiry = expiry
		s.standing.Store(&standing)
	default:
		s.logger.Info("acquired a lease")
		s.updateStanding(func(standing *Standing) {
			s.restartCatchUp(standing)
			standing.hasLapsed, standing.LeasedAt, standing.LeaseExpiry = standing.LeasedAt != 0, now, expiry
		})
		// The panel has just confirmed that the saved record is the latest. Raising its sequence makes any older copy of this disk
		// find a newer record at its start, and so forget what it has established.
		if s.isRestarted {
			s.isRestarted = false
			s.signSelf(*standing.Self)
			s.publishView()
		}
	}
}

// Reconciliation is a comparison with peers that is in progress.
type Reconciliation struct {
	service *Service
	// valid is the keys that the node has been responsible for, with an unbroken lease, since the start.
	valid record.RangeSet
}

// BeginReconciliation must precede the first request of a comparison, and be followed by Finish.
func (s *Service) BeginReconciliation() *Reconciliation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reconciliation := &Reconciliation{service: s, valid: s.GetStanding().Responsibility}
	s.reconciliations = append(s.reconciliations, reconciliation)
	return reconciliation
}

// Finish records that reconciled was compared with enough peers, and whether the node now has every record in it.
func (r *Reconciliation) Finish(reconciled record.RangeSet, isComplete bool) {
	s := r.service
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reconciliations = slices.DeleteFunc(s.reconciliations, func(other *Reconciliation) bool { return other == r })
	reconciled = reconciled.Intersect(r.valid)
	known := s.GetStanding().Reconciled
	if isComplete {
		known = s.GetStanding().Complete
	}
	if len(reconciled.Subtract(known)) == 0 {
		return
	}
	s.updateStanding(func(standing *Standing) {
		standing.Reconciled = standing.Reconciled.Add(reconciled...)
		if isComplete {
			standing.Complete, standing.Established = standing.Complete.Add(reconciled...), standing.Established.Add(reconciled...)
		}
	})
	s.requestSave()
}

// ForgetEstablished discards the saved claim that the store has been complete, for a store that is empty.
// That is a loss only if the store had records: a node whose range is empty may have pruned all of them.
func (s *Service) ForgetEstablished() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateStanding(func(standing *Standing) {
		hadRecords := len(standing.Established) > 0 && s.progressMark > 0 && !s.wasStoreEmpty
		standing.Established, standing.HasLostData = nil, standing.HasLostData || hadRecords
	})
}
