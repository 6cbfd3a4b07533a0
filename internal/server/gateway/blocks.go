package gateway

import (
	"context"
	"io"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

const (
	// defaultHeadRetryTimeout leaves the last attempt of a HEAD its share of the node's 30 s.
	defaultHeadRetryTimeout = 20 * time.Second
	// blockRetryTimeout is how long a started response waits for one block on busy links. It is below responseTimeout.
	blockRetryTimeout = 2 * time.Minute
	// memoryWaitTimeout is how long a response that has not started waits for memory, before it is a 429.
	memoryWaitTimeout = 500 * time.Millisecond
	// memoryPriorityTimeout is how long new requests yield to one wait for memory. A slow download can hold that memory for hours.
	memoryPriorityTimeout = 2 * time.Minute
)

// retryUntil calls step until it succeeds, isTemporary rejects its error, timeout has passed or ctx is done. It returns the last error.
func retryUntil(ctx context.Context, timeout time.Duration, isTemporary func(schema.Code) bool, step func() error) error {
	backoff, deadline := sched.Backoff{First: 10 * time.Millisecond, Max: 500 * time.Millisecond}, time.Now().Add(timeout)
	for {
		err := step()
		if err == nil || !isTemporary(classifyError(err)) || !time.Now().Before(deadline) {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(min(backoff.NextDelay(), time.Until(deadline))):
		}
	}
}

func isBusy(code schema.Code) bool { return code == schema.CodeBusy }

// treeResponse is the response to a request under /ipfs. runAttempts replaces its download.
type treeResponse struct {
	*download
	node    withholdingNode
	request *http.Request
	root    cid.Cid
	names   []string
	// entry, file and links are nil until the current download has read them.
	entry *tree.Entry
	file  *tree.File
	links []tree.Link
	// window is that of the last newEntrySource.
	window *blockWindow
	// hasStarted is set by WriteHeader, and hasReadAhead once a started response has used LimitReadAhead.
	hasStarted, hasReadAhead bool
	// isCommitted is set once a failed read would cut the response short. From then on, a read on busy links is retried.
	isCommitted atomic.Bool
	// streamBytes, unless zero, is the size of the file that is sent. Its first chunk reserves the whole read-ahead, while a refusal can still be a 429.
	streamBytes atomic.Int64
}

func (w *treeResponse) WriteHeader(status int) {
	w.hasStarted = true
	w.download.WriteHeader(status)
}

// releaseMemory drops every block that the response holds, and its share of the budget.
func (w *treeResponse) releaseMemory() {
	if w.file != nil {
		_ = w.file.Close() // It only cancels the read-ahead.
	}
	w.entry, w.file, w.links = nil, nil, nil
	w.finish()
}

// runAttempts calls attempt until it ends without a refusal of memory. An attempt keeps blocks only in w.
// Between attempts the response holds nothing, and waits for more than the refused share, so the number of attempts is logarithmic.
func (w *treeResponse) runAttempts(attempt func() error) error {
	for {
		err := attempt()
		refusedBytes := w.getRefusedBytes()
		if err == nil || refusedBytes == 0 {
			return err
		}
		if w.hasReadAhead {
			refusedBytes = w.window.getRequiredBytes()
		}
		w.releaseMemory()
		if err := w.waitForMemory(refusedBytes); err != nil {
			return err
		}
	}
}

// waitForMemory replaces the finished download by one with twice refusedBytes if that is free, and otherwise with an eighth more.
// A started response waits as long as its client does: every holder ends or is closed as stalled, and new requests yield for memoryPriorityTimeout.
func (w *treeResponse) waitForMemory(refusedBytes int) error {
	preferredBytes, requiredBytes := min(2*refusedBytes, largeReadLimitBytes), min(refusedBytes+refusedBytes/8, largeReadLimitBytes)
	timeout := memoryWaitTimeout
	if w.hasStarted {
		timeout = math.MaxInt64
		// The status line may still be in net/http's buffer. A failed write cancels the request's context.
		w.timeWrite(0, func() { _ = http.NewResponseController(w.ResponseWriter).Flush() })
		w.setWriteDeadline(time.Time{}) // The next write sets it again.
	}
	budget := w.budget
	budget.addWaitingBytes(requiredBytes)
	endPriority := sync.OnceFunc(func() { budget.addWaitingBytes(-requiredBytes) })
	defer endPriority()
	defer time.AfterFunc(memoryPriorityTimeout, endPriority).Stop()
	return retryUntil(w.request.Context(), timeout, isBusy, func() error {
		next, err := w.budget.addDownload(w.ResponseWriter, priorityAdmitted, preferredBytes, largeReadLimitBytes)
		if err != nil {
			next, err = w.budget.addDownload(w.ResponseWriter, priorityAdmitted, requiredBytes, decodedLimitBytes)
		}
		if err == nil {
			w.download = next
		}
		return err
	})
}

// newEntrySource sets w.window, and returns the source with which the current download reads the requested entry.
func (w *treeResponse) newEntrySource() tree.Source {
	window := &blockWindow{download: w.download, heldCount: maxStreamBlockCount}
	if w.hasReadAhead {
		window = w.window.newReducedWindow(w.download)
	}
	w.window = window
	source := w.newBlockSource(window)
	source.LimitReadAhead = func(aheadCount int) int {
		if !w.hasStarted { // A 429 is better than a start with too little memory.
			return readAheadCount
		}
		w.hasReadAhead = true
		return window.limitReadAhead(aheadCount)
	}
	return source
}

// newBlockSource returns a source that reserves memory for the blocks of window.
func (w *treeResponse) newBlockSource(window *blockWindow) tree.Source {
	var fetchedBytes atomic.Int64
	current := window.download
	// A refusal of memory is never retried here, where the download holds some.
	isLinkBusy := func(code schema.Code) bool {
		return isBusy(code) && w.isCommitted.Load() && current.getRefusedBytes() == 0
	}
	source := tree.Source{Budget: current, Fetch: func(ctx context.Context, key record.Key) (data []byte, err error) {
		current.addActiveReads(1)
		defer current.addActiveReads(-1)
		var countedBytes atomic.Int64 // A block counts once, although every attempt admits it.
		admit := func(size int) error {
			totalBytes := max(fetchedBytes.Add(int64(size)-countedBytes.Swap(int64(size))), w.streamBytes.Load())
			return window.admitBlock(size, totalBytes)
		}
		err = retryUntil(ctx, blockRetryTimeout, isLinkBusy, func() (err error) {
			data, err = w.node.ReadRecord(key, admit)
			return err
		})
		if err == nil {
			err = admit(len(data)) // The node need not admit a small record.
		}
		return data, err
	}}
	if w.node.denylist != nil {
		source.CheckBlock = w.node.checkBlock
		source.CheckPath = func(path string) error { return w.node.checkPath(w.root, path) }
	}
	return source
}

// resolveEntry sets w.entry, unless the current download has done so.
func (w *treeResponse) resolveEntry() error {
	if w.entry != nil {
		return nil
	}
	entry, err := w.newEntrySource().Resolve(w.request.Context(), w.root, w.names...)
	if err == nil {
		w.entry = &entry
	}
	return err
}

// fileContent is the file of a treeResponse. After a wait for memory, it opens the file again.
type fileContent struct{ response *treeResponse }

// ReadAt implements io.ReaderAt.
func (c fileContent) ReadAt(destination []byte, offset int64) (count int, err error) {
	w := c.response
	err = w.runAttempts(func() (err error) {
		if count = 0; w.file == nil {
			if err = w.resolveEntry(); err == nil {
				w.file, err = w.entry.Open(w.request.Context())
			}
		}
		if err == nil {
			count, err = w.file.ReadAt(destination, offset)
		}
		return err
	})
	return count, err
}

// replayWriter omits the start of a repeated stream, which an earlier attempt has sent.
type replayWriter struct {
	destination io.Writer
	// offset is the length of the current attempt's stream.
	offset, sentBytes int64
}

func (w *replayWriter) Write(data []byte) (int, error) {
	repeatedBytes := int(min(w.sentBytes-w.offset, int64(len(data))))
	count, err := w.destination.Write(data[repeatedBytes:])
	w.offset, w.sentBytes = w.offset+int64(repeatedBytes+count), w.sentBytes+int64(count)
	return repeatedBytes + count, err
}
