package gateway

import (
	"context"
	"io"
	"net/http"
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
	// blockRetryTimeout is how long a started response waits for one block, or for memory. It is below responseTimeout.
	blockRetryTimeout = 2 * time.Minute
	// memoryWaitTimeout is how long a response that has not started waits for memory, before it is a 429.
	memoryWaitTimeout = 500 * time.Millisecond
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
	// hasStarted is set by WriteHeader.
	hasStarted bool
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
		w.releaseMemory()
		if err := w.waitForMemory(refusedBytes); err != nil {
			return err
		}
	}
}

// waitForMemory replaces the finished download by one with twice refusedBytes if that is free, and otherwise with an eighth more.
func (w *treeResponse) waitForMemory(refusedBytes int) error {
	preferredBytes, requiredBytes := min(2*refusedBytes, largeReadLimitBytes), min(refusedBytes+refusedBytes/8, largeReadLimitBytes)
	timeout := memoryWaitTimeout
	if w.hasStarted {
		timeout = blockRetryTimeout
	}
	w.budget.addWaitingBytes(requiredBytes)
	defer w.budget.addWaitingBytes(-requiredBytes)
	return retryUntil(w.request.Context(), timeout, isBusy, func() error {
		next, err := w.budget.addDownload(w.ResponseWriter, priorityAdmitted, preferredBytes, decodedLimitBytes)
		if err != nil {
			next, err = w.budget.addDownload(w.ResponseWriter, priorityAdmitted, requiredBytes, decodedLimitBytes)
		}
		if err == nil {
			w.download = next
		}
		return err
	})
}

// newBlockSource returns a source for the current download. It reserves memory for the blocks that it reads, up to heldCount of the largest size.
func (w *treeResponse) newBlockSource(heldCount int) tree.Source {
	var fetchedBytes atomic.Int64
	current := w.download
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
			return current.reserve(int(min(totalBytes, int64(heldCount*size))))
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
	// A file also holds its current block, and a copy of the content of one in dag-pb.
	entry, err := w.newBlockSource(readAheadCount+2).Resolve(w.request.Context(), w.root, w.names...)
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
