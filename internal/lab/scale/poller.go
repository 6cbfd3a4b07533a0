package scale

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
)

const (
	// A node with work to do is polled busyPollWeight times as often as an idle one, so the last to finish are timed best.
	busyPollWeight  = 4
	minPollInterval = time.Second
)

// runPolls polls at most rate of nodes per second, whatever their number, until ctx ends.
func runPolls(ctx context.Context, nodes []*trackedNode, rate float64) {
	var polls sync.WaitGroup
	defer polls.Wait()
	for sleepUntil(ctx, time.Now().Add(time.Duration(float64(time.Second)/rate))) {
		var next *trackedNode
		var highest time.Duration
		for _, node := range nodes {
			if priority := node.getPollPriority(); priority > highest {
				next, highest = node, priority
			}
		}
		if next != nil && next.tryBeginPoll() {
			polls.Go(func() { next.poll(ctx) })
		}
	}
}

// pollAll polls each of nodes that runs, a few at a time.
func pollAll(ctx context.Context, nodes []*trackedNode) {
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for _, node := range nodes {
		group.Go(func() error {
			if ctx.Err() == nil && node.tryBeginPoll() {
				node.poll(ctx)
			}
			return nil
		})
	}
	_ = group.Wait() // No task fails.
}

// mayPoll requires mutex.
func (n *trackedNode) mayPoll() bool {
	return !n.isPolling && !n.state.HasAny(results.StateDown|results.StatePaused)
}

// getPollPriority returns zero if the node needs no poll yet.
func (n *trackedNode) getPollPriority() time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch age := min(time.Since(n.polledAt), time.Hour); {
	case !n.mayPoll() || age < minPollInterval:
		return 0
	case n.state != 0:
		return busyPollWeight * age
	case age < busyPollWeight*minPollInterval:
		return 0
	default:
		return age
	}
}

// tryBeginPoll reports whether the caller must call poll.
func (n *trackedNode) tryBeginPoll() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.mayPoll() {
		return false
	}
	n.isPolling, n.polledAt = true, time.Now()
	return true
}
