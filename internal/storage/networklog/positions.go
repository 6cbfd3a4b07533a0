package networklog

import (
	"iter"
	"maps"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// ListPositions returns every member that l names, in ascending order.
func (l *Log) ListPositions() []placement.Position {
	return slices.SortedFunc(maps.Keys(l.members), placement.Position.Compare)
}

// decodeState returns the member and the state of entry, if that is a member entry.
func decodeState(entry []byte) (_ placement.Position, _ State, isMember bool) {
	const stateOffset = entryPrefixSize + len(placement.Position{})
	if getKind(entry) != kindMember || len(entry) <= stateOffset {
		return placement.Position{}, StateAbsent, false
	}
	return placement.Position(entry[entryPrefixSize:]), State(entry[stateOffset]), true
}

// WalkStates yields the member entries of content, in their order. It verifies nothing.
func WalkStates(content []byte) iter.Seq2[placement.Position, State] {
	return func(yield func(placement.Position, State) bool) {
		for _, entry := range splitEntries(content) {
			if position, state, isMember := decodeState(entry); isMember && !yield(position, state) {
				return
			}
		}
	}
}
