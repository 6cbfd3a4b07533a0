package networklog

import (
	"slices"
	"sort"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// staleFactor times the tolerance covers the spread of a checkpoint, an audit, and the report of the pruner's head.
const staleFactor = 3

// Batch is the deletions of one audit.
type Batch struct {
	// Group is the one that the provers signed.
	Group placement.Group
	// Keys are ascending.
	Keys   []record.Key
	Proofs []proof.Proof
	// HeadTime is the time of the log's first head of the pruner that includes the deletions, which so precede it.
	HeadTime time.Duration
}

// Finding is what one log shows about the group of a Batch. The zero value means that it shows nothing.
type Finding struct {
	IsConfirmed bool
	// Omitted is not empty if the log contradicts the group. It has members that are nearer to Key than one of the group.
	Omitted []placement.Position
	Key     record.Key
}

// period is a closed interval of a log's time.
type period struct{ start, end time.Duration }

// CheckGroup compares the group of batch with the member table at the time of its proofs.
// See journal/decisions/notaries.md.
func (l *Log) CheckGroup(batch Batch) Finding {
	cited := l.findCitedIndexes(batch.Proofs)
	isUnknown := func(position placement.Position) bool { return l.members[position] == nil }
	if len(cited) == 0 || len(cited) < len(batch.Proofs) || slices.ContainsFunc(batch.Group, isUnknown) {
		return Finding{}
	}
	// A pruner can keep proofs for any time, so each has to be fresh by itself.
	oldestIndex, earliestTime := slices.Min(cited), batch.HeadTime-staleFactor*l.tolerance
	if l.isStale(oldestIndex, earliestTime) {
		return Finding{}
	}
	newestTime := l.checkpoints[slices.Max(cited)].Time
	proved := period{max(max(newestTime, earliestTime)-l.tolerance, 0), batch.HeadTime + l.tolerance}
	if len(l.findOmitted(batch, proved).Omitted) == 0 {
		return Finding{IsConfirmed: l.mayAllCount(batch.Group, proved)}
	}
	// An accusation needs a member of which every prover must have known, and whose departure the notary would have seen.
	observed := period{l.checkpoints[oldestIndex].Time - l.tolerance, l.GetLastCheckpoint().Time}
	if observed.end < proved.end {
		return Finding{}
	}
	return l.findOmitted(batch, observed)
}

// isStale reports whether the checkpoint with oldestIndex was superseded before earliestTime.
func (l *Log) isStale(oldestIndex int, earliestTime time.Duration) bool {
	return oldestIndex+1 < len(l.checkpoints) && l.checkpoints[oldestIndex+1].Time < earliestTime
}

// mayAllCount reports whether each member of group was joining or active at some time of proved.
func (l *Log) mayAllCount(group placement.Group, proved period) bool {
	return !slices.ContainsFunc(group, func(position placement.Position) bool {
		return l.members[position] == nil || !l.members[position].mayCount(proved)
	})
}

// findCitedIndexes returns, for each of proofs that cites one, the index of its checkpoint in l.checkpoints.
func (l *Log) findCitedIndexes(proofs []proof.Proof) (indexes []int) {
	for _, item := range proofs {
		for _, checkpoint := range item.Checkpoints {
			if index, found := l.findCheckpoint(checkpoint); found {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

// findOmitted returns the first key of batch for which the group leaves out nearer members that must count during.
func (l *Log) findOmitted(batch Batch, during period) Finding {
	if len(batch.Keys) == 0 {
		return Finding{}
	}
	// Within half a ring, a member that is nearer to any key than one of the group is so for the first or the last.
	if span := record.Span(batch.Keys...); isWithinHalfRing(span, l.ring.GetRingCount()) &&
		len(l.listOmitted(batch.Group, span.First, span, during))+len(l.listOmitted(batch.Group, span.Last, span, during)) == 0 {
		return Finding{}
	}
	return l.findOmittedByKey(batch, during)
}

func (l *Log) findOmittedByKey(batch Batch, during period) Finding {
	for _, key := range batch.Keys {
		if omitted := l.listOmitted(batch.Group, key, record.Span(key), during); len(omitted) > 0 {
			return Finding{Omitted: omitted, Key: key}
		}
	}
	return Finding{}
}

func isWithinHalfRing(keys record.Range, ringCount int) bool {
	return placement.FindRingIndex(keys.First, ringCount) == placement.FindRingIndex(keys.Last, ringCount) &&
		uint64(byteOrder.Uint32(keys.Last[:])-byteOrder.Uint32(keys.First[:])) < 1<<31/uint64(ringCount)
}

// listOmitted returns up to quorum.GroupSize members outside group that are nearer to point than one of it, and must
// count for any of keys.
func (l *Log) listOmitted(group placement.Group, point record.Key, keys record.Range, during period) (omitted []placement.Position) {
	remainingCount := len(group)
	for position := range l.ring.WalkNearest(point) {
		if group.Contains(position) {
			remainingCount--
		} else if l.members[position].mustCount(keys, during) {
			omitted = append(omitted, position)
		}
		if remainingCount == 0 || len(omitted) == quorum.GroupSize {
			break
		}
	}
	return omitted
}

// listChanges returns the change that is in effect at the start of during, if any, and those within it.
func (m *memberHistory) listChanges(during period) []stateChange {
	countUntil := func(limit time.Duration) int {
		return sort.Search(len(m.changes), func(index int) bool { return m.changes[index].time > limit })
	}
	return m.changes[max(countUntil(during.start)-1, 0):countUntil(max(during.start, during.end))]
}

// mayCount reports whether the member was joining or active at some time of during.
func (m *memberHistory) mayCount(during period) bool {
	return slices.ContainsFunc(m.listChanges(during), func(change stateChange) bool {
		return change.state == StateJoining || change.state == StateActive
	})
}

// mustCount reports whether the member was eligible for the group of one of keys throughout during. A second entry with the
// same state stands for changes that the notary has missed.
func (m *memberHistory) mustCount(keys record.Range, during period) bool {
	changes := m.listChanges(during)
	if len(changes) == 0 || changes[0].time > during.start {
		return false
	}
	if changes[0].state == StateActive {
		return len(changes) == 1
	}
	isUninterrupted := len(changes) == 1 || len(changes) == 2 && changes[1].state == StateActive
	return isUninterrupted && slices.ContainsFunc(changes[0].takeovers, func(step takeover) bool {
		return step.time <= during.start && step.overlaps(keys)
	})
}
