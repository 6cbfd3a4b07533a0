package prune

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/proof"
	"github.com/fenwick-commons/fenwick/internal/record"
)

func TestGuardCommit(t *testing.T) {
	keys := []record.Key{{1}, {3}, {5}}
	for _, testCase := range []struct {
		name                           string
		canceledBefore, canceledDuring []record.Key
		provedIndexes                  []int
		isValid                        bool
		expected                       []record.Key
	}{
		{"proved keys are removed", nil, nil, []int{0, 2}, true, []record.Key{{1}, {5}}},
		{"a lookup during the audit excludes its key", nil, []record.Key{{2}, {3}}, []int{0, 1, 2}, true, []record.Key{{1}, {5}}},
		{"a lookup before the audit excludes nothing", keys, nil, []int{0, 1, 2}, true, keys},
		{"a failed recheck removes nothing", nil, nil, []int{0, 1, 2}, false, nil},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var guard Guard
			guard.CancelAudits(testCase.canceledBefore...)
			entry, proved := guard.register(keys), proof.NewBitmap(len(keys))
			guard.CancelAudits(testCase.canceledDuring...)
			for _, index := range testCase.provedIndexes {
				proved.Set(index)
			}
			var removed []record.Key
			deleted := guard.commit(entry, proved, func(keys []record.Key) bool {
				if testCase.isValid {
					removed = keys
				}
				return testCase.isValid
			})
			if !slices.Equal(removed, testCase.expected) || deleted.Count() != len(testCase.expected) {
				t.Errorf("removed %v with %d bits set, expected %v", removed, deleted.Count(), testCase.expected)
			}
		})
	}
}

func TestGuardRefusesOverlappingAudit(t *testing.T) {
	var guard Guard
	entry := guard.register([]record.Key{{1}, {3}})
	if guard.register([]record.Key{{3}, {4}}) != nil {
		t.Error("a key was registered in two audits")
	}
	if guard.unregister(entry); guard.register([]record.Key{{3}, {4}}) == nil {
		t.Error("a key of a finished audit was refused")
	}
}
