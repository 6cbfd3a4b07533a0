package voting

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
)

// keyStatus is the State of a key, with its parameters.
type keyStatus struct {
	state State
	// since is the lowest Epoch of a comparison that may change state.
	since Epoch
	// repairAt is the deadline of a deferred key.
	repairAt sched.Instant
}

// apply returns the status after event, which has epoch. It zeroes the unused parameters, so that adjacent spans merge.
func (s keyStatus) apply(event Event, epoch Epoch) keyStatus {
	if s.state = s.state.Apply(event); s.state == StateOutside || s.state == StateComplete {
		s.since = 0
	} else if event == EventEnter || event == EventInterrupt {
		s.since = epoch
	}
	if !s.state.IsDeferred() {
		s.repairAt = 0
	}
	return s
}

type span struct {
	keys record.Range
	keyStatus
}

// spanList is ascending spans that cover every key. Its methods never modify the receiver.
type spanList []span

func newSpanList() spanList { return spanList{{keys: record.FullRange}} }

// update returns the list in which change has replaced the status of each of keys.
func (l spanList) update(keys record.RangeSet, change func(keyStatus) keyStatus) spanList {
	updated := make(spanList, 0, len(l)+2)
	appendSpan := func(part record.Range, status keyStatus) {
		if last := len(updated) - 1; last >= 0 && updated[last].keyStatus == status {
			updated[last].keys.Last = part.Last
		} else {
			updated = append(updated, span{part, status})
		}
	}
	for _, current := range l {
		remainder, hasRemainder := current.keys, true
		for hasRemainder && len(keys) > 0 {
			overlap, overlaps := remainder.Intersect(keys[0])
			if !overlaps {
				break
			}
			if overlap.First != remainder.First {
				previous, _ := overlap.First.Previous()
				appendSpan(record.Range{First: remainder.First, Last: previous}, current.keyStatus)
			}
			if appendSpan(overlap, change(current.keyStatus)); overlap.Last == keys[0].Last {
				keys = keys[1:]
			}
			remainder, hasRemainder = remainder.After(overlap.Last)
		}
		if hasRemainder {
			appendSpan(remainder, current.keyStatus)
		}
	}
	return updated
}

func (l spanList) findIndex(key record.Key) int {
	index, _ := slices.BinarySearchFunc(l, key, func(current span, key record.Key) int { return current.keys.Last.Compare(key) })
	return index
}

// findLowestState takes logarithmic time, plus one step for each span that overlaps keys.
func (l spanList) findLowestState(keys record.Range) State {
	index := l.findIndex(keys.First)
	lowest := l[index].state
	for ; l[index].keys.Last.Compare(keys.Last) < 0; index++ {
		lowest = min(lowest, l[index+1].state)
	}
	return lowest
}

// selectKeys returns the keys for whose status isSelected is true.
func (l spanList) selectKeys(isSelected func(keyStatus) bool) record.RangeSet {
	var selected []record.Range
	for index := range l {
		if isSelected(l[index].keyStatus) {
			selected = append(selected, l[index].keys)
		}
	}
	return record.RangeSet(nil).Add(selected...)
}
