package lease

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// RingTally counts, on each ring of a member that is about to exit, the other active members that stay.
//
// Reservations order only exits whose panels intersect. A ring can have few members in a network of many, so an exit also needs a group of
// members that answer. An eviction may count those with higher positions too: of concurrent evictions, that of the highest has counted none
// of the others.
type RingTally struct{ missingCounts []int }

// NewRingTally returns the tally for a member with prefixes, each of whose rings needs requiredCount other members.
func NewRingTally(prefixes placement.RingPrefixes, requiredCount int) RingTally {
	missingCounts := make([]int, prefixes.GetRingCount())
	for ringIndex := range missingCounts {
		if prefixes.HasRing(ringIndex) {
			missingCounts[ringIndex] = requiredCount
		}
	}
	return RingTally{missingCounts}
}

// AddMember counts a member with prefixes, and reports whether it is on a ring that was short.
func (t RingTally) AddMember(prefixes placement.RingPrefixes) (isNeeded bool) {
	for ringIndex, missingCount := range t.missingCounts {
		if missingCount > 0 && prefixes.HasRing(ringIndex) {
			t.missingCounts[ringIndex], isNeeded = missingCount-1, true
		}
	}
	return isNeeded
}

// IsFull reports whether no ring is short.
func (t RingTally) IsFull() bool { return slices.Max(t.missingCounts) == 0 }
