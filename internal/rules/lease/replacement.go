package lease

import "github.com/fenwick-commons/fenwick/internal/core/quorum"

// ReplacementTally bounds the signers that have replaced a member which the subject of an eviction still counts. A signer alone can only
// compare itself with every eviction that the network has had, but each one that the subject has missed has displaced at most one signer.
type ReplacementTally struct {
	granteeCount, otherCount int
	// missedCounts has each signer's bound on the members of the subject's panel that were evicted since the subject last had its table,
	// if it has missed no revocation.
	missedCounts []int
}

// AddVote counts one vote. hasHeard reports that its signer has had the subject's heartbeat. missedCount is negative if it is unknown.
func (t *ReplacementTally) AddVote(hasHeard bool, missedCount int) {
	if hasHeard {
		t.granteeCount++
	} else {
		t.otherCount++
	}
	if missedCount >= 0 {
		t.missedCounts = append(t.missedCounts, missedCount)
	}
}

// CountWitnesses returns a lower bound of EvictionTally.WitnessCount.
//
// HiddenGrantTally does not know which of those are newcomers, and need not: the signers with a count have found no missed revocation,
// and are enough to make its CountRevoked zero.
func (t *ReplacementTally) CountWitnesses() int {
	if len(t.missedCounts) < quorum.Intersecting {
		return 0
	}
	return t.granteeCount + max(t.otherCount-selectHonestBound(t.missedCounts), 0)
}
