package gateway

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/gateway/schema"
)

const (
	// largeReadLimitBytes is the part of the read budget up to which a download may exceed minRequestBytes.
	largeReadLimitBytes = budgetBytes * 3 / 4
	// While reads are refused, a large download is closed if its client has not accepted writeChunkBytes within defaultDownloadStallTimeout.
	writeChunkBytes             = 256 << 10
	defaultDownloadStallTimeout = 5 * time.Second
)

// readBudget bounds the record bytes that downloads hold, from before their transfer from peers until the response ends.
type readBudget struct {
	stallTimeout time.Duration

	mutex          sync.Mutex // protects the fields below and download.reservedBytes
	usedBytes      int
	largeDownloads map[*download]struct{}
}

func newReadBudget() *readBudget {
	return &readBudget{stallTimeout: defaultDownloadStallTimeout, largeDownloads: map[*download]struct{}{}}
}

// download is a response and its share of a readBudget.
type download struct {
	http.ResponseWriter
	budget *readBudget
	// reservedBytes is zero after finish.
	reservedBytes int
	// writeStartedAt is nil between writes.
	writeStartedAt atomic.Pointer[time.Time]
}

// startDownload reserves minRequestBytes. The caller must call finish.
func (b *readBudget) startDownload(w http.ResponseWriter) (*download, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err := b.reserveLocked(minRequestBytes, budgetBytes); err != nil {
		return nil, err
	}
	return &download{ResponseWriter: w, budget: b, reservedBytes: minRequestBytes}, nil
}

func (b *readBudget) reserveLocked(byteCount, limitBytes int) error {
	if b.usedBytes+byteCount <= limitBytes {
		b.usedBytes += byteCount
		return nil
	}
	now := time.Now()
	for other := range b.largeDownloads {
		if startedAt := other.writeStartedAt.Load(); startedAt != nil && now.Sub(*startedAt) > b.stallTimeout {
			other.setWriteDeadline(now)
		}
	}
	return newError(schema.CodeBusy, "reads in progress hold %d bytes, and %d more exceed the limit of %d", b.usedBytes, byteCount, limitBytes)
}

// reserve raises the reservation to byteCount. It is an api.AdmitFunc.
func (d *download) reserve(byteCount int) error {
	d.budget.mutex.Lock()
	defer d.budget.mutex.Unlock()
	if d.reservedBytes == 0 {
		return context.Canceled // A file's read-ahead can outlive its request.
	}
	if byteCount <= d.reservedBytes {
		return nil
	}
	if err := d.budget.reserveLocked(byteCount-d.reservedBytes, largeReadLimitBytes); err != nil {
		return err
	}
	d.reservedBytes, d.budget.largeDownloads[d] = byteCount, struct{}{}
	return nil
}

func (d *download) finish() {
	d.budget.mutex.Lock()
	defer d.budget.mutex.Unlock()
	d.budget.usedBytes -= d.reservedBytes
	d.reservedBytes = 0
	delete(d.budget.largeDownloads, d)
}

func (d *download) setWriteDeadline(deadline time.Time) {
	_ = http.NewResponseController(d.ResponseWriter).SetWriteDeadline(deadline) // Fails only on a closed connection.
}

// Write restarts responseTimeout at each chunk, so that a response of any length lasts while the client reads it.
func (d *download) Write(data []byte) (writtenBytes int, err error) {
	defer d.writeStartedAt.Store(nil)
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		now := time.Now()
		d.setWriteDeadline(now.Add(responseTimeout))
		d.writeStartedAt.Store(&now)
		count, err := d.ResponseWriter.Write(chunk)
		if writtenBytes += count; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}
