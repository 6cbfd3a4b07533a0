package lease

import (
	"maps"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// ExitReservations has the active members that have announced an exit from their groups, each with the time by which it follows.
// The node counts them as gone when it decides a leave, a step back or an eviction. A member can reserve only its own exit,
// so a dishonest one blocks nothing that a real exit would not.
type ExitReservations map[placement.Position]sched.Instant

// NoteHeartbeat ends the reservation of a member that is still active at now, after its deadline.
// Time alone ends none: the member may have left its groups, and be unable to tell this node.
func (r ExitReservations) NoteHeartbeat(position placement.Position, now sched.Instant) {
	if deadline, isReserved := r[position]; isReserved && now >= deadline {
		delete(r, position)
	}
}

// ListSubjects returns the members with a reservation, in no particular order.
func (r ExitReservations) ListSubjects() []placement.Position { return slices.Collect(maps.Keys(r)) }

// ExitTally counts a panel's answers to a reservation.
type ExitTally struct{ PanelSize, GrantCount, RefusalCount int }

// IsQuorum reports whether the exit may follow. The grantors intersect every eviction quorum, and a member that is leaving refuses.
func (t ExitTally) IsQuorum() bool {
	return t.RefusalCount == 0 && t.GrantCount >= quorum.OverOneThird(t.PanelSize)
}
