// Package archive implements the archivist's commands put, check, import and export on a gateway client.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/manifest"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	// DefaultParallelism is the default number of concurrent uploads.
	DefaultParallelism = 256
	// slotBytes is the size for which a record counts as one upload. It bounds the bytes in transfer, 16 MiB by
	// default, so that concurrent uploads on a link of 10 Mbit/s finish within the gateway's timeouts.
	slotBytes = 64 << 10
	// MaxParallelism is the most records that the batches in progress hold.
	MaxParallelism = maxConcurrentBatches * maxBatchCount

	// A batch ends at maxBatchCount records or once it has maxBatchBytes.
	maxBatchCount = 256
	maxBatchBytes = 8 << 20
	// markSaved samples sampleCount of a batch's records of at most maxSampledBytes.
	sampleCount     = 16
	maxSampledBytes = 64 << 10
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

// uploader saves a stream of records in bounded memory. It skips a record only if a check reports it as saved:
// a failed write may have left copies that can be read and proved.
type uploader struct {
	gateway  *client.Client
	options  UploadOptions
	progress *progress
	// reportSaved receives the saved entries in the order of the calls of add.
	reportSaved func(manifest.Entry) error
	pipeline    *pipeline
	slots       *semaphore.Weighted
	pending     batch

	uploadedCount, uploadedBytes, skippedCount, failedCount atomic.Int64
	// firstFailure is written only by the pipeline's report step.
	firstFailure error
}

func newUploader(ctx context.Context, gateway *client.Client, options UploadOptions, progress *progress, reportSaved func(manifest.Entry) error) (*uploader, error) {
	if options.Parallelism < 1 || options.Parallelism > MaxParallelism {
		return nil, fmt.Errorf("parallelism is %d, expected 1 to %d", options.Parallelism, MaxParallelism)
	}
	options.Parallelism = min(options.Parallelism, GetMaxConnectionCount())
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

// markSaved sets wasSaved for the records that are saved. Showing that a small record is absent costs more than
// uploading it, so it checks the large records and a sample of the small ones, and the rest only if one of those is saved.
func (u *uploader) markSaved(ctx context.Context, current batch) error {
	var sampledKeys, remainingKeys []record.Key
	for _, key := range slices.SortedFunc(maps.Keys(current.uploads), record.Key.Compare) {
		// The lowest keys are a uniform sample.
		if len(sampledKeys) < sampleCount || len(current.uploads[key].Data) > maxSampledBytes {
			sampledKeys = append(sampledKeys, key)
		} else {
			remainingKeys = append(remainingKeys, key)
		}
	}
	for _, keys := range [][]record.Key{sampledKeys, remainingKeys} {
		checks, err := u.gateway.CheckCopies(ctx, keys)
		hasSaved := false
		for _, check := range checks {
			if check.Saved {
				current.uploads[check.Key].wasSaved, hasSaved = true, true
			}
		}
		if !hasSaved {
			return err
		}
	}
	return nil
}

func (u *uploader) saveBatch(ctx context.Context, current batch) error {
	if !u.options.Force {
		if err := u.markSaved(ctx, current); err != nil && !isRequestFailure(err) { // Without the check, the records are sent again.
			return fmt.Errorf("check for saved records: %w", err)
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	for _, item := range current.uploads {
		if item.wasSaved {
			u.skippedCount.Add(1)
			u.progress.advance(len(item.Data))
			continue
		}
		slotCount := int64(min(u.options.Parallelism, max(1, len(item.Data)/slotBytes)))
		if err := u.slots.Acquire(groupContext, slotCount); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error {
			defer u.slots.Release(slotCount)
			_, item.err = u.gateway.Put(groupContext, item.Data)
			u.progress.advance(len(item.Data))
			if item.err == nil {
				u.uploadedCount.Add(1)
				u.uploadedBytes.Add(int64(len(item.Data)))
			}
			if !isRequestFailure(item.err) {
				return item.err
			}
			if u.failedCount.Add(1) >= maxFailureCount {
				return fmt.Errorf("stopped early: %w", u.describeFailures(item.err))
			}
			return nil // Other close groups may still accept their records.
		})
	}
	return group.Wait()
}

// isRequestFailure reports whether err is a response that concerns one request. A wrong URL or token, an exhausted quota, or a gateway that is unreachable, fails all.
func isRequestFailure(err error) bool {
	statusErr, isResponse := errors.AsType[*client.StatusError](err)
	return isResponse && !errors.Is(err, client.ErrQuotaExceeded) && !slices.Contains([]int{http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed}, statusErr.StatusCode)
}

func (u *uploader) reportBatch(current batch) error {
	for _, entry := range current.entries {
		if failure := current.uploads[entry.Key].err; failure != nil {
			u.firstFailure = cmp.Or(u.firstFailure, failure)
			u.progress.printMessage("not saved: %q: %v", entry.Name, failure)
		} else if err := u.reportSaved(entry); err != nil {
			return err
		}
	}
	return nil
}

func (u *uploader) describeFailures(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%d records were not saved, and a rerun skips those that were: %w", u.failedCount.Load(), cause)
}

// finish uploads what is queued, prints a summary, and returns nil only if every record is saved.
// inputErr is the error that ended the calls of add, if any.
func (u *uploader) finish(inputErr error) error {
	if inputErr == nil {
		inputErr = u.submitPending()
	}
	err := u.pipeline.wait()
	u.progress.finish(fmt.Sprintf("%d records uploaded (%s), %d already saved,", u.uploadedCount.Load(), formatBytes(u.uploadedBytes.Load()), u.skippedCount.Load()))
	return cmp.Or(inputErr, err, u.describeFailures(u.firstFailure))
}
