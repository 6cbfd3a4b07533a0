package bulk

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// maxWholePartCount bounds the share that a source returns without staging it.
	maxWholePartCount = 8
	// Such a reply is lost as a whole if it is overdue. So the latest reply with a part's bytes must have come within maxFastReplyTime.
	maxFastReplyTime = 100 * time.Millisecond
	// An overdue reply still arrives. So its share moves only to a source that is fasterSourceFactor times as fast, and stays if all are slow.
	fasterSourceFactor = 4
)

// fetch is a pending request that source reads a batch from share.
type fetch struct {
	source *source
	share  *share
	// batch, if not nil, is the batch of which share is the end. The source becomes a further holder of it.
	batch *batch
	// inlineBytes is the size of a reply that is expected to have the records themselves. It counts towards the windows.
	inlineBytes      int
	sentAt, deadline sched.Instant
	// isWithdrawn reports that the share has been given to another source.
	isWithdrawn bool
}

func (d *Downloader) sendFetch(sent *fetch, now sched.Instant) {
	if sent.batch == nil {
		if sent.share = sent.share.selectNeeded(); len(sent.share.entries) == 0 {
			d.fetches = removeItem(d.fetches, sent)
			d.withdrawFetch(sent)
			d.events.Push(func() {}) // The source can take another share.
			return
		}
	}
	if sent.share.byteCount <= d.partSize || sent.batch == nil && d.canFetchWhole(sent.source, sent.share.byteCount) {
		sent.inlineBytes = sent.share.byteCount
		d.addInFlight(sent.source, sent.inlineBytes)
	} else if !sent.source.isProbing && sent.source.window.inFlightBytes == 0 {
		d.sendProbe(sent.source) // It measures the path before any part is queued there.
	}
	sent.sentAt, sent.deadline = now, now.Add(sent.source.getOverdueTimeout())
	keys, _ := record.TakeBatch(sent.share.entries, sent.share.byteCount)
	request := wire.Fetch{Keys: keys, MaxBytes: uint32(min(sent.share.byteCount, MaxBatchBytes))}
	if sent.batch == nil {
		request.MaxInlineBytes = uint32(max(d.partSize, sent.inlineBytes))
	}
	d.send(sent.source, sent.share.job.Class, wire.Encode(wire.MethodFetch, &request), func(reply rpc.Reply) { d.handleFetchReply(sent, reply) })
}

// canFetchWhole reports whether all parts of byteCount bytes would be requested from target at once, and on one connection.
// One reply then replaces the staging, a probe, the parts and the release. See journal/decisions/small-audits.md.
func (d *Downloader) canFetchWhole(target *source, byteCount int) bool {
	return d.isLinkFast && byteCount <= min(maxWholePartCount*d.partSize, transport.MaxBodySize) && d.Client.GetBaseRoundTrip() < minBulkRoundTrip &&
		target.window.fits(d.partSize, byteCount) && d.window.fits(d.partSize, byteCount+max(d.GetForegroundBytes(), d.getDrainedBytes()))
}

// withdrawFetch stops the wait for pending, and returns what is left of its share to the job.
func (d *Downloader) withdrawFetch(pending *fetch) {
	d.addInFlight(pending.source, -pending.inlineBytes)
	if pending.isWithdrawn = true; pending.batch == nil {
		pending.share.job.activeCount--
		pending.share.enqueue()
	}
}

// expireFetches withdraws the fetches from stalled sources, and the overdue ones that a healthy and much faster source can take.
func (d *Downloader) expireFetches(now sched.Instant) {
	for _, pending := range d.fetches {
		switch {
		case pending.isWithdrawn:
		case d.hasStalled(pending.source, pending.share.job, pending.sentAt, now):
			pending.share.noteFailure(pending.source)
			d.withdrawFetch(pending)
		case now >= pending.deadline.Add(d.getQueuedTime(pending.source, pending.sentAt)):
			pending.source.noteTimeout(pending.sentAt, now)
			isFaster := func(other *source) bool {
				return other != pending.source && fasterSourceFactor*d.estimateWait(other, now) < now.Sub(pending.sentAt)
			}
			// If more sources are late than faults explain, an idle one is probably as slow.
			isCongested := pending.inlineBytes > 0 && d.countLateSources(now) > quorum.MaxMissing && !d.hasFasterSource(pending.sentAt, now)
			if !isCongested && slices.ContainsFunc(d.listHealthy(pending.share, now), isFaster) && !slices.Contains(pending.share.overdue, pending.source) {
				pending.share.overdue = append(pending.share.overdue, pending.source)
				d.withdrawFetch(pending)
			}
		}
	}
}

