package archive

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// maxConcurrentReadBatches hold a tenth of a gateway's read budget.
const maxConcurrentReadBatches = 4

// batchReader combines concurrent reads of small records into batches.
type batchReader struct {
	gateway *client.Client
	// isUnsupported is set once a gateway or a proxy has refused the route.
	isUnsupported atomic.Bool
	// expired has the error of each key whose retries in a batch have timed out, so that its single read does not wait as long again.
	expired sync.Map

	mutex       sync.Mutex // Protects the fields below.
	queue       []queuedRead
	workerCount int
}

type queuedRead struct {
	key client.Key
	// result receives the record, or is closed.
	result chan []byte
}

// newSource returns a source of blocks that reads small files in batches.
func newSource(gateway *client.Client) tree.Source {
	return newSourceWithLimit(gateway, func(fetch tree.Fetch) tree.Fetch { return fetch })
}

// newSourceWithLimit is newSource whose single reads pass through limit, but only for their first attempts.
func newSourceWithLimit(gateway *client.Client, limit func(tree.Fetch) tree.Fetch) tree.Source {
	reader := &batchReader{gateway: gateway}
	startFetch := limit(reader.startFetch)
	return tree.Source{FetchSmall: reader.fetchSmall, Fetch: func(ctx context.Context, key client.Key) ([]byte, error) {
		data, err := startFetch(ctx, key)
		if pending, isPending := errors.AsType[pendingRead](err); isPending {
			return pending.wait()
		}
		return data, err
	}}
}

// pendingRead is the error of startFetch for a record that the client is retrying. It receives the result.
type pendingRead chan client.GetOutcome

func (pendingRead) Error() string { return "the read is being retried" }

func (p pendingRead) wait() ([]byte, error) {
	outcome := <-p
	return outcome.Data, outcome.Err
}

// startFetch is a tree.Fetch that returns after the first attempt, possibly with a pendingRead.
func (r *batchReader) startFetch(ctx context.Context, key client.Key) ([]byte, error) {
	if err, isExpired := r.expired.LoadAndDelete(key); isExpired {
		return nil, err.(error)
	}
	pending := make(pendingRead, 1)
	if r.gateway.StartGet(ctx, key, func(outcome client.GetOutcome) { pending <- outcome }); len(pending) == 0 {
		return nil, pending
	}
	return pending.wait()
}

// fetchSmall implements tree.Source.FetchSmall. A single read reports any failure, so all callers may share ctx.
func (r *batchReader) fetchSmall(ctx context.Context, key client.Key) ([]byte, bool) {
	if r.isUnsupported.Load() {
		return nil, false
	}
	read := queuedRead{key, make(chan []byte, 1)}
	r.mutex.Lock()
	if r.queue = append(r.queue, read); r.workerCount < maxConcurrentReadBatches {
		r.workerCount++
		go r.sendBatches(ctx)
	}
	r.mutex.Unlock()
	data, isReceived := <-read.result
	return data, isReceived
}

// takeBatch returns nothing, and ends the calling worker, once the queue is empty.
func (r *batchReader) takeBatch() (reads []queuedRead) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := min(len(r.queue), client.MaxBatchReadCount)
	if reads, r.queue = r.queue[:count:count], r.queue[count:]; count == 0 {
		r.workerCount--
	}
	return reads
}

func (r *batchReader) sendBatches(ctx context.Context) {
	for reads := r.takeBatch(); len(reads) > 0; reads = r.takeBatch() {
		keys := make([]client.Key, len(reads))
		for index, read := range reads {
			keys[index] = read.key
		}
		report := func(index int, outcome client.GetOutcome) {
			read := reads[index]
			if outcome.Err == nil {
				read.result <- outcome.Data
			} else if errors.Is(outcome.Err, client.ErrRetryTimeout) {
				r.expired.Store(read.key, outcome.Err)
			}
			close(read.result)
		}
		if err := r.gateway.StartGetBatch(ctx, keys, report); err != nil {
			if isRouteRefused(err) {
				r.isUnsupported.Store(true)
			}
			for index := range reads {
				report(index, client.GetOutcome{Err: err})
			}
		}
	}
}

// isRouteRefused reports whether err may come from an earlier gateway, or from a proxy that passes only some requests.
// The request for a single record then shows whether anything else is wrong.
func isRouteRefused(err error) bool {
	statusErr, isResponse := errors.AsType[*client.StatusError](err)
	return isResponse && statusErr.StatusCode/100 == 4 &&
		statusErr.StatusCode != http.StatusTooManyRequests && statusErr.StatusCode != http.StatusRequestTimeout
}
