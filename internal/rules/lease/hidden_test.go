package lease

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// knownPanel divides the panel that a subject knows. All but the signers grant it leases, and only the evicted members hold none.
type knownPanel struct {
	signerCount, silentCount, evictedCount, revokedCount int
	// displacedCount members have been displaced by newcomers that sign, and replacedCount evicted or revoked ones by other signers.
	displacedCount, replacedCount int
	// displacedEvictedCount of the evicted members would have been displaced by newcomers that sign.
	displacedEvictedCount int
	// displacedRevokedCount of the revoked members would have been, too.
	displacedRevokedCount int
	// addedCount newcomers sign, and have displaced nobody.
	addedCount int
}

func (p knownPanel) getSize() int {
	return p.signerCount + p.silentCount + p.evictedCount + p.revokedCount + p.displacedCount
}

func (p knownPanel) isEvicted() bool {
	votes := EvictionTally{PanelSize: p.signerCount + p.silentCount + p.displacedCount + p.displacedEvictedCount + p.displacedRevokedCount + p.replacedCount + p.addedCount}
	hidden, witnessCount := HiddenGrantTally{SilentCount: p.silentCount + p.displacedCount}, p.signerCount+p.displacedCount+p.displacedEvictedCount+p.displacedRevokedCount+p.addedCount
	for index := range votes.PanelSize - p.silentCount {
		knownSize, revokedCount := 0, p.revokedCount
		if index < p.signerCount {
			knownSize = p.getSize()
		}
		if index < quorum.MaxMissing {
			revokedCount = 0 // The signer lies.
		}
		votes.AddVote(index < witnessCount, knownSize)
		hidden.AddVote(revokedCount, max(revokedCount-p.displacedRevokedCount, 0), p.signerCount <= index && index < witnessCount)
	}
	return votes.IsQuorum() && hidden.ExcludesLease(votes)
}

func TestNoLeaseSurvivesAnEvictionAfterRevocationsAndJoins(t *testing.T) {
	const countLimit = quorum.PanelSize + 1
	for code := range countLimit * countLimit * countLimit * countLimit * countLimit {
		takeCount := func() (count int) {
			code, count = code/countLimit, code%countLimit
			return count
		}
		panel := knownPanel{signerCount: takeCount(), silentCount: takeCount(), evictedCount: takeCount(), revokedCount: takeCount(), displacedCount: takeCount()}
		size := panel.getSize()
		if size < quorum.GroupSize-1 || size > quorum.PanelSize {
			continue
		}
		grants := GrantTally{PanelSize: size, GrantCount: size - panel.signerCount, LeasedCount: size - panel.signerCount - panel.evictedCount}
		if !grants.IsQuorum() {
			continue
		}
		for panel.displacedEvictedCount = range panel.evictedCount + 1 {
			for panel.displacedRevokedCount = range panel.revokedCount + 1 {
				for panel.replacedCount = range panel.evictedCount - panel.displacedEvictedCount + panel.revokedCount - panel.displacedRevokedCount + 1 {
					for panel.addedCount = range quorum.PanelSize - size + 1 {
						if !panel.isExempt(grants) && panel.isEvicted() {
							t.Fatalf("%+v gives both a lease and an eviction", panel)
						}
					}
				}
			}
		}
	}
}

// isExempt reports whether p, which gives its subject grants, cannot arise or may end in an eviction.
func (p knownPanel) isExempt(grants GrantTally) bool {
	newcomerCount := p.displacedCount + p.displacedEvictedCount + p.displacedRevokedCount + p.addedCount
	if p.signerCount+newcomerCount+p.replacedCount <= quorum.MaxMissing {
		return true
	}
	if newcomerCount == 0 {
		return false
	}
	// A newcomer signs only if at most MaxUnawareCount active members with leases are unaware of it, and at most a third of the old ones or 2.
	// A revoked member is not active.
	unawareCount, oldCount := 1+p.silentCount+p.displacedCount, 1+p.signerCount+p.silentCount+p.displacedCount+p.replacedCount
	if p.revokedCount == 0 && unawareCount > max(min(MaxUnawareCount, quorum.OneThird(oldCount)), quorum.MaxMissing) {
		return true
	}
	// Only newcomers can evict a member that has a lease through evicted ones, and only while its side is no write quorum.
	return grants.LeasedCount <= quorum.MaxMissing || p.revokedCount == 0 && p.evictedCount > 0 && 1+grants.LeasedCount < quorum.Write
}

func TestDisplacedRevokedMembersStillCount(t *testing.T) {
	for revokedCount := 1; revokedCount <= quorum.PanelSize/2; revokedCount++ {
		for displacedCount := range revokedCount + 1 {
			panel := knownPanel{silentCount: 3, evictedCount: max(3-revokedCount, 0), revokedCount: revokedCount, displacedRevokedCount: displacedCount}
			panel.signerCount, panel.replacedCount = quorum.PanelSize-panel.getSize(), panel.evictedCount+revokedCount-displacedCount
			if panel.isEvicted() {
				t.Errorf("%+v gives both a lease and an eviction", panel)
			}
		}
	}
}

func TestEvictionsThatHiddenGrantsAllow(t *testing.T) {
	for _, panel := range []knownPanel{
		{signerCount: 11, revokedCount: 5},
		{signerCount: 10, silentCount: 4, addedCount: 2},
		{signerCount: 10, silentCount: 3, revokedCount: 1, addedCount: 3},
		{signerCount: 2, silentCount: 4, displacedCount: 10},
		{signerCount: 10, silentCount: 1, displacedCount: 2, evictedCount: 3, displacedEvictedCount: 3},
		{displacedCount: 2, evictedCount: 14, displacedEvictedCount: 14},
		{signerCount: 6, evictedCount: 8, revokedCount: 2, replacedCount: 10},
		{signerCount: 6, silentCount: 3, evictedCount: 7, replacedCount: 7},
	} {
		if !panel.isEvicted() {
			t.Errorf("%+v gives no eviction, expected one", panel)
		}
	}
}
