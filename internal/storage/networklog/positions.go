package networklog

import (
	"maps"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// ListPositions returns every member that l names, in ascending order.
func (l *Log) ListPositions() []placement.Position {
	return slices.SortedFunc(maps.Keys(l.members), placement.Position.Compare)
}