// estimateWait returns the least time that a further request to target is likely to take.
func (d *Downloader) estimateWait(target *source, now sched.Instant) time.Duration {
	wait := target.latency
	for _, pending := range d.fetches {
		if pending.source == target && pending.sentAt != 0 {
			wait = max(wait, now.Sub(pending.sentAt))
		}
	}
	return wait
}

// hasStalled gives a source that had stalled before waitingSince one pollInterval to answer.
func (d *Downloader) hasStalled(target *source, waiting *job, waitingSince, now sched.Instant) bool {
	return d.Client.CheckHealth(target.member, waiting.Class, waitingSince).IsStalled && now.Sub(waitingSince) >= pollInterval
}

func (d *Downloader) handleFetchReply(answered *fetch, reply rpc.Reply) {
	d.fetches = removeItem(d.fetches, answered)
	requested, staged := answered.share, decodeStagedBatch(reply)
	requested.job.CountBytes(len(reply.Body))
	if reply.GetStatus() == wire.StatusOK && reply.Elapsed > answered.source.latency {
		answered.source.noteLatency(reply.Elapsed)
	} else if staged != nil || reply.GetStatus() == wire.StatusOK {
		answered.source.timeoutCount = 0
	}
	isStagedInUse := false
	switch {
	case answered.isWithdrawn:
	case answered.batch != nil:
		if isStagedInUse = staged != nil && len(answered.batch.holders) > 0 && slices.Equal(staged.Entries, requested.entries); isStagedInUse {
			answered.batch.holders = append(answered.batch.holders, &holder{answered.source, staged.ID, answered.batch.share.byteCount - requested.byteCount})
		}
	case reply.GetStatus() == wire.StatusOK:
		d.storeBatch(d.addBatch(requested, answered.source), reply.Message)
		answered.share = requested.derive(nil)
	case staged != nil && isSubset(staged.Entries, requested.entries):
		d.addBatch(requested.derive(staged.Entries), answered.source).startTransfer(&holder{source: answered.source, id: staged.ID}, d.partSize)
		answered.share = requested.derive(slices.DeleteFunc(requested.entries, func(entry record.Entry) bool { return hasEntry(staged.Entries, entry) }))
		answered.share.owner, isStagedInUse = answered.source, true
	default:
		requested.noteFailure(answered.source)
	}
	if staged != nil && !isStagedInUse {
		d.releaseHolder(requested.job, &holder{source: answered.source, id: staged.ID})
	}
	if !answered.isWithdrawn {
		d.withdrawFetch(answered)
	}
}

// decodeStagedBatch returns nil unless reply describes a staged batch of a valid size.
func decodeStagedBatch(reply rpc.Reply) *wire.StagedBatch {
	if reply.GetStatus() != wire.StatusTooLarge {
		return nil
	}
	staged, err := wire.Decode[wire.StagedBatch](reply.Message)
	if err != nil || record.SumSizes(staged.Entries) == 0 || record.SumSizes(staged.Entries) > MaxBatchBytes {
		return nil
	}
	return staged
}

// hasEntry reports whether the ascending entries have the key of entry, with the same size.
func hasEntry(entries []record.Entry, entry record.Entry) bool {
	index, isFound := record.SearchEntries(entries, entry.Key)
	return isFound && entries[index].Size == entry.Size
}

func isSubset(subset, entries []record.Entry) bool {
	return !slices.ContainsFunc(subset, func(entry record.Entry) bool { return !hasEntry(entries, entry) })
}
