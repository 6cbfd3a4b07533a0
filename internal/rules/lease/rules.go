// Package lease has the rules for leases and evictions, and the state that each side keeps for them. It performs no I/O,
// and its types are not safe for concurrent use.
//
// Invariants:
//   - Every lease quorum intersects every eviction quorum, also after evictions or revocations have changed the panel on the signers' side only.
//   - A signer of an eviction has granted that incarnation no lease for a departure timeout, and never grants it one again.
//   - An incarnation that was evicted never holds a lease again, even if every member that knows of the eviction is gone.
package lease

import (
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// MemberID names one incarnation of a member.
type MemberID struct {
	_           struct{} `cbor:",toarray"`
	Position    placement.Position
	Incarnation uint64
}

// GrantTally counts a panel's grants in one round of heartbeats.
type GrantTally struct {
	PanelSize, GrantCount int
	// LeasedCount is the number of grants from members that hold a lease, and so have not been evicted.
	LeasedCount int
}

func (t *GrantTally) addGrant(isLeased bool) {
	if t.GrantCount++; isLeased {
		t.LeasedCount++
	}
}

// IsQuorum reports whether the grants give a lease. The second alternative is how a whole network starts.
func (t GrantTally) IsQuorum() bool {
	overOneThird := quorum.OverOneThird(t.PanelSize)
	return t.GrantCount >= overOneThird && t.LeasedCount >= min(overOneThird, quorum.LeasedGrants) || t.GrantCount >= quorum.TwoThirds(t.PanelSize)
}

// MaxUnawareCount is the number of active members that may be unaware of a newcomer which signs evictions. Even with the grants of
// evicted members, they cannot give each other quorum.LeasedGrants, and they are no quorum of a group.
const MaxUnawareCount = min(quorum.LeasedGrants, quorum.Write-1, quorum.Absent-1)

// ExcludesStaleSide reports whether more grants are leased than the members that are unaware of a newcomer can give.
// Those may be evicted and still hold leases, and joiners among them could complete an absent quorum.
func (t GrantTally) ExcludesStaleSide() bool {
	return t.LeasedCount >= min(quorum.OverOneThird(t.PanelSize), MaxUnawareCount+1)
}

// EvictionTally counts a panel's votes for one eviction.
type EvictionTally struct {
	PanelSize, VoteCount int
	// WitnessCount is the number of votes from members that are also on the panel that the subject knows.
	WitnessCount int
	// KnownPanelSize is the size of that panel according to the subject's last heartbeats, or zero.
	KnownPanelSize int
	// RecentlyEvictedCount members of the panel were evicted within a lease duration, and have no successor that withholds its vote.
	// Their leases have ended, but the subject's may still rest on their leased grants.
	RecentlyEvictedCount int
}

// AddVote counts one vote. knownPanelSize is from the last heartbeat that its signer has had from the subject, or zero.
func (t *EvictionTally) AddVote(isWitness bool, knownPanelSize int) {
	t.KnownPanelSize = max(t.KnownPanelSize, min(knownPanelSize, quorum.PanelSize))
	if t.VoteCount++; isWitness {
		t.WitnessCount++
	}
}

// IsQuorum reports whether the votes rule out every lease quorum of the subject. The subject may not know that members of its panel
// were evicted, and may still get their grants, but those are not leased. HiddenGrantTally accounts for those that are.
func (t EvictionTally) IsQuorum() bool {
	knownSize := max(t.KnownPanelSize, t.PanelSize)
	excludesUnleasedQuorum := t.WitnessCount >= quorum.OverOneThird(knownSize)
	excludesLeasedQuorum := t.WitnessCount >= quorum.TwoThirds(knownSize) || t.PanelSize-t.VoteCount+t.RecentlyEvictedCount < quorum.LeasedGrants
	return t.VoteCount >= quorum.TwoThirds(t.PanelSize) && excludesUnleasedQuorum && excludesLeasedQuorum
}

// IsEvictableBy reports whether signerCount members of a panel of panelSize can evict its subject, with the fewest witnesses that any eviction needs.
func IsEvictableBy(signerCount, panelSize int) bool {
	return EvictionTally{PanelSize: panelSize, VoteCount: signerCount, WitnessCount: quorum.OverOneThird(panelSize)}.IsQuorum()
}
