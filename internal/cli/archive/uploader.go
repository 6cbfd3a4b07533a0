// Package archive implements the archivist's commands, such as put, check, import and export, on a gateway client.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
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
	// MaxParallelism is the limit of UploadOptions.Parallelism.
	MaxParallelism = 1024

	// A window also ends at maxEntryCount entries, which include the repeated ones.
	maxEntryCount = 2 * maxWindowKeyCount
	// uploadEntryBytes is about the memory of an entry and its upload, without the name and the record's bytes.
	uploadEntryBytes = 200
	// markSaved samples sampleCount of a window's records of at most maxSampledBytes.
	sampleCount     = 16
	maxSampledBytes = 64 << 10
	// Records of at most maxCombinedRecordSize share requests of up to maxCombinedBytes, which a node sends to its peers in one step.
	maxCombinedRecordSize = 32 << 10
	maxCombinedBytes      = 256 << 10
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

// upload is the state of one distinct record of a window. Its Data is nil once it has a result.
type upload struct {
	record.Record
	wasSaved bool
	err      error
}

type uploadWindow struct {
	entries []manifest.Entry
	uploads map[record.Key]*upload
	// byteCount is the size of the records, and nameBytes that of the entries' names.
	byteCount, nameBytes int
}

// uploader saves a stream of records in bounded memory. It skips a record only if a check reports it as saved:
// a failed write may have left copies that can be read and proved.
type uploader struct {
	ctx      context.Context
	gateway  *client.Client
	options  UploadOptions
	progress *progress
	// reportSaved receives the saved entries in the order of the calls of add.
	reportSaved func(manifest.Entry) error
	pipeline    *pipeline
	slots       *uploadSlots
	// batchSlots bound the confirmations.
	batchSlots  *semaphore.Weighted
	pending     uploadWindow
	windowCount int
	// isProbablySaved has keys for which markSaved always asks. It may be nil.
	isProbablySaved map[record.Key]bool
	// isBatchRouteRefused is set once a gateway or a proxy has refused a request with several records.
	isBatchRouteRefused atomic.Bool
	// quotaRefusal stops further requests. Those in progress finish, because the gateway saves and charges their records.
	quotaRefusal atomic.Pointer[error]

	uploadedCount, uploadedBytes, skippedCount, failedCount atomic.Int64
	// gatewayFailureCount is the part of failedCount that counts towards maxFailureCount.
	gatewayFailureCount atomic.Int64
	// firstFailure is written only by the pipeline's report step.
	firstFailure error
}

func newUploader(ctx context.Context, gateway *client.Client, options UploadOptions, progress *progress, reportSaved func(manifest.Entry) error) (*uploader, error) {
	if options.Parallelism < 1 || options.Parallelism > MaxParallelism {
		return nil, fmt.Errorf("parallelism is %d, expected 1 to %d", options.Parallelism, MaxParallelism)
	}
	options.Parallelism = min(options.Parallelism, GetMaxConnectionCount())
	return &uploader{
		ctx: ctx, gateway: gateway, options: options, progress: progress, reportSaved: reportSaved,
		pipeline: newPipeline(ctx, maxConcurrentWindows),
		slots:    newUploadSlots(options.Parallelism), batchSlots: semaphore.NewWeighted(maxConcurrentBatches),
	}, nil
}

// add queues item under name. It returns an error once the upload has stopped.
func (u *uploader) add(name string, item record.Record) error {
	if err := u.getQuotaRefusal(); err != nil {
		return err
	}
	if u.pending.uploads == nil {
		u.pending.uploads = map[record.Key]*upload{}
	}
	u.pending.entries = append(u.pending.entries, manifest.Entry{Key: item.Key, Name: name})
	if u.pending.nameBytes += len(name); u.pending.uploads[item.Key] == nil {
		u.pending.uploads[item.Key] = &upload{Record: item}
		u.pending.byteCount += len(item.Data)
	} else {
		u.progress.advance(len(item.Data))
	}
	if len(u.pending.uploads) < getWindowKeyCount(u.windowCount) && len(u.pending.entries) < maxEntryCount && u.pending.byteCount < maxWindowBytes {
		return context.Cause(u.pipeline.ctx)
	}
	return u.submitPending()
}

func (u *uploader) getQuotaRefusal() error {
	if err := u.quotaRefusal.Load(); err != nil {
		return *err
	}
	return nil
}

