package fakenode

import (
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// WriteRecords implements api.Batches.
func (n *Node) WriteRecords(items []record.Record) []api.WriteOutcome {
	outcomes := make([]api.WriteOutcome, len(items))
	var tasks sync.WaitGroup
	for index, item := range items {
		tasks.Go(func() { outcomes[index].Result, outcomes[index].Err = n.WriteRecord(item) })
	}
	tasks.Wait()
	return outcomes
}

// ReadRecords implements api.Batches.
func (n *Node) ReadRecords(keys []record.Key) []api.ReadOutcome {
	outcomes := make([]api.ReadOutcome, len(keys))
	var tasks sync.WaitGroup
	for index, key := range keys {
		tasks.Go(func() {
			outcomes[index].Data, outcomes[index].Err = n.ReadRecord(key, func(size int) error {
				if size > api.MaxBatchRecordSize {
					return api.ErrTooLargeForBatch
				}
				return nil
			})
		})
	}
	tasks.Wait()
	return outcomes
}

// ConfirmRecords implements api.Batches.
func (n *Node) ConfirmRecords(keys []record.Key) []bool {
	isSaved := make([]bool, len(keys))
	for index, check := range n.CheckCopies(keys) {
		isSaved[index] = check.Saved
	}
	return isSaved
}
