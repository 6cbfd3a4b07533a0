package prune

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestGuardCancelsOnlyKeysOfRunningAudits(t *testing.T) {
	var guard Guard
	guard.CancelAudits(record.Key{1})
	entry := guard.register([]record.Key{{1}, {2}, {3}, {5}})
	guard.narrow(entry, func(index int) bool { return index != 1 })
	guard.CancelAudits(record.Key{2}, record.Key{3}, record.Key{4})
	guard.runLocked(entry, func(canceled proof.Bitmap) {
		if actual, expected := selectItems(entry.keys, canceled.Get), []record.Key{{3}}; !slices.Equal(actual, expected) {
			t.Errorf("canceled keys = %v, expected %v", actual, expected)
		}
	})
}

func TestGuardListsRangesOfRunningAudits(t *testing.T) {
	var guard Guard
	entry := guard.register([]record.Key{{1}, {3}})
	if ranges := guard.listRanges(record.FullRange); !ranges.Contains(record.Key{3}) || ranges.Contains(record.Key{4}) {
		t.Errorf("listRanges = %v, expected the keys 1 to 3", ranges)
	}
	if guard.unregister(entry); len(guard.listRanges(record.FullRange)) > 0 {
		t.Errorf("listRanges = %v after the audit, expected none", guard.listRanges(record.FullRange))
	}
}