func (u *uploader) submitPending() error {
	submitted := u.pending
	u.pending, u.windowCount = uploadWindow{}, u.windowCount+1
	return u.pipeline.submit(windowTask{
		resultBytes: len(submitted.entries)*uploadEntryBytes + submitted.nameBytes, recordBytes: submitted.byteCount,
		process: func(ctx context.Context, admitNext func()) error { return u.saveWindow(ctx, submitted, admitNext) },
		report:  func() error { return u.reportWindow(submitted) },
	})
}

// flush returns nil once every record so far is saved.
func (u *uploader) flush() error {
	err := u.submitPending()
	if err = cmp.Or(u.pipeline.wait(), err); err == nil {
		u.pipeline = newPipeline(u.ctx, maxConcurrentWindows)
	}
	return cmp.Or(err, u.getQuotaRefusal(), u.describeFailures(u.firstFailure))
}

// markSaved sets wasSaved for those of the ascending uploads that are saved. In a large network, asking for a small record costs as much as
// uploading it, so it asks for the large and the probably saved records and a sample of the others, and for the rest only if one of the sample is saved.
func (u *uploader) markSaved(ctx context.Context, uploads []*upload) error {
	var asked, remaining []*upload
	stride := (len(uploads) + sampleCount - 1) / sampleCount
	for index, item := range uploads {
		if index%stride == 0 || len(item.Data) > maxSampledBytes || u.isProbablySaved[item.Key] {
			asked = append(asked, item)
		} else {
			remaining = append(remaining, item)
		}
	}
	err := u.confirmUploads(ctx, asked)
	if err == nil && slices.ContainsFunc(asked, func(item *upload) bool { return item.wasSaved && !u.isProbablySaved[item.Key] }) {
		err = u.confirmUploads(ctx, remaining)
	}
	return err
}

