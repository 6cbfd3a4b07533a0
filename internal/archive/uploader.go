// Package archive implements the archivist's commands put, check, import and export on a gateway client.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/manifest"
	"github.com/fenwick-commons/fenwick/internal/record"
)

const (
	// DefaultParallelism is the default number of concurrent uploads.
	DefaultParallelism = 128
	// MaxParallelism is the most records that the batches in progress hold.
	MaxParallelism = maxConcurrentBatches * maxBatchCount

	// A batch ends at maxBatchCount records or once it has maxBatchBytes.
	maxBatchCount = 256
	maxBatchBytes = 8 << 20
	// maxFailureCount is the number of failed records at which an upload stops.
	maxFailureCount = 100
)

// UploadOptions configures Put and Import.
type UploadOptions struct {
	// Parallelism is the number of concurrent uploads, from 1 to MaxParallelism.
	Parallelism int
	// Force uploads every record without first checking whether it is saved.
	Force bool
}

// upload is the state of one distinct record of a batch.
type upload struct {
	record.Record
	wasSaved bool
	err      error
}

type batch struct {
	entries   []manifest.Entry
	uploads   map[record.Key]*upload
	byteCount int
}

// uploader saves a stream of records in bounded memory. It skips a record only if client.WriteQuorum members prove
// that they hold it: a successful read shows just one copy, which a failed write may have left.
type uploader struct {
	gateway  *client.Client
	options  UploadOptions
	progress *progress
	// reportSaved receives the saved entries in the order of the calls of add.
	reportSaved func(manifest.Entry) error
	pipeline    *pipeline
	slots       *semaphore.Weighted
	pending     batch

	// Only the pipeline's report step writes these.
	uploadedCount, skippedCount, failedCount int
	uploadedBytes                            int64
	firstFailure                             error
}

func newUploader(ctx context.Context, gateway *client.Client, options UploadOptions, progress *progress, reportSaved func(manifest.Entry) error) (*uploader, error) {
	if options.Parallelism < 1 || options.Parallelism > MaxParallelism {
		return nil, fmt.Errorf("parallelism is %d, expected 1 to %d", options.Parallelism, MaxParallelism)
	}
	return &uploader{
		gateway: gateway, options: options, progress: progress, reportSaved: reportSaved,
		pipeline: newPipeline(ctx), slots: semaphore.NewWeighted(int64(options.Parallelism)),
	}, nil
}

// add queues item under name. It returns an error once the upload has stopped.
func (u *uploader) add(name string, item record.Record) error {
	if u.pending.uploads == nil {
		u.pending.uploads = map[record.Key]*upload{}
	}
	u.pending.entries = append(u.pending.entries, manifest.Entry{Key: item.Key, Name: name})
	if u.pending.uploads[item.Key] == nil {
		u.pending.uploads[item.Key] = &upload{Record: item}
		u.pending.byteCount += len(item.Data)
	} else {
		u.progress.advance(len(item.Data))
	}
	if len(u.pending.entries) < maxBatchCount && u.pending.byteCount < maxBatchBytes {
		return context.Cause(u.pipeline.ctx)
	}
	return u.submitPending()
}

func (u *uploader) submitPending() error {
	submitted := u.pending
	u.pending = batch{}
	return u.pipeline.submit(
		func(ctx context.Context) error { return u.saveBatch(ctx, submitted) },
		func() error { return u.reportBatch(submitted) })
}

func (u *uploader) saveBatch(ctx context.Context, current batch) error {
	if !u.options.Force {
		checks, err := u.gateway.CheckCopies(ctx, slices.Collect(maps.Keys(current.uploads)))
		if err != nil {
			return fmt.Errorf("check for saved records: %w", err)
		}
		for _, check := range checks {
			current.uploads[check.Key].wasSaved = len(check.Provers) >= client.WriteQuorum
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	for _, item := range current.uploads {
		if item.wasSaved {
			u.progress.advance(len(item.Data))
			continue
		}
		if err := u.slots.Acquire(groupContext, 1); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error {
			defer u.slots.Release(1)
			_, item.err = u.gateway.Put(groupContext, item.Data)
			u.progress.advance(len(item.Data))
			if errors.Is(item.err, client.ErrUnavailable) || errors.Is(item.err, client.ErrGroupFull) {
				return nil // Other close groups may still accept their records.
			}
			return item.err
		})
	}
	return group.Wait()
}

func (u *uploader) reportBatch(current batch) error {
	for _, item := range current.uploads {
		switch {
		case item.wasSaved:
			u.skippedCount++
		case item.err != nil:
			u.failedCount++
			u.firstFailure = cmp.Or(u.firstFailure, item.err)
		default:
			u.uploadedCount++
			u.uploadedBytes += int64(len(item.Data))
		}
	}
	for _, entry := range current.entries {
		if failure := current.uploads[entry.Key].err; failure != nil {
			u.progress.printMessage("not saved: %q: %v", entry.Name, failure)
		} else if err := u.reportSaved(entry); err != nil {
			return err
		}
	}
	if u.failedCount >= maxFailureCount {
		return fmt.Errorf("stopped early: %w", u.describeFailures())
	}
	return nil
}

func (u *uploader) describeFailures() error {
	if u.failedCount == 0 {
		return nil
	}
	return fmt.Errorf("%d records were not saved, and a rerun skips those that were: %w", u.failedCount, u.firstFailure)
}

// finish uploads what is queued, prints a summary, and returns nil only if every record is saved.
// inputErr is the error that ended the calls of add, if any.
func (u *uploader) finish(inputErr error) error {
	if inputErr == nil {
		inputErr = u.submitPending()
	}
	err := u.pipeline.wait()
	u.progress.finish(fmt.Sprintf("%d records uploaded (%s), %d already saved,", u.uploadedCount, formatBytes(u.uploadedBytes), u.skippedCount))
	return cmp.Or(inputErr, err, u.describeFailures())
}
