package lease

import "github.com/fenwick-commons/fenwick/internal/core/quorum"

// DisputeTally counts the answers about a reported eviction whose votes do not verify in the asker's view.
// They are from the asker's own panel, which the reporters cannot choose, and from at most quorum.Intersecting reporters.
type DisputeTally struct {
	// AgreeingCount members have that eviction, and ObjectingCount another record of its subject.
	AgreeingCount, ObjectingCount int
	// SupportedCount of the objecting members have a lease with support. They are not evicted, and soon get every real eviction.
	SupportedCount int
	// SilentCount members were asked and have not answered.
	SilentCount int

	// The remaining fields matter only if NeedsSigners.

	// SignerCount admitted members, on any panel and in any state, have validly signed the eviction.
	SignerCount int
	// NonSignerCount members among the asker and its panel, apart from the subject, neither agree nor have signed,
	// and have been active since before any eviction that the asker lacks.
	NonSignerCount int
}

// IsCredible reports whether more members have the eviction than may be dishonest in a group.
func (t DisputeTally) IsCredible() bool { return t.AgreeingCount >= quorum.Intersecting }

// isVetoed reports whether more supported members object than may be dishonest. Returners that lack each other's evictions have no support.
func (t DisputeTally) isVetoed() bool { return t.SupportedCount >= quorum.Intersecting }

// IsConfirmed reports whether the asker adopts the eviction of a member that is present in its table.
func (t DisputeTally) IsConfirmed() bool {
	return t.hasEvictionQuorum() && !t.isVetoed() || t.NeedsSigners() && t.SignerCount >= t.countRequiredSigners()
}

// HasMajority reports whether most of the members that were asked have the eviction.
func (t DisputeTally) HasMajority() bool {
	return t.IsCredible() && t.AgreeingCount > t.ObjectingCount+t.SilentCount
}

// hasEvictionQuorum reports whether as large a share of the members that were asked has the eviction as may sign one.
func (t DisputeTally) hasEvictionQuorum() bool {
	return t.IsCredible() && t.AgreeingCount >= quorum.TwoThirds(t.AgreeingCount+t.ObjectingCount+t.SilentCount)
}

// NeedsSigners reports whether IsConfirmed depends on the signers. Most members of an old table may be gone,
// and members that return together may all lack each other's evictions.
func (t DisputeTally) NeedsSigners() bool {
	isSupported := t.AgreeingCount > t.ObjectingCount || t.AgreeingCount >= quorum.OverOneThird(quorum.PanelSize)
	return t.IsCredible() && isSupported && !t.isVetoed() && !t.hasEvictionQuorum()
}

// countRequiredSigners returns the fewest signers that the first of the evictions which the asker lacks can have.
// Its panel had its own signers and those that were evicted later, and 2/3 of it have signed. Its adoption leaves fewer of the latter,
// and the next one follows. Objecting and silent members may instead have joined since, so they weigh less than NonSignerCount.
func (t DisputeTally) countRequiredSigners() int {
	required := 2 * t.NonSignerCount
	if !t.HasMajority() {
		required = max(required, t.ObjectingCount+1, quorum.TwoThirds(t.SilentCount-1))
	}
	return min(required, quorum.TwoThirds(quorum.PanelSize))
}

// IsContested reports whether some tables keep the eviction although the others do not adopt it. Only a later incarnation supersedes it there.
func (t DisputeTally) IsContested() bool {
	return !t.IsConfirmed() && t.AgreeingCount > 0 && (t.isVetoed() || t.ObjectingCount >= max(t.AgreeingCount, quorum.Intersecting))
}
