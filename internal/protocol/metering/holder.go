package metering

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/allowance"
)

const (
	// A holder remembers who sent a record for twice the timeout of a write, in up to 3 MB.
	arrivalLifetime = time.Minute
	maxArrivalCount = 1 << 14
	// maxPendingSampleCount bounds what an uploader can store while its samples are not counted yet.
	maxPendingSampleCount = 16
)

// arrival is a request of a limited member to store a record that the holder lacked.
type arrival struct {
	uploader  placement.Position
	isPushed  bool
	arrivedAt sched.Instant
	// isDrawn is set once the record has had its chance to be sampled, which a retry must not repeat.
	isDrawn bool
}

// intake is one request to store records.
type intake struct {
	uploader *identity.Member
	entries  []record.Entry
	isPushed bool
	// isExcused, if not nil, reports whether a member without an allowance is the uploader after all. It is slow.
	isExcused func() bool
}

// Holder samples the new records that limited members send, and refuses those of a member that is over its allowance.
type Holder struct {
	config         *Config
	excesses       *excessTable
	pendingSamples *sched.Semaphore
	// forwarders has the positions of the neighbors that have forwarded for a member without an allowance.
	forwarders sync.Map

	mutex    sync.Mutex // protects the fields below
	arrivals *simplelru.LRU[record.Key, *arrival]
	// tallies has the node's own samples.
	tallies map[placement.Position]*allowance.Tally
}

func newHolder(config *Config, excesses *excessTable) *Holder {
	arrivals, _ := simplelru.NewLRU[record.Key, *arrival](maxArrivalCount, nil) // Fails only for a size below 1.
	return &Holder{
		config: config, excesses: excesses, pendingSamples: sched.NewSemaphore(config.Runtime, maxPendingSampleCount),
		arrivals: arrivals, tallies: map[placement.Position]*allowance.Tally{},
	}
}

// MeterWrite returns the reply of handle to a wire.MethodWrite with bodySize bytes, or wire.StatusRefused.
func (h *Holder) MeterWrite(sender *identity.Member, header *wire.Write, bodySize int, handle func() transport.Message) transport.Message {
	if header.Origin == nil && !isLimited(sender) {
		return handle()
	}
	request := intake{uploader: sender, entries: []record.Entry{{Key: header.Key, Size: max(uint32(bodySize), header.Scatter.Size)}}}
	if header.Mode == wire.WriteForward {
		if isLimited(sender) && (!h.config.verifyOrigin(sender, header) || h.isRefused(request, h.listMissing(request.entries))) {
			return wire.StatusRefused.NewReply()
		}
		return handle()
	}
	switch claimed := h.config.findClaimedUploader(header); {
	case claimed == nil:
	case !isLimited(claimed):
		request.isExcused = func() bool { return h.config.verifyOrigin(claimed, header) }
	case h.config.verifyOrigin(claimed, header):
		request.uploader = claimed
	}
	return h.meterIntake(request, handle)
}

// MeterBatch is MeterWrite for wire.MethodWriteBatch.
func (h *Holder) MeterBatch(sender *identity.Member, header *wire.WriteBatch, handle func() transport.Message) transport.Message {
	if header.IsConfirmation {
		return handle()
	}
	return h.meterIntake(intake{uploader: sender, entries: header.Entries}, handle)
}

// MeterPush is MeterWrite for wire.MethodPush.
func (h *Holder) MeterPush(sender *identity.Member, offered []record.Entry, handle func() transport.Message) transport.Message {
	return h.meterIntake(intake{uploader: sender, entries: offered, isPushed: true}, handle)
}

func (h *Holder) meterIntake(request intake, handle func() transport.Message) transport.Message {
	if !isLimited(request.uploader) || request.uploader.Position() == h.config.Certificate.Position {
		return handle()
	}
	missing := h.listMissing(request.entries)
	if h.isRefused(request, missing) {
		return wire.StatusRefused.NewReply()
	}
	arrivals := h.addArrivals(request, missing)
	reply := handle()
	for index, entry := range missing {
		// The stored size counts, because a push can understate it.
		size, isStored := h.config.FindStoredSize(entry.Key)
		if isStored && h.drawSample(request.uploader, arrivals[index], size) && (request.isExcused == nil || !request.isExcused()) {
			h.pendingSamples.Acquire()
			h.config.Runtime.Go(func() { h.runSample(request, entry.Key, size) })
		}
	}
	return reply
}

