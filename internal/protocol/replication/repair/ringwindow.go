package repair

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	ringWindowSize = 2
	// A ring with a failed comparison keeps its slot for minSlotDuration. One whose comparisons go on loses it after maxSlotDuration.
	minSlotDuration = time.Second
	maxSlotDuration = 4 * time.Second
	// A round trip above overloadRoundTrip, and above 1/overloadLeaseDivisor of a lease, shows an overload that endangers leases.
	// Every ring then keeps its slot for overloadFactor times the excess, and at most maxOverloadDuration.
	overloadLeaseDivisor = 64
	overloadRoundTrip    = 150 * time.Millisecond
	overloadFactor       = 10
	maxOverloadDuration  = 15 * time.Second
)

// ringWindow limits the rings on which a node catches up at a time.
// When a whole network starts, comparisons of all rings at once would fail for as long as some neighbors are down, and their
// handshakes and retries can delay heartbeats until leases lapse, which restarts the catch-up.
// See journal/decisions/ring-catch-up.md. The zero value is the initial state.
type ringWindow struct {
	slots         []ringSlot
	nextRingIndex int
	// firstRingIndex is the ring at which nextRingIndex is zero. The owner sets it to a result of selectFirstRing.
	firstRingIndex int
	// selectedCount is the number of rings that have been selected so far, repetitions included.
	selectedCount int
	// isWithholding reports that the last call of selectKeys left some keys out.
	isWithholding bool
	// excessRoundTrip is a result of computeExcessRoundTrip. The owner sets it.
	excessRoundTrip time.Duration
}

type ringSlot struct {
	keys     record.Range
	openedAt sched.Instant
}

// computeExcessRoundTrip returns by how much roundTrip, the current time for a control request, shows an overload. It is negative without one.
func computeExcessRoundTrip(roundTrip, leaseDuration time.Duration) time.Duration {
	return roundTrip - max(overloadRoundTrip, leaseDuration/overloadLeaseDivisor)
}

// selectFirstRing spreads the members over the rings. If all of a starting network took the rings in one order,
// each pair would dial each other at the same moment, and make two handshakes.
func selectFirstRing(self placement.Position, ringCount int) int {
	return placement.FindRingIndex(record.ComputeKey(self[:]), ringCount)
}

// trySelectAll reports whether every ring may start now that a group has been found running. That is so once, and only if the group
// is on one of the first rings. The node has then restarted alone; a group that is found later may just have started too.
func (w *ringWindow) trySelectAll(ringCount int) bool {
	if w.selectedCount == 0 || w.selectedCount > ringWindowSize {
		return false
	}
	w.selectedCount += ringCount
	return true
}

// selectKeys returns the part of due whose comparison may start at now. running and failed are the keys that are being compared or await a retry.
func (w *ringWindow) selectKeys(now sched.Instant, ringCount int, due, running, failed record.RangeSet) record.RangeSet {
	w.slots = slices.DeleteFunc(w.slots, func(slot ringSlot) bool {
		elapsed := now.Sub(slot.openedAt)
		if elapsed < min(overloadFactor*w.excessRoundTrip, maxOverloadDuration) {
			return false
		}
		isUnfinished := failed.Overlaps(slot.keys) || due.Overlaps(slot.keys)
		return elapsed >= maxSlotDuration || !running.Overlaps(slot.keys) && (!isUnfinished || elapsed >= minSlotDuration)
	})
	withheld := due
	for _, slot := range w.slots {
		withheld = withheld.Subtract(record.RangeSet{slot.keys})
	}
	for ; len(withheld) > 0 && len(w.slots) < ringWindowSize; w.nextRingIndex = (w.nextRingIndex + 1) % ringCount {
		if keys := placement.GetRingRange((w.firstRingIndex+w.nextRingIndex)%ringCount, ringCount); withheld.Overlaps(keys) {
			w.selectedCount++
			w.slots, withheld = append(w.slots, ringSlot{keys, now}), withheld.Subtract(record.RangeSet{keys})
		}
	}
	w.isWithholding = len(withheld) > 0
	return due.Subtract(withheld)
}
