package archive

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// pipeline processes batches concurrently and reports them in the order of submission. The first error stops it.
type pipeline struct {
	ctx   context.Context
	group *errgroup.Group
	// lastReported is closed once the last submitted batch has been reported.
	lastReported chan struct{}
}

func newPipeline(ctx context.Context, concurrency int) *pipeline {
	p := &pipeline{lastReported: make(chan struct{})}
	close(p.lastReported)
	p.group, p.ctx = errgroup.WithContext(ctx)
	p.group.SetLimit(concurrency)
	return p
}

// submit blocks while the limit of batches is in progress. Calls of report never overlap.
// It returns the error that stopped the pipeline, if any.
func (p *pipeline) submit(process func(context.Context) error, report func() error) error {
	previousReported, reported := p.lastReported, make(chan struct{})
	p.lastReported = reported
	p.group.Go(func() error {
		if err := process(p.ctx); err != nil {
			return err
		}
		select {
		case <-previousReported:
		case <-p.ctx.Done():
			return context.Cause(p.ctx)
		}
		if err := report(); err != nil {
			return err
		}
		close(reported)
		return nil
	})
	return context.Cause(p.ctx)
}

func (p *pipeline) wait() error { return p.group.Wait() }
