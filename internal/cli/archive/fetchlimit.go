package archive

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

const (
	// minFetchLimit exceeds the read-ahead of one file.
	minFetchLimit = 12
	// minRecordFetchLimit reads of the largest size take a twelfth of a gateway's memory for large reads.
	minRecordFetchLimit = 4
	// fetchRateDuration is the time constant of the measured rate, and so about how long the further reads in progress need.
	fetchRateDuration = 10 * time.Second
)

// fetchLimiter bounds the concurrent reads by the rate at which they finish. Hundreds of reads that share a slow link would all time out.
type fetchLimiter struct {
	fetch    tree.Fetch
	minLimit int
	// getWeight returns what a finished read adds to recentChunkCount, from 0 to 1.
	getWeight func(data []byte) float64

	mutex       sync.Mutex // Protects the fields below.
	hasCapacity *sync.Cond
	activeCount int
	// recentChunkCount sums the weights of the reads until updatedAt, with exponential decay.
	recentChunkCount float64
	updatedAt        time.Time
}

// limitFetch returns fetch with a fetchLimiter. A call that waits notices the end of its context only once another returns.
func limitFetch(fetch tree.Fetch) tree.Fetch {
	return newLimitedFetch(fetch, minFetchLimit, func(data []byte) float64 { return min(float64(len(data))/tree.ChunkBytes, 1) })
}

// limitRecordFetch is limitFetch for records of up to client.MaxRecordSize. It starts with fewer reads, and so lets every finished read raise the limit.
// That includes a failed one, so that a restore soon reaches maxGatewayFailureCount if the gateway is down.
func limitRecordFetch(fetch tree.Fetch) tree.Fetch {
	return newLimitedFetch(fetch, minRecordFetchLimit, func([]byte) float64 { return 1 })
}

func newLimitedFetch(fetch tree.Fetch, minLimit int, getWeight func([]byte) float64) tree.Fetch {
	l := &fetchLimiter{fetch: fetch, minLimit: minLimit, getWeight: getWeight, updatedAt: time.Now()}
	l.hasCapacity = sync.NewCond(&l.mutex)
	return l.fetchRecord
}

func (l *fetchLimiter) fetchRecord(ctx context.Context, key client.Key) ([]byte, error) {
	l.mutex.Lock()
	for l.activeCount >= l.updateLimit() {
		l.hasCapacity.Wait()
	}
	l.activeCount++
	l.mutex.Unlock()

	data, err := l.fetch(ctx, key)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.updateLimit()
	l.activeCount, l.recentChunkCount = l.activeCount-1, l.recentChunkCount+l.getWeight(data)
	// The limit has grown by at most 1, and one read has ended.
	l.hasCapacity.Signal()
	l.hasCapacity.Signal()
	return data, err
}

// updateLimit needs the mutex, and returns the number of reads that may be in progress.
func (l *fetchLimiter) updateLimit() int {
	now := time.Now()
	l.recentChunkCount, l.updatedAt = l.recentChunkCount*math.Exp(-float64(now.Sub(l.updatedAt))/float64(fetchRateDuration)), now
	return l.minLimit + int(l.recentChunkCount)
}
