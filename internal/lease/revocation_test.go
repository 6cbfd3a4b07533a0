package lease

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/quorum"
)

// knownPanel divides the panel that a subject knows. All but the signers grant it leases, and only the evicted members hold none.
type knownPanel struct {
	signerCount, silentCount, evictedCount, revokedCount int
	// displacedCount members have been displaced by newcomers that sign, and replacedCount evicted or revoked ones by other signers.
	displacedCount, replacedCount int
}

func (p knownPanel) getSize() int {
	return p.signerCount + p.silentCount + p.evictedCount + p.revokedCount + p.displacedCount
}

func (p knownPanel) isEvicted() bool {
	votes := EvictionTally{PanelSize: p.signerCount + p.silentCount + p.displacedCount + p.replacedCount}
	revocations := RevocationTally{SilentCount: p.silentCount + p.displacedCount}
	for index := range votes.PanelSize - p.silentCount {
		knownSize, revokedCount := 0, p.revokedCount
		if index < p.signerCount {
			knownSize = p.getSize()
		}
		if index < quorum.MaxMissing {
			revokedCount = 0 // The signer lies.
		}
		votes.AddVote(index < p.signerCount+p.displacedCount, knownSize)
		revocations.AddVote(revokedCount, knownSize)
	}
	return votes.IsQuorum() && revocations.ExcludesLease(votes)
}

func TestNoLeasedQuorumSurvivesAnEvictionAfterRevocations(t *testing.T) {
	const countLimit = quorum.PanelSize + 1
	for code := range countLimit * countLimit * countLimit * countLimit * countLimit {
		takeCount := func() (count int) {
			code, count = code/countLimit, code%countLimit
			return count
		}
		panel := knownPanel{signerCount: takeCount(), silentCount: takeCount(), evictedCount: takeCount(), revokedCount: takeCount(), displacedCount: takeCount()}
		size := panel.getSize()
		if size < quorum.GroupSize-1 || size > quorum.PanelSize || panel.revokedCount == 0 || panel.displacedCount > 0 && panel.evictedCount > 0 {
			continue
		}
		grants := GrantTally{PanelSize: size, GrantCount: size - panel.signerCount, LeasedCount: size - panel.signerCount - panel.evictedCount}
		for panel.replacedCount = range panel.evictedCount + panel.revokedCount + 1 {
			if voteCount := panel.signerCount + panel.displacedCount + panel.replacedCount; voteCount > quorum.MaxMissing && grants.IsQuorum() && panel.isEvicted() {
				t.Fatalf("%+v gives both a lease and an eviction", panel)
			}
		}
	}
}

func TestEvictionsThatRevocationsAllow(t *testing.T) {
	for _, panel := range []knownPanel{
		{signerCount: 11, revokedCount: 5},
		{signerCount: 6, evictedCount: 8, revokedCount: 2, replacedCount: 10},
		{signerCount: 6, silentCount: 3, evictedCount: 7, replacedCount: 7},
	} {
		if !panel.isEvicted() {
			t.Errorf("%+v gives no eviction, expected one", panel)
		}
	}
}
