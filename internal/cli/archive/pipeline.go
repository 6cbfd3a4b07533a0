package archive

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// maxRetainedBytes bounds the windows that are not reported yet: the records that are being retried, and the results that follow them.
// The input waits while they fill it.
const maxRetainedBytes = 192 << 20

// pipeline processes windows concurrently and reports them in the order of submission. The first error stops it.
type pipeline struct {
	ctx   context.Context
	group *errgroup.Group
	// windowSlots bound the windows that are still starting requests.
	windowSlots, retainedBytes *semaphore.Weighted
	// lastReported is closed once the last submitted window has been reported.
	lastReported chan struct{}
}

func newPipeline(ctx context.Context, concurrency int) *pipeline {
	p := &pipeline{windowSlots: semaphore.NewWeighted(int64(concurrency)), retainedBytes: semaphore.NewWeighted(maxRetainedBytes), lastReported: make(chan struct{})}
	close(p.lastReported)
	p.group, p.ctx = errgroup.WithContext(ctx)
	return p
}

// windowTask is the work on one window.
type windowTask struct {
	// resultBytes is about the memory that the window holds until its report. recordBytes is what process releases earlier, with releaseBytes.
	resultBytes, recordBytes int
	// process calls admitNext once it has started all of its requests, so that a record that waits for a retry delays no later window.
	process func(ctx context.Context, admitNext func()) error
	report  func() error
}

// submit blocks while the limit of windows or of memory is reached. Calls of report never overlap.
// It returns the error that stopped the pipeline, if any.
func (p *pipeline) submit(task windowTask) error {
	resultBytes := min(task.resultBytes, maxRetainedBytes/2)
	if p.retainedBytes.Acquire(p.ctx, int64(resultBytes+task.recordBytes)) != nil || p.windowSlots.Acquire(p.ctx, 1) != nil {
		return context.Cause(p.ctx)
	}
	admitNext := sync.OnceFunc(func() { p.windowSlots.Release(1) })
	previousReported, reported := p.lastReported, make(chan struct{})
	p.lastReported = reported
	p.group.Go(func() error {
		if err := task.process(p.ctx, admitNext); err != nil {
			return err
		}
		admitNext()
		select {
		case <-previousReported:
		case <-p.ctx.Done():
			return context.Cause(p.ctx)
		}
		if err := task.report(); err != nil {
			return err
		}
		p.releaseBytes(resultBytes)
		close(reported)
		return nil
	})
	return context.Cause(p.ctx)
}

func (p *pipeline) releaseBytes(byteCount int) { p.retainedBytes.Release(int64(byteCount)) }

func (p *pipeline) wait() error { return p.group.Wait() }
