package scrub

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestReplacementWaitsForItsRetryTime(t *testing.T) {
	var table replacementTable
	failed, added := record.Key{1}, record.Key{2}
	table.listDue([]record.Key{failed}, 1)
	table.updateState(failed, func(state *replacementState) { state.retryAt = 10 })
	if due := table.listDue([]record.Key{failed, added}, 9); !slices.Equal(due, []record.Key{added}) {
		t.Errorf("listDue before the retry = %v, expected only the new key", due)
	}
	if due := table.listDue([]record.Key{failed}, 10); len(due) != 1 || len(table.states) != 1 {
		t.Errorf("listDue at the retry = %v with %d states, expected the failed key and its state", due, len(table.states))
	}
}
