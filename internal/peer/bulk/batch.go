package bulk

import (
	"slices"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/stripe"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// batch is a share whose bytes are arriving, or are being stored.
type batch struct {
	share *share
	// holders have the bytes staged, asked has every source that was asked to stage them, and senders those whose bytes are in data.
	holders        []*holder
	asked, senders []*source

	layout stripe.Layout
	data   []byte
	// unrequested has the indexes of the missing parts that have no timely request.
	unrequested  []int
	hasPart      []bool
	missingBytes int
}

// holder is a source that has staged a batch from startOffset on.
type holder struct {
	source      *source
	id          wire.BatchID
	startOffset int
}

type partRequest struct {
	batch            *batch
	holder           *holder
	index, size      int
	sentAt, deadline sched.Instant
	// isOverdue reports that the request was withdrawn before its reply.
	isOverdue bool
}

func (d *Downloader) addBatch(contents *share, first *source) *batch {
	added := &batch{share: contents, asked: []*source{first}, senders: []*source{first}}
	contents.job.activeCount++
	d.batches = append(d.batches, added)
	slices.SortStableFunc(d.batches, func(a, b *batch) int { return a.share.job.Rank - b.share.job.Rank })
	return added
}

// removeBatch ends removed, and returns remainder to its job.
func (d *Downloader) removeBatch(removed *batch, remainder *share) {
	d.batches = removeItem(d.batches, removed)
	removed.share.job.activeCount--
	remainder.enqueue()
}

func (b *batch) startTransfer(first *holder, partSize int) {
	b.holders, b.layout = []*holder{first}, stripe.Layout{Size: b.share.byteCount, PartSize: partSize}
	b.data, b.hasPart, b.missingBytes = pool.Get(b.layout.Size), make([]bool, b.layout.CountParts()), b.layout.Size
	for index := range b.hasPart {
		b.unrequested = append(b.unrequested, index)
	}
}

// selectIncomplete returns the entries from the one in which the first missing part begins.
func (b *batch) selectIncomplete() *share {
	entries := b.share.entries
	for offset, _ := b.layout.GetBounds(slices.Index(b.hasPart, false)); int(entries[0].Size) <= offset; entries = entries[1:] {
		offset -= int(entries[0].Size)
	}
	return b.share.derive(entries)
}

func (d *Downloader) addInFlight(target *source, byteCount int) {
	d.window.inFlightBytes += byteCount
	target.window.inFlightBytes += byteCount
}

// requestParts fills the node's window, less what client reads are about to receive.
func (d *Downloader) requestParts(now sched.Instant) {
	for yieldedBytes := max(d.GetForegroundBytes(), d.getDrainedBytes()); d.window.hasRoom(d.partSize, yieldedBytes); {
		next, held := d.chooseHolder(now)
		if next == nil {
			return
		}
		start, end := next.layout.GetBounds(next.unrequested[0])
		sent := &partRequest{batch: next, holder: held, index: next.unrequested[0], size: end - start, sentAt: now, deadline: now.Add(held.source.getOverdueTimeout())}
		d.parts, next.unrequested, held.source.lastSentAt = append(d.parts, sent), next.unrequested[1:], now
		d.addInFlight(held.source, sent.size)
		request := wire.Encode(wire.MethodFetchPart, &wire.FetchPart{ID: held.id, Offset: uint32(start - held.startOffset), Length: uint32(sent.size), IsDistant: d.isDistant(held.source)})
		request.ExtraConnectionCount = d.countConnections(held.source)
		d.sendPart(sent, request)
	}
}

// sendPart sends request once the downlink has room for the reply.
func (d *Downloader) sendPart(part *partRequest, request transport.Message) {
	send := func() {
		d.send(part.holder.source, part.batch.share.job.Class, request, func(reply rpc.Reply) { d.handlePartReply(part, reply) })
	}
	var delay time.Duration
	if d.isDistant(part.holder.source) {
		delay = d.pacer.addPart(part.sentAt, part.size)
	}
	if delay == 0 {
		send()
		return
	}
	part.deadline = part.deadline.Add(delay)
	d.Runtime.Go(func() {
		sched.Sleep(d.Runtime, delay)
		d.events.Push(send)
	})
}

// chooseHolder serves the lowest rank first. Within it the sources take turns, each with its oldest batch.
func (d *Downloader) chooseHolder(now sched.Instant) (next *batch, chosen *holder) {
	for _, candidate := range d.batches {
		if next != nil && candidate.share.job.Rank > next.share.job.Rank {
			break
		}
		for _, held := range candidate.holders {
			if len(candidate.unrequested) == 0 || candidate.isReplaced(held, now) {
				continue
			}
			if held.source.hasRoom(d.partSize, d.getDrainedBytes()) && (chosen == nil || held.source.isDueBefore(chosen.source)) {
				next, chosen = candidate, held
			}
		}
	}
	return next, chosen
}

// isReplaced reports whether held has lately timed out, and another holder has not.
func (b *batch) isReplaced(held *holder, now sched.Instant) bool {
	return held.source.isAvoided(now) && slices.ContainsFunc(b.holders, func(other *holder) bool { return !other.source.isAvoided(now) })
}

func (s *source) isDueBefore(other *source) bool {
	return s.lastSentAt < other.lastSentAt || s.lastSentAt == other.lastSentAt && s.window.inFlightBytes < other.window.inFlightBytes
}

// withdrawPart stops the wait for pending, and has its part requested again if that is missing. It returns false if the wait had stopped already.
func (d *Downloader) withdrawPart(pending *partRequest) bool {
	index := slices.Index(d.parts, pending)
	if index < 0 {
		return false
	}
	d.parts = slices.Delete(d.parts, index, index+1)
	if d.addInFlight(pending.holder.source, -pending.size); !pending.batch.hasPart[pending.index] {
		pending.batch.unrequested = append(pending.batch.unrequested, pending.index) // The reply may yet come before its turn.
	}
	return true
}

func (d *Downloader) expirePart(pending *partRequest) {
	d.withdrawPart(pending)
	pending.isOverdue = true
	pending.holder.source.overdueBytes += pending.size
}

// expireParts repeats the overdue requests. A holder stays for as long as it delivers some part, however slowly.
func (d *Downloader) expireParts(now sched.Instant) {
	for _, pending := range slices.Clone(d.parts) {
		target := pending.holder.source
		hasStalled := d.hasStalled(target, pending.batch.share.job, pending.sentAt, now)
		// A queue that has grown since the request delays the part, and looks like a stall.
		deadline := pending.deadline.Add(target.path.latestRoundTrip)
		if !d.hasFasterSource(pending.sentAt, now) { // Otherwise a slow source would hold up the end of its batch.
			deadline = deadline.Add(d.getQueuedTime(target, pending.sentAt))
		}
		if now < deadline {
			if pending.batch.isReplaced(pending.holder, now) {
				d.expirePart(pending)
			}
			continue
		}
		d.expirePart(pending)
		if target.noteTimeout(pending.sentAt, now); hasStalled || target.timeoutCount == maxTimeoutCount {
			d.dropHolder(pending.batch, pending.holder)
		}
	}
}

// dropHolder gives up on failed. A batch without a holder is fetched again from its start.
func (d *Downloader) dropHolder(current *batch, failed *holder) {
	if !slices.Contains(current.holders, failed) {
		return
	}
	d.releaseHolder(current.share.job, failed)
	current.share.noteFailure(failed.source)
	if current.holders = removeItem(current.holders, failed); len(current.holders) == 0 {
		pool.Put(current.data)
		d.removeBatch(current, current.share)
	}
}

func (d *Downloader) releaseHolder(owner *job, held *holder) {
	d.Client.Send(held.source.member, owner.Class, wire.Encode(wire.MethodReleaseBatch, &held.id), requestTimeout, func(rpc.Reply) {})
}

func (d *Downloader) handlePartReply(answered *partRequest, reply rpc.Reply) {
	defer releaseMessage(reply.Message)
	current, sender := answered.batch, answered.holder.source
	if current.share.job.CountBytes(len(reply.Body)); answered.isOverdue {
		sender.overdueBytes -= answered.size
	}
	if reply.GetStatus() != wire.StatusOK || len(reply.Body) != answered.size {
		if d.withdrawPart(answered) {
			d.dropHolder(current, answered.holder)
		}
		return
	}
	sender.notePart(d.Runtime.Now(), reply.Elapsed, answered.size == current.layout.PartSize)
	isNew := len(current.holders) > 0 && !current.hasPart[answered.index]
	if current.hasPart[answered.index] = true; !d.withdrawPart(answered) {
		current.unrequested = removeItem(current.unrequested, answered.index)
	}
	if !isNew {
		return
	}
	start, _ := current.layout.GetBounds(answered.index)
	if current.missingBytes -= copy(current.data[start:], reply.Body); !slices.Contains(current.senders, sender) {
		current.senders = append(current.senders, sender)
	}
	if current.missingBytes == 0 {
		for _, held := range current.holders {
			d.releaseHolder(current.share.job, held)
		}
		current.holders = nil
		d.storeBatch(current, transport.Message{Header: wire.EncodeSizes(current.share.entries), Body: current.data, Release: func() { pool.Put(current.data) }})
	}
}

// storeBatch passes the records of complete to its job in another task, and has the other sources asked for what is still missing then.
func (d *Downloader) storeBatch(complete *batch, records transport.Message) {
	owner, entries := complete.share.job, complete.share.entries
	d.Runtime.Go(func() {
		outcome := owner.StoreBatch(records, entries)
		releaseMessage(records)
		missing := complete.share.selectNeeded()
		d.events.Push(func() {
			switch {
			case outcome == StoreFailed:
				d.stopJob(owner)
			case outcome == BatchMalformed:
				missing.noteFailure(complete.senders[0])
			case len(complete.senders) > 1:
				missing.isExclusive = true
			default:
				missing.noteDenial(complete.senders[0])
			}
			d.removeBatch(complete, missing)
		})
	})
}

func (d *Downloader) stopJob(stopped *job) {
	stopped.shares, stopped.isStopped = nil, true
	for _, current := range slices.Clone(d.batches) {
		for current.share.job == stopped && len(current.holders) > 0 {
			d.dropHolder(current, current.holders[0])
		}
	}
}
