package retirement

import "github.com/fenwick-commons/fenwick/internal/core/quorum"

// RemovalTally counts the answers about a tenure that a snapshot retires, but that is present in the asker's table.
// Either that table is older than the tenure's departure, or the signer has missed the member.
type RemovalTally struct {
	agreeingCount, objectingCount int
}

// AddAnswer counts a member that has an established table. isForgotten reports that its snapshot retires the tenure too,
// and that it has no record of that member but an earlier tombstone. A member without a lease may have an old table itself, so it cannot object.
func (t *RemovalTally) AddAnswer(isForgotten, hasLease bool) {
	if isForgotten {
		t.agreeingCount++
	} else if hasLease {
		t.objectingCount++
	}
}

// IsConfirmed reports whether the asker may treat the tenure as evicted.
func (t RemovalTally) IsConfirmed() bool {
	return t.agreeingCount >= quorum.Intersecting && t.agreeingCount > t.objectingCount
}
