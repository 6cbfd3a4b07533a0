package voting

import (
	"slices"
	"sort"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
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
	for index := 0; index < len(l); index++ {
		// Of the spans before keys, only the first can merge with its predecessor.
		end := len(l)
		if len(keys) > 0 {
			end = index + l[index:].findIndex(keys[0].First)
		}
		if end > index {
			appendSpan(l[index].keys, l[index].keyStatus)
			updated, index = append(updated, l[index+1:end]...), end-1
			continue
		}
		current := &l[index]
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

// applyComparison returns the list after event, in those keys of finished that have not been entered or interrupted since it began.
func (l spanList) applyComparison(finished Comparison, event Event) spanList {
	return l.update(record.RangeSet{finished.Keys}, func(status keyStatus) keyStatus {
		if finished.Epoch < status.since {
			return status
		}
		return status.apply(event, finished.Epoch)
	})
}

func (l spanList) findIndex(key record.Key) int {
	return sort.Search(len(l), func(index int) bool { return !record.IsLess(&l[index].keys.Last, &key) })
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
	// bounds has the index of the first span of each selected run, and then the index after its last.
	bounds := make([]int32, 0, 256)
	for index := range len(l) + 1 {
		if isInRun := len(bounds)%2 == 1; isInRun != (index < len(l) && isSelected(l[index].keyStatus)) {
			bounds = append(bounds, int32(index))
		}
	}
	selected := slices.Grow(record.RangeSet(nil), len(bounds)/2)
	for ; len(bounds) > 0; bounds = bounds[2:] {
		selected = append(selected, record.Range{First: l[bounds[0]].keys.First, Last: l[bounds[1]-1].keys.Last})
	}
	return selected
}
