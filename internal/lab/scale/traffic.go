package scale

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
)

// lateRequestDelay is the driver's own delay from which it counts a request as late.
const lateRequestDelay = 100 * time.Millisecond

var errSkipped = errors.New("an entry node is down as planned")

// traffic is the open-loop load of one host.
type traffic struct {
	*run
	workload *load.Workload
	driver   *load.HTTPDriver
	entries  []*trackedNode
	// savedCount entries of the ledger are in a file.
	savedCount int
}

func newTraffic(r *run) *traffic {
	// The seed is fresh, so that a restarted process uploads new records.
	t := &traffic{run: r, workload: load.NewWorkload(rand.Uint64()), driver: load.NewHTTPDriver(r.token), entries: r.nodes[:r.plan.EntryCount]}
	for _, entry := range t.entries {
		t.workload.Entries.Add(entry.Gateway)
	}
	return t
}

// losesEntries reports whether the schedule stops an entry node after the start.
func (t *traffic) losesEntries() bool {
	return slices.ContainsFunc(t.entries, func(entry *trackedNode) bool { return t.schedule.stopsNode(entry.index) })
}

// isSuspended reports whether an entry node is down as planned, or has had no lease since.
func (t *traffic) isSuspended() bool {
	return slices.ContainsFunc(t.entries, func(entry *trackedNode) bool {
		planned, _ := t.schedule.findState(entry.index, time.Since(t.recorder.start))
		return planned == devnet.ProcessStopped || entry.isStarting()
	})
}

// readError is a failure to read key.
type readError struct {
	error
	key record.Key
}

func (e readError) Unwrap() error { return e.error }

// runLoops returns once ctx has ended, and the requests in flight have.
func (t *traffic) runLoops(ctx context.Context) {
	defer t.driver.CloseIdle()
	var loops sync.WaitGroup
	upload := t.workload.NewUpload(t.driver, t.getSizes())
	first, _ := t.selectShare(t.preload.RecordCount)
	selectKey := load.NewDerivedSelector(t.getRecordSeed(), t.preload.RecordCount, t.getSizes(), first)
	loops.Go(func() {
		t.runLoop(ctx, results.KindRead, t.plan.ReadRate, 0, func() error {
			key := selectKey()
			if err := t.workload.ReadRecord(t.driver, key); err != nil {
				return readError{err, key}
			}
			return nil
		})
	})
	loops.Go(func() { t.runLoop(ctx, results.KindUpload, t.plan.UploadRate, 0, upload) })
	loops.Go(func() {
		t.runLoop(ctx, results.KindMissing, t.plan.MissingRate, 0, func() error { return t.workload.ReadMissingKey(t.driver) })
	})
	for _, event := range t.plan.Events {
		if event.Kind == results.EventBurst {
			loops.Go(func() {
				ctx, cancel := context.WithDeadline(ctx, t.recorder.start.Add(event.At+event.Duration))
				defer cancel()
				t.runLoop(ctx, results.KindUpload, event.Rate, event.At, upload)
			})
		}
	}
	loops.Wait()
}

// runLoop sends this host's share of totalRate, from offset on. The hosts take turns, so that their requests do not coincide.
func (t *traffic) runLoop(ctx context.Context, kind results.RequestKind, totalRate float64, offset time.Duration, operation load.Operation) {
	if totalRate == 0 || !sleepUntil(ctx, t.recorder.start.Add(offset+time.Duration(float64(t.index)/totalRate*float64(time.Second)))) {
		return
	}
	t.recorder.addViolation(load.RunObservedOpenLoop(ctx, totalRate/float64(len(t.roster.Hosts)), func() error {
		if t.isSuspended() {
			return errSkipped
		}
		return operation()
	}, func(scheduledAt time.Time, startDelay time.Duration, err error) {
		if errors.Is(err, load.ErrWrongAnswer) {
			t.recorder.addViolation(err)
		} else if errors.Is(err, errSkipped) || err != nil && t.isSuspended() {
			return
		}
		if startDelay > lateRequestDelay {
			t.recorder.addCount(results.LateRequestCount, 1)
		}
		failedRead, _ := errors.AsType[readError](err)
		t.recorder.addRequest(kind, scheduledAt, failedRead.key, err)
	}))
}

// saveAcknowledgedKeys writes those since the last call.
func (t *traffic) saveAcknowledgedKeys() error {
	added := t.workload.Ledger.ListEntries()[t.savedCount:]
	t.savedCount += len(added)
	return addKeyFile(t.getPath(savedDirectory), listKeys(added))
}
