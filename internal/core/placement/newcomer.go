package placement

import (
	"slices"
	"time"
)

const (
	// ReturnPeriod is how long after its eviction a member is expected to return with its disk. A later returner finds one newcomer
	// beside it on most rings, whose disk then limits every return of either. See journal/decisions/late-surplus.md.
	ReturnPeriod = 7 * 24 * time.Hour
	// PendingPeriod is how long after its admission a node is expected to start. It does not scale with the network's hour.
	PendingPeriod = 24 * time.Hour
	// balancedPrefixSize is the number of bytes of a position that balance decides.
	balancedPrefixSize = 8
)

// CountsAsPending reports whether a certificate of domain, whose node has not started within age, counts when a newcomer of
// newcomerDomain is placed. An overdue one keeps its gaps, so that no further one becomes adjacent. But it separates no other domain's nodes.
func CountsAsPending(age time.Duration, domain, newcomerDomain string) bool {
	return age < PendingPeriod || newcomerDomain == "" || newcomerDomain == domain
}

// WithOwner returns p with its last bytes from publicKey, so that two keys get distinct positions whatever their issuers know.
func (p Position) WithOwner(publicKey [32]byte) Position {
	copy(p[balancedPrefixSize:], publicKey[:])
	return p
}

// GapShare is the pseudorandom part of all gaps in which one of several issuers places newcomers. With one table they
// would otherwise choose the same gaps, and their newcomers would be neighbors on every ring. The zero value has every gap.
type GapShare struct {
	IssuerIndex, IssuerCount int
	// Rotation passes each gap on to the next issuer, so that those of an idle issuer are filled too.
	Rotation uint32
}

// discountOthers lowers the scores of the other issuers' gaps. scores has one for the gap after each of entries.
func (s GapShare) discountOthers(scores []float64, entries []ringEntry) []float64 {
	const hashMultiplier = 0x9e3779b97f4a7c15
	if s.IssuerCount < 2 {
		return scores
	}
	factors := slices.Repeat([]float64{1e-30}, s.IssuerCount)
	factors[(s.IssuerIndex+int(s.Rotation))%s.IssuerCount] = 1
	for rank, entry := range entries {
		hash := uint64(entry.prefix) * hashMultiplier >> 32
		scores[rank] *= factors[hash*uint64(s.IssuerCount)>>32]
	}
	return scores
}

// sortByPrefix is a radix sort, with scratch as long as entries. A comparison sort would take most of an admission's time among 40,000 members.
func sortByPrefix(entries, scratch []ringEntry) {
	const digitBitCount, digitMask = 11, 1<<11 - 1
	var offsets [3][digitMask + 1]uint32
	for _, entry := range entries {
		offsets[0][entry.prefix&digitMask]++
		offsets[1][entry.prefix>>digitBitCount&digitMask]++
		offsets[2][entry.prefix>>(2*digitBitCount)]++
	}
	source, target := entries, scratch
	for passIndex := range offsets {
		passOffsets, total := &offsets[passIndex], uint32(0)
		for digit, count := range passOffsets {
			passOffsets[digit], total = total, total+count
		}
		for _, entry := range source {
			digit := entry.prefix >> (passIndex * digitBitCount & 31) & digitMask
			target[passOffsets[digit]] = entry
			passOffsets[digit]++
		}
		source, target = target, source
	}
	copy(entries, source)
}
