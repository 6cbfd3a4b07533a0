package lease

import "github.com/fenwick-commons/fenwick/internal/core/quorum"

// MissedRemovals bounds the evicted and the revoked members that a member may still regard as active. A grantor counts them
// from that member's last heartbeat with a table equal to its own.
type MissedRemovals struct {
	_            struct{} `cbor:",toarray"`
	EvictedCount uint8
	// RevokedCount leaves out the members that had departed before their revocation, because those hold no lease.
	RevokedCount uint8
}

// ExcludesLease reports whether the member, whose own panel has panelSize members, has no lease if its only grantors are
// the missed members and silentCount other active ones.
func (m MissedRemovals) ExcludesLease(panelSize, silentCount int) bool {
	leasedCount := silentCount + int(m.RevokedCount)
	return !GrantTally{PanelSize: panelSize, GrantCount: leasedCount + int(m.EvictedCount), LeasedCount: leasedCount}.IsQuorum()
}

// BoundReplacedGrantors is the count for ReplacementTally from a signer that has had no heartbeat from the member. Newcomers may have taken the
// whole panel since, so each missed eviction counts wherever it ranks, and so does each member that may be unaware of those newcomers.
func (m MissedRemovals) BoundReplacedGrantors() int { return int(m.EvictedCount) + MaxUnawareCount }

// CopyMissedRemovals returns counts that hold although quorum.MaxMissing of reports are false, and false if those are too few.
// Each report is from another member of the subject's panel, which has the same removals as the node.
func CopyMissedRemovals(reports []MissedRemovals) (MissedRemovals, bool) {
	if len(reports) < quorum.Intersecting {
		return MissedRemovals{}, false
	}
	var evictedCounts, revokedCounts []int
	for _, report := range reports {
		evictedCounts, revokedCounts = append(evictedCounts, int(report.EvictedCount)), append(revokedCounts, int(report.RevokedCount))
	}
	return MissedRemovals{EvictedCount: uint8(selectHonestBound(evictedCounts)), RevokedCount: uint8(selectHonestBound(revokedCounts))}, true
}
