package gateway

import "github.com/fenwick-commons/fenwick/internal/storage/tree"

const (
	// readAheadCount is the number of blocks that a file or a CAR file reads ahead while memory is free.
	readAheadCount = 10
	// currentBlockCount is what it holds besides: its current block, and a copy of the content of one in dag-pb.
	currentBlockCount = 2
	// maxStreamBlockCount is the number of blocks that it holds with the whole read-ahead, and minStreamBlockCount the number that it needs.
	maxStreamBlockCount, minStreamBlockCount = readAheadCount + currentBlockCount, 1 + currentBlockCount
)

// blockWindow is the blocks that one tree.Source holds at a time. The budget's mutex protects it.
type blockWindow struct {
	download *download
	// heldCount is the number of blocks that the download reserves memory for.
	heldCount int
	// largestBytes is the size of the largest block so far.
	largestBytes int
	// isReduced is set while the source reads only one block at a time.
	isReduced bool
}

// admitBlock reserves memory for heldCount blocks of blockBytes, or totalBytes if that is less.
func (w *blockWindow) admitBlock(blockBytes int, totalBytes int64) error {
	w.download.budget.mutex.Lock()
	defer w.download.budget.mutex.Unlock()
	w.largestBytes = max(w.largestBytes, blockBytes)
	return w.download.reserveBlocksLocked(int(min(totalBytes, int64(w.heldCount*blockBytes))))
}

// prepareListing makes room for the fetches of tree.Entry.ListLinks.
func (w *blockWindow) prepareListing() {
	w.download.budget.mutex.Lock()
	defer w.download.budget.mutex.Unlock()
	w.heldCount = tree.MaxListingFetchCount
}

// limitReadAhead is tree.Source.LimitReadAhead for a response that has started. The read-ahead only gains speed,
// so it releases its memory, block by block, while others lack what they need.
func (w *blockWindow) limitReadAhead(aheadCount int) (maxCount int) {
	d, b := w.download, w.download.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	share, addedBytes := d.downloadShare, 0
	if w.isReduced {
		addedBytes = maxStreamBlockCount * w.largestBytes
	}
	if w.isReduced = b.waitingBytes > 0 || b.usedBytes+addedBytes > largeReadLimitBytes; w.isReduced {
		w.heldCount, maxCount = min(w.heldCount, minStreamBlockCount+aheadCount), 1
		share.blockBytes = min(share.blockBytes, w.heldCount*w.largestBytes)
		share.yieldedBytes += d.getChargedBytes() - share.getChargedBytes()
	} else {
		w.heldCount, maxCount = maxStreamBlockCount, readAheadCount
		share.blockBytes, share.yieldedBytes = max(share.blockBytes, addedBytes), 0
	}
	_ = d.resizeLocked(share, largeReadLimitBytes, false) // The share shrinks or fits, so this fails only after finish.
	return maxCount
}

// getRequiredBytes returns the part of the download's refused share without which it cannot continue.
func (w *blockWindow) getRequiredBytes() int {
	w.download.budget.mutex.Lock()
	defer w.download.budget.mutex.Unlock()
	refused := w.download.refusedShare
	refused.blockBytes = min(refused.blockBytes, minStreamBlockCount*w.largestBytes)
	return refused.getChargedBytes()
}

// newReducedWindow returns the window with which next continues the response.
func (w *blockWindow) newReducedWindow(next *download) *blockWindow {
	next.budget.mutex.Lock()
	defer next.budget.mutex.Unlock()
	return &blockWindow{download: next, heldCount: minStreamBlockCount, largestBytes: w.largestBytes, isReduced: true}
}
