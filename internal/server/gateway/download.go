package gateway

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

const (
	// largeReadLimitBytes is the part of the read budget up to which a download may exceed minRequestBytes.
	// It is also the most that the decoded blocks of one download may take.
	largeReadLimitBytes = budgetBytes * 3 / 4
	// decodedLimitBytes is the part up to which blocks may be decoded, so that large downloads block no lookup of a path.
	decodedLimitBytes = budgetBytes * 7 / 8
	// While reads are refused, a download is closed if its client accepts less than writeChunkBytes per defaultDownloadStallTimeout.
	writeChunkBytes             = 256 << 10
	defaultDownloadStallTimeout = 5 * time.Second
	// maxLeadChunkCount is the number of chunks by which a client may be ahead of that rate. TCP reopens a large window in steps of several chunks.
	maxLeadChunkCount = 2
)

// readBudget bounds the record bytes that downloads hold, from before their transfer from peers until the response ends.
type readBudget struct {
	stallTimeout time.Duration

	mutex     sync.Mutex // protects the fields below, download.reservedBytes and download.decodedBytes
	usedBytes int
	downloads map[*download]struct{}
}

func newReadBudget() *readBudget {
	return &readBudget{stallTimeout: defaultDownloadStallTimeout, downloads: map[*download]struct{}{}}
}

// download is a response and its share of a readBudget.
type download struct {
	http.ResponseWriter
	budget *readBudget
	// reservedBytes is zero after finish.
	reservedBytes int
	decodedBytes  int
	// lead is how far the client is ahead of the minimum rate.
	lead time.Duration
	// writeStartedAt is the start of the current write plus lead, and nil between writes.
	writeStartedAt atomic.Pointer[time.Time]
}

// startDownload reserves minRequestBytes. The caller must call finish.
func (b *readBudget) startDownload(w http.ResponseWriter) (*download, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err := b.reserveLocked(minRequestBytes, budgetBytes); err != nil {
		return nil, err
	}
	started := &download{ResponseWriter: w, budget: b, reservedBytes: minRequestBytes}
	b.downloads[started] = struct{}{}
	return started, nil
}

func (b *readBudget) reserveLocked(byteCount, limitBytes int) error {
	if b.usedBytes+byteCount <= limitBytes {
		b.usedBytes += byteCount
		return nil
	}
	now := time.Now()
	for other := range b.downloads {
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
	d.reservedBytes = byteCount
	return nil
}

// ReserveDecoded implements tree.Budget.
func (d *download) ReserveDecoded(byteCount int) error {
	d.budget.mutex.Lock()
	defer d.budget.mutex.Unlock()
	if d.reservedBytes == 0 {
		return context.Canceled
	}
	if d.decodedBytes+byteCount > largeReadLimitBytes {
		return newError(schema.CodeBadRequest, "the links of the blocks take more than the limit of %d bytes in memory; use \"fenwick export\"", largeReadLimitBytes)
	}
	if err := d.budget.reserveLocked(byteCount, decodedLimitBytes); err != nil {
		return err
	}
	d.decodedBytes += byteCount
	return nil
}

// ReleaseDecoded implements tree.Budget.
func (d *download) ReleaseDecoded(byteCount int) {
	d.budget.mutex.Lock()
	defer d.budget.mutex.Unlock()
	byteCount = min(byteCount, d.decodedBytes) // finish has released everything.
	d.budget.usedBytes -= byteCount
	d.decodedBytes -= byteCount
}

func (d *download) finish() {
	d.budget.mutex.Lock()
	defer d.budget.mutex.Unlock()
	d.budget.usedBytes -= d.reservedBytes + d.decodedBytes
	d.reservedBytes, d.decodedBytes = 0, 0
	delete(d.budget.downloads, d)
}

func (d *download) setWriteDeadline(deadline time.Time) {
	_ = http.NewResponseController(d.ResponseWriter).SetWriteDeadline(deadline) // Fails only on a closed connection.
}

// Write restarts responseTimeout at each chunk, so that a response of any length lasts while the client reads it.
func (d *download) Write(data []byte) (writtenBytes int, err error) {
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		d.timeWrite(len(chunk), func() {
			var count int
			count, err = d.ResponseWriter.Write(chunk)
			writtenBytes += count
		})
		if err != nil {
			break
		}
	}
	return writtenBytes, err
}

// timeWrite runs write, which sends byteCount bytes and blocks while the client accepts none.
func (d *download) timeWrite(byteCount int, write func()) {
	now := time.Now()
	d.setWriteDeadline(now.Add(responseTimeout))
	d.writeStartedAt.Store(new(now.Add(d.lead)))
	write()
	d.writeStartedAt.Store(nil)
	d.lead = computeLead(d.lead, byteCount, time.Since(now), d.budget.stallTimeout)
}

// computeLead returns the lead of a client that had lead, and then took elapsed to accept byteCount bytes.
func computeLead(lead time.Duration, byteCount int, elapsed, stallTimeout time.Duration) time.Duration {
	return max(0, min(lead+stallTimeout/writeChunkBytes*time.Duration(byteCount)-elapsed, maxLeadChunkCount*stallTimeout))
}
