package membership

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// Standing is an immutable snapshot of the view and of the local node's right to vote in it.
type Standing struct {
	*View
	// The node has held a lease without a lapse from LeasedAt, and does so until LeaseExpiry.
	LeasedAt, LeaseExpiry sched.Instant
	// SupportExpiry is a lease duration after the last round of heartbeats that excluded a stale side.
	SupportExpiry sched.Instant
	// Ledger has the voting state of each key.
	Ledger voting.Ledger
	// Unconfirmed is the keys that the node has taken over, and whose old groups may not know that yet. It gives no receipt there.
	Unconfirmed record.RangeSet
	// IsActivationUnconfirmed is true while the node is active and its panel may not know that yet. Both survive restarts.
	IsActivationUnconfirmed bool
	// IsAwaitingTestimony is true for the first rounds of heartbeats after a clean start. Comparisons wait for those,
	// because suspect members would have to ask every nearby one.
	IsAwaitingTestimony bool
	// IsAwaitingTombstones is true from a start without an established table until the end of the first pull of tombstones, if any is needed.
	// A join waits for that, so that the checkpoints of its copies cover those evictions.
	IsAwaitingTombstones bool
	// hasLapsed is true once a lease of this process has lapsed.
	hasLapsed bool
}

// IsConfirmed reports whether enough members have saved the node's take-overs and its activation.
func (s *Standing) IsConfirmed() bool { return len(s.Unconfirmed) == 0 && !s.IsActivationUnconfirmed }

// HasLease reports whether the lease is valid at now.
func (s *Standing) HasLease(now sched.Instant) bool { return now < s.LeaseExpiry }

// IsSelfCurrent reports whether this process has held a lease. Until then Self may be from an empty or restored disk,
// and a later record in the network would supersede any successor of it.
func (s *Standing) IsSelfCurrent() bool { return s.LeasedAt != 0 }

// HasSupport reports whether the node has a lease at now, and is on no stale side.
func (s *Standing) HasSupport(now sched.Instant) bool {
	return s.HasLease(now) && now < s.SupportExpiry
}

// MayVote reports whether the node may give proofs for keys at now.
func (s *Standing) MayVote(now sched.Instant, keys record.Range) bool {
	return s.HasLease(now) && s.Ledger.GetState(keys).MayVote()
}

// MayGiveReceipt reports whether the node's copy of any record in keys counts towards the write quorum at now.
func (s *Standing) MayGiveReceipt(now sched.Instant, keys record.Range) bool {
	return s.MayVote(now, keys) && !s.Unconfirmed.Overlaps(keys)
}

// MayVoteAbsent reports whether the node may, at now, vote that a key in keys is not stored,
// unless Revocations withholds that for the key.
func (s *Standing) MayVoteAbsent(now sched.Instant, keys record.Range) bool {
	return s.HasSupport(now) && s.Ledger.GetState(keys) == voting.StateComplete
}

// GetStanding returns the current snapshot. It never blocks.
func (s *Service) GetStanding() *Standing { return s.standing.Load() }

// Subscribe returns a signal that is notified of every new view, lease and voting state.
func (s *Service) Subscribe() sched.Signal {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	signal := s.runtime.NewSignal()
	s.subscribers = append(s.subscribers, signal)
	return signal
}

// updateStanding publishes the result of change. The caller holds mutex.
func (s *Service) updateStanding(change func(*Standing)) {
	standing := *s.GetStanding()
	change(&standing)
	// What a joining node copied before a lapse is stale, although it is not responsible for those keys yet.
	hasStaleCopies := standing.hasLapsed && standing.Self.GetState() == identity.StateJoining
	if standing.HasLease(s.runtime.Now()) && !hasStaleCopies {
		wasCatchingUp := standing.Ledger.IsCatchingUp()
		// At a start of the whole network, the grantors have got their leases by now.
		if standing.Ledger.FinishCatchUp(); wasCatchingUp && !standing.Ledger.IsCatchingUp() && !standing.HasSupport(s.runtime.Now()) {
			s.heartbeats.signal.Notify()
		}
	}
	s.standing.Store(&standing)
	for _, subscriber := range s.subscribers {
		subscriber.Notify()
	}
}