func (h *Holder) listMissing(entries []record.Entry) []record.Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(entry record.Entry) bool {
		_, isStored := h.config.FindStoredSize(entry.Key)
		return isStored
	})
}

// isRefused reports whether the uploader of request may not store the missing records.
func (h *Holder) isRefused(request intake, missing []record.Entry) bool {
	if len(missing) == 0 {
		return false
	}
	if request.isExcused == nil || !h.isKnownForwarder(request) {
		h.excesses.fetchOnce()
	}
	position, allowanceBytes := request.uploader.Position(), request.uploader.Certificate.GetUploadAllowance()
	isOversized := !request.isPushed && slices.ContainsFunc(missing, func(entry record.Entry) bool { return int64(entry.Size) > allowanceBytes })
	isOver := isOversized || h.excesses.getRemainingTime(position) > 0 || h.isOverLocally(position)
	return isOver && (request.isExcused == nil || !request.isExcused())
}

// isKnownForwarder verifies the origin of request, unless an earlier one of its sender was valid.
func (h *Holder) isKnownForwarder(request intake) bool {
	if _, isKnown := h.forwarders.Load(request.uploader.Position()); isKnown {
		return true
	}
	isExcused := request.isExcused()
	if isExcused {
		h.forwarders.Store(request.uploader.Position(), true)
	}
	return isExcused
}

func (h *Holder) isOverLocally(uploader placement.Position) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	tally := h.tallies[uploader]
	return tally != nil && tally.IsOverAtHolder(h.config.Runtime.WallTime(), h.config.Certificate.Position)
}

// addArrivals precedes the write, so that no query finds one of missing stored but without its uploader.
func (h *Holder) addArrivals(request intake, missing []record.Entry) []*arrival {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	arrivals := make([]*arrival, len(missing))
	for index, entry := range missing {
		known := h.findArrival(entry.Key)
		if known == nil || known.uploader != request.uploader.Position() {
			known = &arrival{uploader: request.uploader.Position(), isPushed: request.isPushed}
			h.arrivals.Add(entry.Key, known)
		}
		known.arrivedAt, arrivals[index] = h.config.Runtime.Now(), known
	}
	return arrivals
}

// findArrival returns nil unless key has arrived within arrivalLifetime. The caller holds mutex.
func (h *Holder) findArrival(key record.Key) *arrival {
	if known, isKnown := h.arrivals.Get(key); isKnown && h.config.Runtime.Now().Sub(known.arrivedAt) < arrivalLifetime {
		return known
	}
	return nil
}

// drawSample uses private randomness, so that no uploader can avoid the sampled keys.
func (h *Holder) drawSample(uploader *identity.Member, stored *arrival, size int) bool {
	h.mutex.Lock()
	isFirstDraw := !stored.isDrawn
	stored.isDrawn = true
	h.mutex.Unlock()
	chargeBytes := allowance.ComputeCharge(size)
	sampleBytes := allowance.ComputeSampleBytes(uploader.Certificate.GetUploadAllowance(), chargeBytes)
	return isFirstDraw && int64(sched.DrawInt(h.config.Runtime, int(sampleBytes))) < chargeBytes
}

func (h *Holder) handleFindCopies(keys *wire.KeyList) transport.Message {
	sources := make([]wire.CopySource, len(*keys))
	for index, key := range *keys {
		_, sources[index].IsStored = h.config.FindStoredSize(key)
		sources[index].IsIncomplete = !sources[index].IsStored && !h.config.IsComplete(key)
		h.mutex.Lock()
		if known := h.findArrival(key); known != nil && sources[index].IsStored {
			sources[index].Uploader, sources[index].IsPushed = &known.uploader, known.isPushed
		}
		h.mutex.Unlock()
	}
	return wire.Encode(wire.StatusOK, &sources)
}
