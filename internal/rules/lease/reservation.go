package lease

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// Reservations has the evictions that a signer has agreed to in polls that may still succeed.
//
// A signer cannot withdraw a vote, and refuses one that would leave a ring short together with its other votes. Two evictions that
// exclude each other could so split the signers for good. The quorums of their polls intersect, so with reservations at most one succeeds.
type Reservations []Reservation

// Reservation is one collector's poll for the eviction of Subject.
type Reservation struct {
	Collector identity.PublicKey
	Subject   placement.Position
	ExpiresAt sched.Instant
}

// Add stores added in place of an earlier poll of its collector for its subject.
func (r *Reservations) Add(added Reservation) {
	r.Cancel(added.Collector, added.Subject)
	*r = append(*r, added)
}

// Cancel removes the reservation of collector for subject.
func (r *Reservations) Cancel(collector identity.PublicKey, subject placement.Position) {
	*r = slices.DeleteFunc(*r, func(known Reservation) bool { return known.Collector == collector && known.Subject == subject })
}

// ListSubjects removes the reservations that have expired at now, and returns the subjects of the others.
func (r *Reservations) ListSubjects(now sched.Instant) (subjects []placement.Position) {
	*r = slices.DeleteFunc(*r, func(known Reservation) bool { return known.ExpiresAt <= now })
	for _, known := range *r {
		subjects = append(subjects, known.Subject)
	}
	return subjects
}
