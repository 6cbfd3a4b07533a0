package prune

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestGuardCancelsOnlyKeysOfRunningAudits(t *testing.T) {
	var registry AuditRegistry
	registry.CancelAudits(record.Key{1})
	entry := registry.register([]record.Key{{1}, {2}, {3}, {5}})
	registry.narrow(entry, func(index int) bool { return index != 1 })
	registry.CancelAudits(record.Key{2}, record.Key{3}, record.Key{4})
	registry.runLocked(entry, func(canceled proof.Bitmap) {
		if actual, expected := selectItems(entry.keys, canceled.Get), []record.Key{{3}}; !slices.Equal(actual, expected) {
			t.Errorf("canceled keys = %v, expected %v", actual, expected)
		}
	})
}

func TestGuardListsRangesOfRunningAudits(t *testing.T) {
	var registry AuditRegistry
	entry := registry.register([]record.Key{{1}, {3}})
	if ranges := registry.listRanges(record.FullRange); !ranges.Contains(record.Key{3}) || ranges.Contains(record.Key{4}) {
		t.Errorf("listRanges = %v, expected the keys 1 to 3", ranges)
	}
	if registry.unregister(entry); len(registry.listRanges(record.FullRange)) > 0 {
		t.Errorf("listRanges = %v after the audit, expected none", registry.listRanges(record.FullRange))
	}
}
