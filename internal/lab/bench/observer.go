package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

const (
	// A node is polled each observationInterval while it has surplus from a return, and otherwise each idleObservationInterval.
	observationInterval, idleObservationInterval = 200 * time.Millisecond, time.Second
)

// copyObserver polls the nodes of a cluster for a copyTracker. A nil observer ignores returns.
type copyObserver struct {
	cluster *cluster
	cancel  context.CancelFunc
	tasks   sync.WaitGroup

	mutex   sync.Mutex // protects the fields below
	tracker *copyTracker
	// isStopping ends the samples.
	isStopping bool
}

// startObserver follows the copies in c, whose network has the time scale hour. full has the nodes without free space.
func (c *cluster) startObserver(ctx context.Context, hour time.Duration, full []*node) (*copyObserver, error) {
	network := identity.Network{Hour: identity.Duration(hour)}
	o := &copyObserver{cluster: c, tracker: newCopyTracker(network.DepartureTimeout())}
	ledger := &c.session.workload.Ledger
	o.tracker.setEntries(ledger.ListEntries())
	o.tracker.setStates(c.getStates(), time.Now())
	for _, current := range full {
		o.tracker.holders[current.position].isFull = true
	}
	// The first sample needs an earlier key list of every node.
	if err := visitNodes(c.listRunning(), maxParallelCalls, func(_ int, current *node) error {
		_, err := o.listKeys(ctx, o.tracker.holders[current.position])
		return err
	}); err != nil {
		return nil, err
	}
	ctx, o.cancel = context.WithCancel(ctx)
	o.tasks.Go(func() {
		isPolled := map[*trackedHolder]bool{}
		for ; ctx.Err() == nil; _ = sleep(ctx, observationInterval) {
			o.mutex.Lock()
			o.tracker.setEntries(ledger.ListEntries())
			o.tracker.setStates(c.getStates(), time.Now())
			if !o.isStopping {
				o.tracker.startSample(func(holder *trackedHolder, firstIndex int) []uint32 {
					return ledger.ListCopyIndexes(holder.position, firstIndex)
				})
			}
			for _, holder := range o.tracker.holders {
				if !isPolled[holder] {
					isPolled[holder] = true
					o.tasks.Go(func() { o.pollHolder(ctx, holder) })
				}
			}
			o.mutex.Unlock()
		}
	})
	return o, nil
}

// pollHolder lists the keys of holder whenever its status shows a change, until ctx is done.
func (o *copyObserver) pollHolder(ctx context.Context, holder *trackedHolder) {
	// listed is the status before the last key list, or nil if that list may be incomplete or is of an earlier process.
	var listed *api.Status
	for polledAt := (time.Time{}); ctx.Err() == nil; _ = sleep(ctx, observationInterval) {
		o.mutex.Lock()
		isDue := holder.state == devnet.ProcessRunning && (len(holder.surplus) > 0 || time.Since(polledAt) >= idleObservationInterval)
		if holder.state == devnet.ProcessStopped {
			listed = nil
		}
		request := o.tracker.beginList()
		o.mutex.Unlock()
		if !isDue {
			continue
		}
		polledAt = time.Now()
		status, err := holder.getStatus(ctx)
		if err != nil {
			continue
		}
		if listed != nil && status.RecordCount == listed.RecordCount && status.PrunedCount == listed.PrunedCount {
			o.mutex.Lock()
			o.tracker.confirmKeys(holder, request)
			o.mutex.Unlock()
		} else {
			listed = nil
			if isComplete, _ := o.listKeys(ctx, holder); isComplete { // After an error, the next poll lists again.
				listed = new(status)
			}
			// Only a status from after the list covers the blocks of every deletion that the list shows.
			status, err = holder.getStatus(ctx)
		}
		if err == nil && status.UnreclaimedBytes == 0 {
			o.mutex.Lock()
			holder.noteReclaimed(o.tracker.entries, time.Now())
			o.mutex.Unlock()
		}
	}
}

