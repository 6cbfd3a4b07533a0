package sched

import (
	"sync"
	"testing"
)

// Each task waits for all others, so a pool that queued one behind another would deadlock.
func TestWorkerPoolRunsEveryTaskConcurrently(t *testing.T) {
	const taskCount = 3 * maxIdleWorkerCount
	var pool workerPool
	for range 20 {
		var started, finished sync.WaitGroup
		started.Add(taskCount)
		finished.Add(taskCount)
		for range taskCount {
			pool.startTask(func() {
				started.Done()
				started.Wait()
				finished.Done()
			})
		}
		finished.Wait()
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if len(pool.idle) > maxIdleWorkerCount {
		t.Errorf("%d goroutines are idle, expected at most %d", len(pool.idle), maxIdleWorkerCount)
	}
}
