package voting

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// copyHistory is what a joining node's complete copies prove: its disk has the records of the members whose evictions it knew before those began.
// It is not saved, and no report relies on it.
type copyHistory struct {
	// keys has the copied keys that the node has retained since, without a loss of records, and has not yet completed in their groups.
	keys record.RangeSet
	// epoch is the lowest Comparison.Epoch of those copies.
	epoch Epoch
	// evictions has the latest eviction that the process has learned of for each member.
	evictions []notedEviction
}

type notedEviction struct {
	position placement.Position
	// since is the lowest Epoch of a copy that resolves the eviction.
	since Epoch
}

func (h *copyHistory) addCopy(finished Comparison) {
	if len(h.keys) == 0 || finished.Epoch < h.epoch {
		h.epoch = finished.Epoch
	}
	h.keys = h.keys.Add(finished.Keys)
}

func (h *copyHistory) addEviction(added notedEviction) {
	others := slices.DeleteFunc(slices.Clone(h.evictions), func(known notedEviction) bool { return known.position == added.position })
	h.evictions = append(others, added)
}

func (h *copyHistory) hasResolved(keys record.Range, position placement.Position) bool {
	return h.keys.Covers(keys) && !slices.ContainsFunc(h.evictions, func(known notedEviction) bool { return known.position == position && known.since > h.epoch })
}

// RestrictCopies must follow each change of retained and each ApplyComparison. The node may prune its copies of all other keys.
func (l *Ledger) RestrictCopies(retained record.RangeSet) {
	l.copies.keys = l.copies.keys.Intersect(retained)
}

// updateCopies records finished, which was complete, and reports whether that has added a copy.
func (l *Ledger) updateCopies(finished Comparison) (isAdded bool) {
	switch state := l.GetState(finished.Keys); {
	case state == StateComplete && l.copies.keys.Overlaps(finished.Keys):
		l.copies.keys = l.copies.keys.Subtract(record.RangeSet{finished.Keys})
	case state == StateOutside && !l.IsDistrustedSince(finished.Epoch) && !l.copies.keys.Covers(finished.Keys):
		l.copies.addCopy(finished)
		return true
	}
	return false
}
