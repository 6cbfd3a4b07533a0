package replica

import (
	"cmp"
	"slices"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/stripe"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
)

const (
	// MaxPartSize is the largest part of a record in one message.
	MaxPartSize = 256 << 10
	// ParallelPartSize fits, with its headers, in the 10 segments that TCP sends at once after an idle period.
	ParallelPartSize    = 13 << 10
	maxScatterPartCount = 4096
)

// getQueueTimeout returns how long a request with the transport.Message.Timeout timeout may wait for a permit. A later read would serve no caller.
func getQueueTimeout(timeout time.Duration) time.Duration {
	return min(cmp.Or(timeout, diskhealth.ReadQueueTimeout), diskhealth.ReadQueueTimeout)
}

// RunRequest returns the result of handle, which reads the disk, or wire.StatusBusy if class has no permit for it within getQueueTimeout(timeout).
func (s *Server) RunRequest(class diskhealth.ReadClass, timeout time.Duration, handle func() transport.Message) (reply transport.Message) {
	if s.Store.RunRead(class, getQueueTimeout(timeout), func() { reply = handle() }) != nil {
		return wire.StatusBusy.NewReply()
	}
	return reply
}

// HandleReadPart answers wire.MethodReadPart.
func (s *Server) HandleReadPart(request *wire.ReadPart, timeout time.Duration) transport.Message {
	entry, isStored := s.Store.FindEntry(request.Key)
	switch {
	case request.Length > MaxPartSize || uint64(request.Offset)+uint64(request.Length) > uint64(request.Size):
		return wire.StatusMalformed.NewReply()
	case !isStored:
		return wire.StatusNotHeld.NewReply()
	case entry.Size != request.Size:
		return wire.StatusRefused.NewReply()
	case !request.LastResort && isCatchingUp(s.Membership.GetLocalState(), s.Runtime.Now(), record.Span(request.Key)):
		return wire.StatusNotVoting.NewReply()
	}
	return s.RunRequest(diskhealth.ReadPart, timeout, func() transport.Message {
		part := pool.Get(int(request.Length))
		if err := s.readPart(entry, int(request.Offset), part); err != nil {
			return wire.StatusNotHeld.NewReply()
		}
		s.Stage.YieldUplink(len(part))
		return transport.Message{Kind: uint8(wire.StatusOK), Body: part, Release: func() { pool.Put(part) }}
	})
}

func (s *Server) readPart(entry record.Entry, offset int, part []byte) error {
	if len(part) <= ParallelPartSize && offset+len(part) < int(entry.Size) { // The last of larger parts can be small too.
		return s.blocks.readPart(entry, offset, part)
	}
	return s.Store.ReadPart(entry.Key, offset, part)
}

// HandleDigestParts answers wire.MethodDigestParts. Unlike a read of a part, it verifies the copy, and flags it if it is damaged.
func (s *Server) HandleDigestParts(request *wire.DigestParts, timeout time.Duration) transport.Message {
	if !IsValidScatter(wire.Scatter{Size: request.Size, PartSize: request.PartSize}) {
		return wire.StatusMalformed.NewReply()
	}
	if entry, _ := s.Store.FindEntry(request.Key); entry.Size != request.Size {
		return wire.StatusNotHeld.NewReply()
	}
	return s.RunRequest(diskhealth.ReadWhole, timeout, func() transport.Message { return s.digestParts(request) })
}

func (s *Server) digestParts(request *wire.DigestParts) transport.Message {
	data, err := s.Store.Get(request.Key)
	if err != nil {
		return wire.StatusNotHeld.NewReply()
	}
	if record.ComputeKey(data) != request.Key {
		s.Store.VerifyBatch([]record.Key{request.Key})
		return wire.StatusNotHeld.NewReply()
	}
	reply := wire.StatusOK.NewReply()
	for part := range slices.Chunk(data, int(request.PartSize)) {
		digest := record.ComputeKey(part)
		reply.Body = append(reply.Body, digest[:]...)
	}
	return reply
}

// FindEarlyPart returns the first part of a stripe, and false if the record has less than minSize bytes.
func FindEarlyPart(layout stripe.Layout, minSize, stripeIndex int) (partIndex int, found bool) {
	return stripe.FindFirstPart(stripeIndex, quorum.GroupSize, layout.CountParts()), stripeIndex < quorum.GroupSize && layout.Size >= max(minSize, 1)
}

// HandleReadFirstPart answers wire.MethodReadFirstPart.
func (s *Server) HandleReadFirstPart(request *wire.ReadFirstPart, timeout time.Duration) transport.Message {
	if request.PartSize == 0 {
		return wire.StatusMalformed.NewReply()
	}
	entry, _ := s.Store.FindEntry(request.Key)
	layout := stripe.Layout{Size: int(entry.Size), PartSize: int(request.PartSize)}
	partIndex, found := FindEarlyPart(layout, int(request.MinSize), int(request.StripeIndex))
	if !found {
		return wire.StatusRefused.NewReply()
	}
	start, end := layout.GetBounds(partIndex)
	return s.HandleReadPart(&wire.ReadPart{Key: request.Key, Size: entry.Size, Offset: uint32(start), Length: uint32(end - start)}, timeout)
}

// GetLayout returns the parts of scatter.
func GetLayout(scatter wire.Scatter) stripe.Layout {
	return stripe.Layout{Size: int(scatter.Size), PartSize: int(scatter.PartSize)}
}

// IsValidScatter reports whether the sizes of scatter are within their limits.
func IsValidScatter(scatter wire.Scatter) bool {
	return scatter.Size > 0 && scatter.Size <= record.MaxSize && scatter.PartSize > 0 && scatter.PartSize <= MaxPartSize &&
		GetLayout(scatter).CountParts() <= maxScatterPartCount
}
