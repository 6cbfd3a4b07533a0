package lease

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/quorum"
)

// RevocationTally counts, for one eviction, what matters only if revoked members may be on the panel that the subject knows.
// They may hold leases. Newcomers may also have been confirmed without them, and so have displaced members that keep leases through them.
type RevocationTally struct {
	// revokedCounts has each signer's upper bound on those members.
	revokedCounts []int
	// GranteeCount is the number of votes from members that have had a heartbeat from the subject.
	GranteeCount int
	// SilentCount is the number of other active members that have not voted and may grant the subject a lease.
	SilentCount int
}

// AddVote counts one vote. knownPanelSize is as in EvictionTally.AddVote.
func (t *RevocationTally) AddVote(revokedCount, knownPanelSize int) {
	t.revokedCounts = append(t.revokedCounts, revokedCount)
	if slices.Sort(t.revokedCounts); knownPanelSize > 0 {
		t.GranteeCount++
	}
}

// ExcludesLease reports whether the subject of votes can have no lease that rests on revoked members.
func (t *RevocationTally) ExcludesLease(votes EvictionTally) bool {
	if len(t.revokedCounts) == 0 {
		return false
	}
	// The bound of every honest signer is valid, and the lowest quorum.MaxMissing may be false.
	revokedCount := t.revokedCounts[min(quorum.MaxMissing, len(t.revokedCounts)-1)]
	leasedCount := revokedCount + max(t.SilentCount, votes.PanelSize-votes.VoteCount)
	return revokedCount == 0 || t.GranteeCount >= quorum.TwoThirds(votes.getKnownSize()) || leasedCount < quorum.OverOneThird(quorum.GroupSize-1)
}
