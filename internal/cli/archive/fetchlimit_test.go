package archive

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

func TestConcurrentReadsFollowTheRateOfTheLink(t *testing.T) {
	const callerCount, roundTrip = 320, 100 * time.Millisecond
	chunk := make([]byte, tree.ChunkBytes)
	for _, testCase := range []struct {
		name                       string
		chunkDuration              time.Duration
		minPeakCount, maxPeakCount int
	}{
		{"1 Mbit/s", 2 * time.Second, minFetchLimit, 20},
		{"20 Gbit/s", 100 * time.Microsecond, callerCount * 9 / 10, callerCount},
	} {
		synctest.Test(t, func(t *testing.T) {
			var mutex sync.Mutex
			var callers sync.WaitGroup
			activeCount, peakCount, link := 0, 0, make(chan struct{}, 1)
			addActive := func(count int) {
				mutex.Lock()
				defer mutex.Unlock()
				activeCount += count
				peakCount = max(peakCount, activeCount)
			}
			fetch := limitFetch(func(context.Context, client.Key) ([]byte, error) {
				addActive(1)
				defer addActive(-1)
				time.Sleep(roundTrip)
				link <- struct{}{}
				time.Sleep(testCase.chunkDuration)
				<-link
				return chunk, nil
			})
			for range callerCount {
				callers.Go(func() {
					for range 5 {
						must(fetch(t.Context(), client.Key{}))
					}
				})
			}
			if callers.Wait(); peakCount < testCase.minPeakCount || peakCount > testCase.maxPeakCount {
				t.Errorf("%s: up to %d reads were in progress, expected %d to %d", testCase.name, peakCount, testCase.minPeakCount, testCase.maxPeakCount)
			}
		})
	}
}
