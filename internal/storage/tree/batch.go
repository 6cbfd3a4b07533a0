package tree

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// unbatchedFetchConcurrency is the number of blocks that a batched source reads at once, if they are too large for a batch.
const unbatchedFetchConcurrency = 16

// BatchFetches returns a source whose Fetch takes any number of concurrent calls, and tries FetchSmall first.
// The calls share their batches, so those end only with batchContext.
func (s Source) BatchFetches(batchContext context.Context) Source {
	smallSlots, unbatchedSlots, fetch := semaphore.NewWeighted(SmallFetchConcurrency), semaphore.NewWeighted(unbatchedFetchConcurrency), s.Fetch
	s.Fetch = func(ctx context.Context, key record.Key) ([]byte, error) {
		if s.FetchSmall != nil && smallSlots.Acquire(ctx, 1) == nil {
			data, isFetched := s.FetchSmall(batchContext, key)
			if smallSlots.Release(1); isFetched {
				return data, nil
			}
		}
		if err := unbatchedSlots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer unbatchedSlots.Release(1)
		return fetch(ctx, key)
	}
	return s
}
