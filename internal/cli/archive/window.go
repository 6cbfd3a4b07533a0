package archive

import (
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

// runBatches calls send for each run of maxBatchCount items, concurrently and with one of batchSlots each. The first error stops it.
func runBatches[Item any](ctx context.Context, batchSlots *semaphore.Weighted, items []Item, send func(context.Context, []Item) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	for batch := range slices.Chunk(items, maxBatchCount) {
		if batchSlots.Acquire(groupContext, 1) != nil {
			break
		}
		group.Go(func() error {
			defer batchSlots.Release(1)
			return send(groupContext, batch)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}
