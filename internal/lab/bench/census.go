package bench

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

// copySample is a lower bound of the copies of every acknowledged record at one instant.
// A copy counts only if its holder showed it before that instant, in a key list or a receipt, and again in the first key list requested after it.
// So a stale list neither hides a deletion nor makes a new record look lost.
type copySample struct {
	sequence int
	// counts is parallel to the records that were acknowledged at that instant.
	counts []struct{ live, running int }
	// pending has the live holders whose next key list is outstanding.
	pending map[*trackedHolder]sampledHolder
}

// sampledHolder is what was known of a holder at the instant of a sample.
type sampledHolder struct {
	isRunning      bool
	held, receipts []uint32
}

// listRequest is the tracker's progress just before a request for a key list.
type listRequest struct{ sampleCount, entryCount int }

func (t *copyTracker) beginList() listRequest { return listRequest{t.sampleCount, len(t.entries)} }

// startSample begins a sample of all records. listReceipts returns the indexes from firstIndex on for which holder has given a receipt.
func (t *copyTracker) startSample(listReceipts func(holder *trackedHolder, firstIndex int) []uint32) {
	sample := &copySample{sequence: t.sampleCount, counts: make([]struct{ live, running int }, len(t.entries)), pending: map[*trackedHolder]sampledHolder{}}
	for _, holder := range t.holders {
		if holder.state != devnet.ProcessStopped {
			sample.pending[holder] = sampledHolder{holder.state == devnet.ProcessRunning, holder.held, listReceipts(holder, holder.listedEntryCount)}
		}
	}
	t.samples, t.sampleCount = append(t.samples, sample), t.sampleCount+1
}

// confirmKeys notes that holder.held was current at some time after request, and adds its copies to the samples from before request.
func (t *copyTracker) confirmKeys(holder *trackedHolder, request listRequest) {
	holder.listedEntryCount = request.entryCount
	for _, sample := range t.samples {
		earlier, isPending := sample.pending[holder]
		if !isPending || sample.sequence >= request.sampleCount {
			continue
		}
		delete(sample.pending, holder)
		for _, index := range holder.held {
			if _, wasListed := slices.BinarySearch(earlier.held, index); int(index) >= len(sample.counts) || !wasListed && !slices.Contains(earlier.receipts, index) {
				continue
			}
			if sample.counts[index].live++; earlier.isRunning {
				sample.counts[index].running++
			}
		}
	}
	t.finishSamples()
}

// abandonHolder counts no copy of holder in the samples for which it has not listed its keys.
func (t *copyTracker) abandonHolder(holder *trackedHolder) {
	for _, sample := range t.samples {
		delete(sample.pending, holder)
	}
	t.finishSamples()
}

// finishSamples adds the samples without an outstanding key list to the figures.
func (t *copyTracker) finishSamples() {
	t.samples = slices.DeleteFunc(t.samples, func(sample *copySample) bool {
		if len(sample.pending) > 0 {
			return false
		}
		for _, count := range sample.counts {
			t.fewestLiveCount, t.fewestRunningCount = min(t.fewestLiveCount, count.live), min(t.fewestRunningCount, count.running)
			if t.sampledCount++; count.live < quorum.Write {
				t.scarceCount++
			}
		}
		return true
	})
}
