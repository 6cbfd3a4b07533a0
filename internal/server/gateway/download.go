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
	// It is also the most that one download may take.
	largeReadLimitBytes = budgetBytes * 3 / 4
	// decodedLimitBytes is the part up to which blocks may be decoded and admitted downloads may grow, so that new downloads block neither.
	decodedLimitBytes = budgetBytes * 7 / 8
	// While reads are refused, a download is closed if its client accepts less than writeChunkBytes per defaultDownloadStallTimeout.
	writeChunkBytes             = 256 << 10
	defaultDownloadStallTimeout = 5 * time.Second
	// maxLeadChunkCount is the number of chunks by which a client may be ahead of that rate. TCP reopens a large window in steps of several chunks.
	maxLeadChunkCount = 2
)

// readBudget bounds the record bytes that downloads hold, from before their transfer from peers until the response ends.
//
// No call blocks, and no download waits for memory while it holds some: it finishes first, and a new one continues its response.
type readBudget struct {
	stallTimeout time.Duration

	mutex     sync.Mutex // protects the fields below, and the share of each download
	usedBytes int
	// waitingBytes is the sum that the responses without a download have waited for less than memoryPriorityTimeout. New requests leave it free.
	waitingBytes int
	// yieldedBytes is the sum of that of the downloads. New requests for trees leave it free too.
	yieldedBytes int
	downloads    map[*download]struct{}
}

func newReadBudget() *readBudget {
	return &readBudget{stallTimeout: defaultDownloadStallTimeout, downloads: map[*download]struct{}{}}
}

// downloadPriority selects the limit up to which a download may reserve.
type downloadPriority int

const (
	priorityRecord downloadPriority = iota
	// priorityLookup is that of a request for a tree until it is admitted, and priorityAdmitted from then on.
	priorityLookup
	priorityAdmitted
)

// downloadShare is the part of a readBudget that a download holds.
type downloadShare struct {
	// prepaidBytes is the least that the download counts, whatever it holds.
	prepaidBytes, blockBytes, decodedBytes int
	// yieldedBytes is what its read-ahead has released for other started responses. It is not charged.
	yieldedBytes int
}

func (s downloadShare) getChargedBytes() int { return max(s.prepaidBytes, s.blockBytes+s.decodedBytes) }

// download is a response and its share of a readBudget.
type download struct {
	http.ResponseWriter
	budget *readBudget
	downloadShare
	priority downloadPriority
	// refusedShare is the largest share that was refused, and that the response may wait for.
	refusedShare downloadShare
	// activeReadCount is the number of reads in progress. After finish, the last of them releases the share.
	activeReadCount int
	isFinished      bool
	// lead is how far the client is ahead of the minimum rate.
	lead time.Duration
	// writeStartedAt is the start of the current write plus lead, and nil between writes.
	writeStartedAt atomic.Pointer[time.Time]
}

// startDownload reserves minRequestBytes. The caller must call finish.
func (b *readBudget) startDownload(w http.ResponseWriter) (*download, error) {
	return b.addDownload(w, priorityRecord, minRequestBytes, budgetBytes)
}

func (b *readBudget) addDownload(w http.ResponseWriter, priority downloadPriority, prepaidBytes, limitBytes int) (*download, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	started := &download{ResponseWriter: w, budget: b, downloadShare: downloadShare{prepaidBytes: prepaidBytes}, priority: priority}
	if b.usedBytes+prepaidBytes > limitBytes {
		limitBytes = max(limitBytes, started.getClassLimitLocked(started.downloadShare))
	}
	if err := b.reserveLocked(prepaidBytes, limitBytes); err != nil {
		return nil, err
	}
	b.downloads[started] = struct{}{}
	return started, nil
}

func (b *readBudget) addWaitingBytes(byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.waitingBytes += byteCount
}

func (b *readBudget) reserveLocked(byteCount, limitBytes int) error {
	if byteCount <= 0 || b.usedBytes+byteCount <= limitBytes {
		b.usedBytes += byteCount
		return nil
	}
	now := time.Now()
	for other := range b.downloads {
		if startedAt := other.writeStartedAt.Load(); startedAt != nil && now.Sub(*startedAt) > b.stallTimeout {
			other.setWriteDeadline(now)
		}
	}
	return newError(schema.CodeBusy, "reads in progress hold %d bytes, and %d more exceed the limit of %d", b.usedBytes, byteCount, max(limitBytes, 0))
}