// confirmUploads leaves wasSaved unset after a refusal, so that those records are sent again.
func (u *uploader) confirmUploads(ctx context.Context, items []*upload) error {
	keys := make([]record.Key, len(items))
	for index, item := range items {
		keys[index] = item.Key
	}
	isSaved, err := requestInKeyOrder(ctx, u.batchSlots, keys, func() {}, func(ctx context.Context, batch []client.Key, report func(int, bool, error)) error {
		isSaved, err := u.gateway.ConfirmSaved(ctx, batch)
		if err != nil && !allowsFallback(err) && !isRouteRefused(err) {
			return err
		}
		for index := range batch {
			report(index, err == nil && isSaved[index], nil)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("check for saved records: %w", err)
	}
	for index, item := range items {
		if item.wasSaved = isSaved[index]; item.wasSaved {
			u.skippedCount.Add(1)
			u.releaseRecord(item)
		}
	}
	return nil
}

func (u *uploader) saveWindow(ctx context.Context, window uploadWindow, admitNext func()) error {
	uploads := slices.SortedFunc(maps.Values(window.uploads), func(a, b *upload) int { return a.Key.Compare(b.Key) })
	if !u.options.Force {
		if err := u.markSaved(ctx, uploads); err != nil {
			return err
		}
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var pending sync.WaitGroup
	report := func(item *upload, err error) {
		if err := u.recordResult(item, err); err != nil {
			stop(err)
		}
		pending.Done()
	}
	for _, items := range u.planRequests(uploads) {
		releaseSlots, err := u.slots.acquire(ctx, max((len(items)+1)/2, len(items[0].Data)/slotBytes))
		if err != nil {
			break
		}
		pending.Add(len(items))
		pending.Go(func() {
			defer releaseSlots()
			u.startUploads(ctx, items, report)
		})
	}
	admitNext()
	pending.Wait()
	return context.Cause(ctx)
}

// planRequests returns the records of each request for what is not saved yet. Two combined records share a slot, so two requests overlap.
func (u *uploader) planRequests(uploads []*upload) (requests [][]*upload) {
	var combined []*upload
	combinedBytes := 0
	for _, item := range uploads {
		switch {
		case item.wasSaved:
		case len(item.Data) > maxCombinedRecordSize || u.isBatchRouteRefused.Load():
			requests = append(requests, []*upload{item})
		default:
			if len(combined) > 0 && (len(combined) >= min(u.options.Parallelism, maxBatchCount) || combinedBytes+len(item.Data) > maxCombinedBytes) {
				requests, combined, combinedBytes = append(requests, combined), nil, 0
			}
			combined, combinedBytes = append(combined, item), combinedBytes+len(item.Data)
		}
	}
	if len(combined) > 0 {
		requests = append(requests, combined)
	}
	return requests
}

// startUploads sends items in one request or, if that is refused as a whole, each in its own. It calls report once for each, possibly after it has returned.
func (u *uploader) startUploads(ctx context.Context, items []*upload, report func(*upload, error)) {
	var batchErr error
	if len(items) > 1 && u.getQuotaRefusal() == nil {
		records := make([][]byte, len(items))
		for index, item := range items {
			records[index] = item.Data
		}
		switch err := u.gateway.StartPutBatch(ctx, records, func(index int, outcome client.PutOutcome) { report(items[index], outcome.Err) }); {
		case err == nil:
			return
		case isRouteRefused(err):
			u.isBatchRouteRefused.Store(true)
		case !allowsFallback(err):
			batchErr = err
		}
	}
	var requests errgroup.Group
	requests.SetLimit((len(items) + 1) / 2)
	for _, item := range items {
		requests.Go(func() error {
			if err := cmp.Or(batchErr, u.getQuotaRefusal()); err != nil {
				report(item, err)
			} else {
				slotCount := max(len(item.Data)/slotBytes, 1)
				admitRetry := func(ctx context.Context) (func(), error) { return u.slots.acquireForRetry(ctx, slotCount) }
				u.gateway.StartPutWithAdmission(ctx, item.Data, admitRetry, func(_ client.WriteResult, err error) { report(item, err) })
			}
			return nil
		})
	}
	_ = requests.Wait() // Each item has its own result.
}

func (u *uploader) releaseRecord(item *upload) {
	u.progress.advance(len(item.Data))
	u.pipeline.releaseBytes(len(item.Data))
	item.Data = nil
}

// recordResult stores the final result of item, and returns an error if the upload must stop.
func (u *uploader) recordResult(item *upload, err error) error {
	defer u.releaseRecord(item)
	switch item.err = err; {
	case err == nil:
		u.uploadedCount.Add(1)
		u.uploadedBytes.Add(int64(len(item.Data)))
		return nil
	case errors.Is(err, client.ErrQuotaExceeded):
		u.quotaRefusal.CompareAndSwap(nil, &err)
		return nil
	case !isRequestFailure(err):
		return err
	}
	// A refusal by the denylist is permanent, so a stop would keep every rerun from the later records.
	if u.failedCount.Add(1); !errors.Is(err, client.ErrWithheld) && u.gatewayFailureCount.Add(1) >= maxFailureCount {
		return fmt.Errorf("stopped early: %w", u.describeFailures(err))
	}
	return nil // Other close groups may still accept their records.
}

// isRequestFailure reports whether err is a response that concerns one request. A wrong URL or token, an exhausted quota, or a gateway that is unreachable, fails all.
func isRequestFailure(err error) bool {
	statusErr, isResponse := errors.AsType[*client.StatusError](err)
	return isResponse && !errors.Is(err, client.ErrQuotaExceeded) && !slices.Contains([]int{http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed}, statusErr.StatusCode)
}

// allowsFallback reports whether another kind of request may succeed after err. After a retry timeout, it would only wait as long again.
func allowsFallback(err error) bool {
	return isRequestFailure(err) && !errors.Is(err, client.ErrRetryTimeout)
}

func (u *uploader) reportWindow(window uploadWindow) error {
	for _, entry := range window.entries {
		switch item := window.uploads[entry.Key]; {
		case item.err == nil:
			if err := u.reportSaved(entry); err != nil {
				return err
			}
		case !errors.Is(item.err, client.ErrQuotaExceeded):
			u.firstFailure = cmp.Or(u.firstFailure, item.err)
			u.progress.printMessage("not saved: %q: %v", entry.Name, item.err)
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
	err := inputErr
	if err == nil {
		err = u.flush()
	}
	_ = u.pipeline.wait() // Its error is that of add or flush.
	u.progress.finish(fmt.Sprintf("%d records uploaded (%s), %d already saved,", u.uploadedCount.Load(), formatBytes(u.uploadedBytes.Load()), u.skippedCount.Load()))
	return err
}
