package archive

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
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
	// maxConcurrentWindows bounds a command's memory.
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

// requestInKeyOrder returns the result of request for each of keys. request gets distinct, ascending keys, and returns one result for each, or none for zero values.
func requestInKeyOrder[Result any](
	ctx context.Context, batchSlots *semaphore.Weighted, keys []client.Key, request func(context.Context, []client.Key) ([]Result, error),
) ([]Result, error) {
	sortedKeys := slices.Compact(slices.SortedFunc(slices.Values(keys), client.Key.Compare))
	sortedResults := make([]Result, len(sortedKeys))
	findIndex := func(key client.Key) int {
		index, _ := slices.BinarySearchFunc(sortedKeys, key, client.Key.Compare)
		return index
	}
	group, groupContext := errgroup.WithContext(ctx)
	for batch := range slices.Chunk(sortedKeys, maxBatchCount) {
		if batchSlots.Acquire(groupContext, 1) != nil {
			break
		}
		group.Go(func() error {
			defer batchSlots.Release(1)
			results, err := request(groupContext, batch)
			copy(sortedResults[findIndex(batch[0]):], results)
			return err
		})
	}
	if err := cmp.Or(group.Wait(), context.Cause(ctx)); err != nil {
		return nil, err
	}
	results := make([]Result, len(keys))
	for index, key := range keys {
		results[index] = sortedResults[findIndex(key)]
	}
	return results, nil
}
