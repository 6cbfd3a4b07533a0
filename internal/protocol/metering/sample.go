package metering

import (
	"maps"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/allowance"
)

const (
	sampleDomain = "fenwick upload sample v1\x00"
	// maxReportAttemptCount members of a panel are tried for one sample.
	maxReportAttemptCount = 4
)

func (c *Config) buildSampleMessage(sample *wire.UploadSample) []byte {
	return c.buildMessage(sampleDomain, sample.Uploader, sample.Key, int64(sample.Size), int64(sample.CopyCount), sample.SampledAt)
}

func toTallySample(sample *wire.UploadSample) allowance.Sample {
	return allowance.Sample{
		Reporter: sample.Reporter, Key: sample.Key, Size: int(sample.Size), CopyCount: int(sample.CopyCount),
		SampledAt: time.Unix(0, sample.SampledAt),
	}
}

// runSample reports the record with key, unless the network had it before. It releases one of pendingSamples.
func (h *Holder) runSample(request intake, key record.Key, size int) {
	sample := wire.UploadSample{
		Uploader: request.uploader.Position(), Reporter: h.config.Certificate.Position, Key: key, Size: uint32(size),
		SampledAt: h.config.Runtime.WallTime().UnixNano(),
	}
	copyCount, isNew := h.countCopies(request, key)
	if !isNew {
		h.pendingSamples.Release()
		return
	}
	sample.CopyCount = copyCount
	h.addOwnSample(request.uploader, &sample)
	h.pendingSamples.Release()
	sample.Signature = h.config.Key.Sign(h.config.buildSampleMessage(&sample))
	h.reportSample(sample)
}

// countCopies returns how many members near key have its record from the uploader of request. The record is not new if
// one has had it for longer, as in a repair, a hand-off or a repeated upload.
func (h *Holder) countCopies(request intake, key record.Key) (copyCount uint8, isNew bool) {
	fanout, query := h.config.Client.NewFanout(transport.ClassControl, requestTimeout), wire.Encode(wire.MethodFindCopies, &wire.KeyList{key})
	for _, member := range h.config.GetView().ListNearby(key, nil) {
		if member.Position() != request.uploader.Position() {
			fanout.Send(member, query)
		}
	}
	copyCount = 1
	for reply, ok := fanout.ReceiveUnlessStalled(requestTimeout); ok; reply, ok = fanout.ReceiveUnlessStalled(requestTimeout) {
		sources, _ := rpc.Decode[[]wire.CopySource](reply)
		if sources == nil || len(*sources) != 1 || !(*sources)[0].IsStored {
			continue
		}
		switch source := (*sources)[0]; {
		case source.Uploader == nil:
			return 0, false
		case *source.Uploader == request.uploader.Position():
			copyCount++
		case request.isPushed && !source.IsPushed: // The other member's write is charged.
			return 0, false
		}
	}
	return copyCount, true
}

func (h *Holder) addOwnSample(uploader *identity.Member, sample *wire.UploadSample) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := h.config.Runtime.WallTime()
	if h.tallies[sample.Uploader] == nil {
		maps.DeleteFunc(h.tallies, func(_ placement.Position, tally *allowance.Tally) bool { return tally.IsEmpty(now) })
		h.tallies[sample.Uploader] = h.config.newTally(uploader)
	}
	h.tallies[sample.Uploader].AddSample(now, toTallySample(sample))
}

// reportSample needs only one connection to the panel. The reply has any announcement that this node has missed.
func (h *Holder) reportSample(sample wire.UploadSample) {
	members, request := h.config.GetView().ListPanel(sample.Uploader), wire.Encode(wire.MethodReportSample, &wire.ReportSample{Sample: sample})
	firstIndex := sched.DrawInt(h.config.Runtime, max(len(members), 1))
	for attemptIndex := range min(len(members), maxReportAttemptCount) {
		fanout := h.config.Client.NewFanout(transport.ClassControl, requestTimeout)
		fanout.Send(members[(firstIndex+attemptIndex)%len(members)], request)
		if reply, ok := fanout.ReceiveUnlessStalled(requestTimeout); ok && reply.GetStatus() == wire.StatusOK {
			h.excesses.addReply(reply)
			return
		}
	}
}
