package lease

import "github.com/fenwick-commons/fenwick/internal/core/quorum"

// DisputeTally counts the answers about a reported eviction whose votes do not verify in the asker's view.
// They are from the asker's own panel, which the reporters cannot choose, and from at most quorum.Intersecting reporters.
type DisputeTally struct {
	// AgreeingCount members have that eviction, and ObjectingCount another record of its subject.
	AgreeingCount, ObjectingCount int
	// SilentCount members were asked and have not answered.
	SilentCount int
	// SignerCount admitted members, on any panel and in any state, have validly signed it. It matters only if NeedsSigners.
	SignerCount int
}

// IsCredible reports whether more members have the eviction than may be dishonest in a group.
func (t DisputeTally) IsCredible() bool { return t.AgreeingCount >= quorum.Intersecting }

// IsConfirmed reports whether the asker adopts the eviction. Silent members do not object, because most members of an old table may be gone.
// Members that return together may all lack each other's evictions. The first of those has more signers than they are, or 2/3 of a full panel.
func (t DisputeTally) IsConfirmed() bool {
	isOutsigned := t.SignerCount >= min(t.ObjectingCount+1, quorum.TwoThirds(quorum.PanelSize))
	isAgreed := t.IsCredible() && t.AgreeingCount > t.ObjectingCount || t.isLargeMinority() && isOutsigned
	return isAgreed && (!t.isCutOff() || t.explainsSilence())
}

// NeedsSigners reports whether IsConfirmed can depend on SignerCount.
func (t DisputeTally) NeedsSigners() bool {
	return t.isLargeMinority() || t.IsCredible() && t.isCutOff()
}

// isLargeMinority reports whether more than a third of a full panel have the eviction, but no majority.
func (t DisputeTally) isLargeMinority() bool {
	return quorum.OverOneThird(quorum.PanelSize) <= t.AgreeingCount && t.AgreeingCount <= t.ObjectingCount
}

// isCutOff reports whether most members were silent, so that a few colluders can be a majority of the others.
func (t DisputeTally) isCutOff() bool { return t.SilentCount > t.AgreeingCount+t.ObjectingCount }

// explainsSilence reports whether the eviction can be the first of those of the silent members. The rest of them were then active,
// so its panel was at least as large. Its adoption leaves fewer silent members, and the next one follows.
func (t DisputeTally) explainsSilence() bool {
	return t.SignerCount >= quorum.TwoThirds(min(t.SilentCount-1, quorum.PanelSize))
}

// IsContested reports whether some tables keep the eviction although the others do not adopt it. Only a later incarnation supersedes it there.
func (t DisputeTally) IsContested() bool {
	return !t.IsConfirmed() && t.AgreeingCount > 0 && t.ObjectingCount >= max(t.AgreeingCount, quorum.Intersecting)
}
