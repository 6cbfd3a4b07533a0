package lease

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/quorum"
)

// HiddenGrantTally bounds the grants that the subject of an eviction can get because revoked members may hold leases: their own, and
// those of members that newcomers have displaced. MaxUnawareCount rules the latter out only if no revoked member adds to them.
type HiddenGrantTally struct {
	// revokedCounts has each signer's upper bound on the revoked members on the panel that the subject knows, in ascending order.
	revokedCounts []int
	// newcomerCount is the number of witnesses that the subject may not know. Each may have displaced one member.
	newcomerCount int
	// SilentCount is an upper bound on the other active members that can be unaware of a newcomer.
	SilentCount int
}

// AddVote counts one vote. isNewcomer applies only to a witness.
func (t *HiddenGrantTally) AddVote(revokedCount int, isNewcomer bool) {
	t.revokedCounts = append(t.revokedCounts, revokedCount)
	if slices.Sort(t.revokedCounts); isNewcomer {
		t.newcomerCount++
	}
}

// ExcludesLease reports whether no revoked member can grant the subject of votes a lease, or the hidden grants give it none,
// or at most 2 members can give leased ones. With the subject, those are too few for any quorum of a group. There must be a vote.
func (t *HiddenGrantTally) ExcludesLease(votes EvictionTally) bool {
	// The bound of every honest signer is valid, and the lowest quorum.MaxMissing may be false.
	revokedCount := t.revokedCounts[min(quorum.MaxMissing, len(t.revokedCounts)-1)]
	// A newcomer on a panel that was not full has displaced nobody, and a displaced member that answers is aware of it.
	knownSize, abstainingCount := max(votes.KnownPanelSize, votes.PanelSize-t.newcomerCount), votes.PanelSize-votes.VoteCount
	silentCount := max(t.SilentCount, abstainingCount)
	possible := GrantTally{
		PanelSize: knownSize, GrantCount: knownSize - votes.WitnessCount + t.newcomerCount, LeasedCount: revokedCount + min(abstainingCount+t.newcomerCount, silentCount),
	}
	return revokedCount == 0 || !possible.IsQuorum() || revokedCount+silentCount <= quorum.MaxMissing
}
