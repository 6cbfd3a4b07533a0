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
	return tree.Source{Fetch: gateway.Get, FetchSmall: (&batchReader{gateway: gateway}).fetchSmall}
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
		outcomes, err := r.gateway.GetBatch(ctx, keys)
		if isRouteRefused(err) {
			r.isUnsupported.Store(true)
		}
		for index, read := range reads {
			if err == nil && outcomes[index].Err == nil {
				read.result <- outcomes[index].Data
			}
			close(read.result)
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