// resizeLocked replaces the share of d, unless that takes the budget past limitBytes and the limit of its readClass. mayWait lets the response wait for a refused share.
func (d *download) resizeLocked(share downloadShare, limitBytes int, mayWait bool) error {
	if d.isFinished {
		return context.Canceled // A file's read-ahead can outlive its request.
	}
	if share.getChargedBytes() > largeReadLimitBytes {
		return newError(schema.CodeBadRequest, "the blocks and their links take more than the limit of %d bytes in memory; use \"fenwick export\"", largeReadLimitBytes)
	}
	addedBytes := share.getChargedBytes() - d.getChargedBytes()
	if addedBytes > 0 && d.budget.usedBytes+addedBytes > limitBytes {
		limitBytes = max(limitBytes, d.getClassLimitLocked(share))
	}
	err := d.budget.reserveLocked(addedBytes, limitBytes)
	if err == nil {
		d.budget.yieldedBytes += share.yieldedBytes - d.yieldedBytes
		d.downloadShare = share
	} else if mayWait && share.getChargedBytes() > d.refusedShare.getChargedBytes() {
		d.refusedShare = share
	}
	return err
}

// reserve raises the reservation for blocks to byteCount. It is an api.AdmitFunc.
func (d *download) reserve(byteCount int) error {
	d.budget.mutex.Lock()
	defer d.budget.mutex.Unlock()
	return d.reserveBlocksLocked(byteCount)
}

func (d *download) reserveBlocksLocked(byteCount int) error {
	share := d.downloadShare
	share.blockBytes = max(share.blockBytes, byteCount)
	var limitBytes int
	switch d.priority {
	case priorityAdmitted:
		return d.resizeLocked(share, decodedLimitBytes, true)
	case priorityLookup:
		limitBytes = largeReadLimitBytes - d.budget.waitingBytes - d.budget.yieldedBytes
	default:
		limitBytes = d.budget.getRecordLimitLocked()
	}
	return d.resizeLocked(share, limitBytes, false)
}

// getRecordLimitLocked returns the limit of usedBytes for a read of a record. These reads together leave waitingBytes free for when
// the responses for trees have ended, but yield no more than largeReadLimitBytes of decodedLimitBytes.
func (b *readBudget) getRecordLimitLocked() int {
	limitBytes := decodedLimitBytes - min(b.waitingBytes, largeReadLimitBytes)
	for other := range b.downloads {
		if limitBytes >= largeReadLimitBytes {
			break
		}
		if other.priority != priorityRecord {
			limitBytes += other.getChargedBytes()
		}
	}
	return min(limitBytes, largeReadLimitBytes)
}

// admitStream reserves treeRequestBytes for a response of many blocks, while a refusal can still be a 429.
func (d *download) admitStream() error {
	d.budget.mutex.Lock()
	defer d.budget.mutex.Unlock()
	err := d.reserveBlocksLocked(treeRequestBytes)
	if err == nil {
		d.priority = priorityAdmitted
	}
	return err
}

// ReserveDecoded implements tree.Budget.
func (d *download) ReserveDecoded(byteCount int) error {
	d.budget.mutex.Lock()
	defer d.budget.mutex.Unlock()
	share := d.downloadShare
	share.decodedBytes += byteCount
	return d.resizeLocked(share, decodedLimitBytes, true)
}

// ReleaseDecoded implements tree.Budget.
func (d *download) ReleaseDecoded(byteCount int) {
	d.budget.mutex.Lock()
	defer d.budget.mutex.Unlock()
	share := d.downloadShare
	share.decodedBytes -= byteCount
	_ = d.resizeLocked(share, budgetBytes, false) // Fails only after finish, which releases everything.
}

func (d *download) getRefusedBytes() int {
	d.budget.mutex.Lock()
	defer d.budget.mutex.Unlock()
	return d.refusedShare.getChargedBytes()
}

// addActiveReads counts reads that can outlive the request, and so keep its share.
func (d *download) addActiveReads(readCount int) {
	d.budget.mutex.Lock()
	defer d.budget.mutex.Unlock()
	d.activeReadCount += readCount
	d.releaseIfUnusedLocked()
}

// finish may be called more than once.
func (d *download) finish() {
	d.budget.mutex.Lock()
	defer d.budget.mutex.Unlock()
	d.isFinished = true
	d.releaseIfUnusedLocked()
}

func (d *download) releaseIfUnusedLocked() {
	if d.isFinished && d.activeReadCount == 0 {
		d.budget.usedBytes -= d.getChargedBytes()
		d.budget.yieldedBytes -= d.yieldedBytes
		d.downloadShare = downloadShare{}
		delete(d.budget.downloads, d)
	}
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
