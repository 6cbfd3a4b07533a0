package lease

import "github.com/fenwick-commons/fenwick/internal/quorum"

// DisputeTally counts the answers about a reported eviction whose votes do not verify in the asker's view.
// They are from the asker's own panel, which the reporters cannot choose, and from at most quorum.Intersecting reporters.
type DisputeTally struct {
	// AgreeingCount members have that eviction, and ObjectingCount another record of its subject.
	AgreeingCount, ObjectingCount int
}

// IsCredible reports whether more members have the eviction than may be dishonest in a group.
func (t DisputeTally) IsCredible() bool { return t.AgreeingCount >= quorum.Intersecting }

// IsConfirmed reports whether the asker adopts the eviction. Silent members do not object, because most members of an old table may be gone.
// More than a third of a full panel outweigh any objections, because members that return together may all lack each other's evictions.
func (t DisputeTally) IsConfirmed() bool {
	return t.IsCredible() && t.AgreeingCount > t.ObjectingCount || t.AgreeingCount >= quorum.OverOneThird(quorum.PanelSize)
}

// IsContested reports whether some tables keep the eviction although the others do not adopt it. Only a later incarnation supersedes it there.
func (t DisputeTally) IsContested() bool {
	return !t.IsConfirmed() && t.AgreeingCount > 0 && t.ObjectingCount >= max(t.AgreeingCount, quorum.Intersecting)
}
