package lifecycle

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func TestEveryTransitionKeepsTheInvariants(t *testing.T) {
	for _, state := range []identity.State{identity.StateJoining, identity.StateActive, identity.StateLeaving, identity.StateDeparted, identity.StateRevoked} {
		for voteCount := range 2 {
			for event := range EventRejoin + 1 {
				member := identity.Member{State: state, Evictions: make([]identity.EvictionVote, voteCount)}
				next, isAllowed := ApplyEvent(member, event)
				hasDeparted := state != identity.StateRevoked && !member.IsPresent()
				for invariant, holds := range map[string]bool{
					"a revocation is final":                !isAllowed || state != identity.StateRevoked,
					"a departed member can only return":    !hasDeparted || isAllowed == (event == EventReturn || event == EventRejoin && state == identity.StateDeparted),
					"only a return raises the incarnation": (next.Incarnation == 1) == (isAllowed && hasDeparted),
					"only a joining member activates":      !isAllowed || next.State != identity.StateActive || member.GetState() == identity.StateJoining,
					"only a leaving member departs":        !isAllowed || next.IsPresent() || member.GetState() == identity.StateLeaving,
				} {
					if !holds {
						t.Errorf("event %d in state %s with %d eviction votes violates: %s", event, state, voteCount, invariant)
					}
				}
			}
		}
	}
}
