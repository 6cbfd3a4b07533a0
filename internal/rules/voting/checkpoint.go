package voting

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// A checkpoint is the key list of a range on one member, and the evictions and finished leaves that the member had resolved by then.
// Records are immutable, so whoever stores every listed key has the records of those members, whatever has happened since.

// SetRetained must accompany each view. The node may prune every key outside retained, and names no former holder there.
func (l *Ledger) SetRetained(retained record.RangeSet) {
	previous := l.resolved.selectKeys(func(status keyStatus) bool { return status.state != StateOutside })
	l.applyEvent(&l.resolved, previous.Subtract(retained), EventExit)
	l.applyEvent(&l.resolved, retained.Subtract(previous), EventEnter)
}

// NoteUnseenDepartures must accompany a view with a new marker, or with a nearby departure for which the caller adds no former holder.
// Those members may have been in any group without the node's knowledge.
func (l *Ledger) NoteUnseenDepartures() {
	l.applyEvent(&l.resolved, record.RangeSet{record.FullRange}, EventInterrupt)
}

// ListResolvedKeys returns the retained keys in which the node has the records of every evicted member of its view, apart from former holders.
// A complete comparison there, perhaps the copy of a join, has begun after the last interruption and the last unseen departure.
func (l *Ledger) ListResolvedKeys() record.RangeSet {
	return l.resolved.selectKeys(func(status keyStatus) bool { return status.state == StateComplete })
}

// IsResolved reports whether ListResolvedKeys has all of keys.
func (l *Ledger) IsResolved(keys record.Range) bool {
	return l.resolved.findLowestState(keys) == StateComplete
}

// SelectCoverable returns those of evicted, which are in the node's view, that a checkpoint of its present keys in cell may cover.
// An activation needs the records of every former holder, because any of those may be behind that member.
func (l *Ledger) SelectCoverable(cell record.Range, evicted []Tenure) []Tenure {
	if !l.IsResolved(cell) || l.overflow.keys.Overlaps(cell) {
		return nil
	}
	hasFormerHolder := slices.ContainsFunc(l.formerHolders, func(holder FormerHolder) bool { return holder.Keys.Overlaps(cell) })
	return slices.DeleteFunc(slices.Clone(evicted), func(tenure Tenure) bool {
		return l.isFormerHolder(tenure.Position, cell) || tenure.IsActivation() && hasFormerHolder
	})
}

// MayInherit reports whether a checkpoint of the node's present keys in cell may cover what Survey.IsCovered in a comparison from epoch,
// whatever its outcome, if all records of its sources were stored. The keys are unresolved, and none can have been lost or pruned since.
func (l *Ledger) MayInherit(cell record.Range, epoch Epoch) bool {
	return l.resolved.selectKeys(func(status keyStatus) bool {
		return status.state != StateOutside && status.state != StateComplete && status.since <= epoch
	}).Covers(cell)
}

// HasListedKeys reports whether intact, the keys of a store's undamaged records, include all of listed. Both are ascending.
func HasListedKeys(intact, listed []record.Key) bool {
	for _, key := range intact {
		if len(listed) > 0 && listed[0] == key {
			listed = listed[1:]
		}
	}
	return len(listed) == 0
}

// Checkpoints has the checkpoints that a comparison has found. HasListedKeys held for each on its own member.
type Checkpoints struct {
	Own cellreport.CoverageList
	// Claimed has those of other members. The asker has fetched every record that such a member had after its check.
	Claimed map[placement.Position]cellreport.CoverageList
	// ResolveTenure returns the latest tenure of a member in the asker's table, or the marker that stands for a retired one.
	// It is nil if there is no checkpoint.
	ResolveTenure func(Tenure) Tenure
}

// IsCovered reports whether the asker has every record of the cell that depends on evicted. Each key needs the asker's own checkpoint,
// or those of more members of the present group than may lie. A former member of the group is trusted with nothing.
func (s *Survey) IsCovered(evicted Tenure) bool {
	if s.Checkpoints.ResolveTenure == nil {
		return false
	}
	evicted = s.Checkpoints.ResolveTenure(evicted)
	// keysByCount has the keys with at least each number of claims.
	keysByCount := [quorum.Intersecting + 1]record.RangeSet{{s.Keys}}
	for _, source := range s.Sources {
		if !s.Group.Contains(source.Position) {
			continue
		}
		claimed := s.Checkpoints.Claimed[source.Position].ListKeys(evicted)
		for count := quorum.Intersecting; count > 0; count-- {
			keysByCount[count] = keysByCount[count].Add(keysByCount[count-1].Intersect(claimed)...)
		}
	}
	return keysByCount[quorum.Intersecting].Add(s.Checkpoints.Own.ListKeys(evicted)...).Covers(s.Keys)
}
