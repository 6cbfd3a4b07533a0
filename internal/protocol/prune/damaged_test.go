package prune

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// damagedStore lists every record as a small, damaged one.
type damagedStore struct{ recordStore }

func (s damagedStore) AppendEntries(destination []record.Entry, bounds record.Range, limit int) []record.Entry {
	entries := s.recordStore.AppendEntries(destination, bounds, limit)
	for index := range entries {
		entries[index].Damaged, entries[index].Size = true, 8
	}
	return entries
}

func TestIrreparableCopiesStarveNoOther(t *testing.T) {
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	n.addCellSurplus(8 * maxDamagedPerAudit)
	pruner, keys := n.nodes[quorum.GroupSize], slices.SortedFunc(maps.Keys(n.surplus), record.Key.Compare)
	repairable := keys[len(keys)/4]
	pruner.Store = damagedStore{pruner.Store}
	pruner.ReadRecord = func(key record.Key) ([]byte, error) {
		if key != repairable {
			return []byte("other bytes"), nil
		}
		return pruner.offerable[key].Data, nil
	}
	pruner.Start()
	n.waitForSurplus(len(keys)-1, time.Minute)
}