// listKeys returns false if the keys of holder have to be listed again.
func (o *copyObserver) listKeys(ctx context.Context, holder *trackedHolder) (isComplete bool, err error) {
	o.mutex.Lock()
	request := o.tracker.beginList()
	o.mutex.Unlock()
	keys, err := holder.client.ListLocalKeys(ctx)
	if err != nil {
		return false, err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	isComplete = o.tracker.setKeys(holder, keys)
	o.tracker.confirmKeys(holder, request)
	return isComplete, nil
}

// noteReturn precedes the start of the process of returner, which the cluster then counts as running.
func (o *copyObserver) noteReturn(returner *node) {
	if o == nil {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.tracker.setStates(o.cluster.getStates(), time.Now())
	o.cluster.setState(returner, devnet.ProcessRunning)
	o.tracker.startReturn(returner, o.cluster.getStates(), time.Now())
}

// stopObserving first waits until the surplus of every return is freed and every sample has its key lists, unless ctx is done.
func (o *copyObserver) stopObserving(ctx context.Context) (err error) {
	for isDone := false; !isDone; {
		o.mutex.Lock()
		surplusCount, sampleCount := 0, len(o.tracker.samples)
		for _, holder := range o.tracker.holders {
			surplusCount += len(holder.surplus)
		}
		o.isStopping = true
		o.mutex.Unlock()
		if isDone = surplusCount+sampleCount == 0 || sleep(ctx, observationInterval) != nil; isDone && surplusCount > 0 {
			err = fmt.Errorf("%d copies that returns have displaced are not freed: %w", surplusCount, context.Cause(ctx))
		}
	}
	o.cancel()
	o.tasks.Wait()
	for _, holder := range o.tracker.holders {
		o.tracker.abandonHolder(holder)
	}
	return err
}

// reportCopies adds the figures of t. A large return frees at least half of nodeBytes, and a copy is late after deadline.
func (t *copyTracker) reportCopies(report *Report, nodeBytes int64, deadline time.Duration) {
	var copies, largeReturns []freedCopy
	var freedBytes, lateBytes, untimedBytes float64
	for index, current := range t.returns {
		if untimedBytes += float64(current.untimedBytes); len(current.freed) == 0 {
			continue
		}
		prefix, delay := fmt.Sprintf("return_%d_", index+1), current.freed[len(current.freed)-1].delay
		report.Add(prefix+"absence_seconds", current.absence.Seconds())
		report.Add(prefix+"freed_mb", float64(current.freedBytes)/1e6)
		report.Add(prefix+"seconds", delay.Seconds())
		if copies, freedBytes = append(copies, current.freed...), freedBytes+float64(current.freedBytes); 2*current.freedBytes >= nodeBytes {
			largeReturns = append(largeReturns, freedCopy{delay, 1})
		}
	}
	report.Add("return_count", float64(len(t.returns)))
	report.Add("return_freed_mb", freedBytes/1e6)
	report.Add("return_untimed_mb", untimedBytes/1e6)
	if len(copies) > 0 {
		report.AddHeadline("return_byte_p50_seconds", findDelayQuantile(copies, 0.5))
		report.AddHeadline("return_byte_p99_seconds", findDelayQuantile(copies, 0.99))
		report.AddHeadline("return_byte_max_seconds", findDelayQuantile(copies, 1))
		for _, late := range slices.DeleteFunc(copies, func(freed freedCopy) bool { return freed.delay <= deadline }) {
			lateBytes += float64(late.size)
		}
		report.AddHeadline("return_byte_late_percent", 100*lateBytes/freedBytes)
	}
	if report.AddHeadline("large_return_count", float64(len(largeReturns))); len(largeReturns) > 0 {
		report.AddHeadline("large_return_p50_seconds", findDelayQuantile(largeReturns, 0.5))
	}
	report.AddHeadline("fewest_live_copy_count", float64(t.fewestLiveCount))
	report.Add("fewest_running_copy_count", float64(t.fewestRunningCount))
	report.Add("under_5_live_copies_percent", 100*float64(t.scarceCount)/float64(max(t.sampledCount, 1)))
}
