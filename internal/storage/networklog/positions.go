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

// WalkStates yields the member entries of content, in their order. It verifies nothing.
func WalkStates(content []byte) iter.Seq2[placement.Position, State] {
	const stateOffset = entryPrefixSize + len(placement.Position{})
	return func(yield func(placement.Position, State) bool) {
		for _, entry := range splitEntries(content) {
			if getKind(entry) == kindMember && len(entry) > stateOffset &&
				!yield(placement.Position(entry[entryPrefixSize:]), State(entry[stateOffset])) {
				return
			}
		}
	}
}
