package lease

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// HiddenGrantTally bounds the grants that the subject of an eviction can get because revoked members may hold leases: their own, and
// those of members that newcomers have displaced. MaxUnawareCount rules the latter out only if no revoked member adds to them.
type HiddenGrantTally struct {
	// unacknowledgedCounts has each signer's upper bound on the revocations that the subject lacks,
	// and onPanelCounts on those whose members would be on the signers' panel.
	unacknowledgedCounts, onPanelCounts []int
	// newcomerCount is the number of witnesses that the subject may not know. Each may have displaced one member.
	newcomerCount int
	// SilentCount is an upper bound on the other active members that can be unaware of a newcomer.
	SilentCount int
}

// AddVote counts one vote. isNewcomer applies only to a witness.
func (t *HiddenGrantTally) AddVote(unacknowledgedCount, onPanelCount int, isNewcomer bool) {
	t.unacknowledgedCounts, t.onPanelCounts = append(t.unacknowledgedCounts, unacknowledgedCount), append(t.onPanelCounts, onPanelCount)
	if isNewcomer {
		t.newcomerCount++
	}
}

// selectHonestBound returns the lowest of bounds that is valid even if quorum.MaxMissing of them are false.
func selectHonestBound(bounds []int) int {
	return slices.Sorted(slices.Values(bounds))[min(quorum.MaxMissing, len(bounds)-1)]
}

// CountRevoked returns an upper bound on the revoked members that the subject may regard as active. There must be a vote.
func (t *HiddenGrantTally) CountRevoked() int { return selectHonestBound(t.unacknowledgedCounts) }

// ExcludesLease reports whether no revoked member can grant the subject of votes a lease, or the hidden grants give it none,
// or at most 2 members can give leased ones. With the subject, those are too few for any quorum of a group. There must be a vote.
func (t *HiddenGrantTally) ExcludesLease(votes EvictionTally) bool {
	// Each newcomer may have displaced a revoked member or a silent one.
	vanishedCount := selectHonestBound(t.onPanelCounts) + t.newcomerCount
	revokedCount := min(t.CountRevoked(), vanishedCount)
	// A newcomer on a panel that was not full has displaced nobody, and a displaced member that answers is aware of it.
	knownSize, abstainingCount := max(votes.KnownPanelSize, votes.PanelSize-t.newcomerCount), votes.PanelSize-votes.VoteCount
	silentCount := max(t.SilentCount, abstainingCount)
	possible := GrantTally{
		PanelSize: knownSize, GrantCount: knownSize - votes.WitnessCount + t.newcomerCount, LeasedCount: min(vanishedCount+abstainingCount, revokedCount+silentCount),
	}
	return revokedCount == 0 || !possible.IsQuorum() || revokedCount+silentCount <= quorum.MaxMissing
}
