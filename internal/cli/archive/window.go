package archive

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/fenwick-commons/fenwick/client"
)

// A window is a part of a command's input whose requests go in key order. Adjacent keys share their close group, and a holder
// stores them side by side, so it reads many with one seek. See journal/decisions/deposit-batches.md.
const (
	// The first window has maxBatchCount keys, so that the first results are early. Each later one has twice as many, up to maxWindowKeyCount.
	maxWindowKeyCount = 128 * maxBatchCount
	// A window also ends once it holds maxWindowBytes of records.
	maxWindowBytes = 32 << 20
	// maxConcurrentWindows bounds the windows that are starting requests.
	maxConcurrentWindows = 2

	// maxBatchCount is the number of keys in one request.
	maxBatchCount = client.MaxBatchCount
	// maxConcurrentBatches bounds a command's share of a gateway's concurrent checks.
	maxConcurrentBatches = 4
)

// getWindowKeyCount returns the most keys of the window with windowIndex.
func getWindowKeyCount(windowIndex int) int {
	return min(maxBatchCount<<min(windowIndex, 16), maxWindowKeyCount)
}

// batchStarter is like client.StartChecks. It calls report once for each of keys, possibly after it has returned, unless it returns an error.
type batchStarter[Result any] func(ctx context.Context, keys []client.Key, report func(index int, result Result, err error)) error

// requestInKeyOrder returns the result of start for each of keys, or the first error. start gets distinct, ascending keys, and holds one of batchSlots.
// admitNext is called once every batch has started.
func requestInKeyOrder[Result any](ctx context.Context, batchSlots *semaphore.Weighted, keys []client.Key, admitNext func(), start batchStarter[Result]) ([]Result, error) {
	sortedKeys := slices.Compact(slices.SortedFunc(slices.Values(keys), client.Key.Compare))
	sortedResults := make([]Result, len(sortedKeys))
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var requests, pendingKeys sync.WaitGroup
	for first := 0; first < len(sortedKeys) && batchSlots.Acquire(ctx, 1) == nil; first += maxBatchCount {
		batch := sortedKeys[first:min(first+maxBatchCount, len(sortedKeys))]
		pendingKeys.Add(len(batch))
		requests.Go(func() {
			defer batchSlots.Release(1)
			err := start(ctx, batch, func(index int, result Result, err error) {
				if sortedResults[first+index] = result; err != nil {
					stop(err)
				}
				pendingKeys.Done()
			})
			if err != nil {
				stop(err)
				pendingKeys.Add(-len(batch))
			}
		})
	}
	admitNext()
	requests.Wait()
	if pendingKeys.Wait(); ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	results := make([]Result, len(keys))
	for index, key := range keys {
		sortedIndex, _ := slices.BinarySearchFunc(sortedKeys, key, client.Key.Compare)
		results[index] = sortedResults[sortedIndex]
	}
	return results, nil
}
