package replica

import (
	"cmp"
	"errors"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
)

// readStore reads from the local store and reports the latency to the governor.
func (s *Server) readStore(key record.Key, timeout time.Duration) (data []byte, err error) {
	if !s.Store.Has(key) {
		return nil, store.ErrNotFound
	}
	startedAt := s.Runtime.Now()
	if busyErr := s.Store.RunRead(diskhealth.ReadRecord, getQueueTimeout(timeout), func() { data, err = s.Store.Get(key) }); busyErr != nil {
		return nil, busyErr
	}
	if err == nil && len(data) <= SmallRecordSize {
		now := s.Runtime.Now()
		s.Governor.ObserveRead(qos.SourceDisk, now, now.Sub(startedAt))
	}
	return data, err
}

func isCatchingUp(localState *membership.LocalState, now sched.Instant, keys record.Range) bool {
	if localState.Responsibility.Covers(keys) {
		return !localState.MayVote(now, keys)
	}
	return !localState.HasLease(now) || localState.Ledger.IsCatchingUp()
}

// HandleRead answers wire.MethodRead.
func (s *Server) HandleRead(request *wire.Read, timeout time.Duration) transport.Message {
	keys, localState, now := record.Span(request.Key), s.Membership.GetLocalState(), s.Runtime.Now()
	entry, isStored := s.Store.FindEntry(request.Key)
	if isCatchingUp(localState, now, keys) && !request.LastResort && isStored {
		return wire.StatusNotVoting.NewReply()
	}
	if entry.Size > min(cmp.Or(request.SizeLimit, SmallRecordSize), SmallRecordSize) {
		if request.ShouldPrefetch {
			s.blocks.prefetchFirstBlock(entry, func(load func()) { _ = s.Store.RunRead(diskhealth.ReadPart, 0, load) }) // Otherwise the first part reads it.
		}
		return wire.Encode(wire.StatusTooLarge, new(wire.RecordSize(entry.Size)))
	}
	data, err := s.readStore(request.Key, timeout)
	if err == nil {
		s.Stage.YieldUplink(len(data))
		return transport.Message{Kind: uint8(wire.StatusOK), Body: data}
	}
	if errors.Is(err, diskhealth.ErrBusy) {
		return wire.StatusBusy.NewReply()
	}
	if !errors.Is(err, store.ErrNotFound) || s.Unfetchable.Contains(request.Key) {
		return wire.StatusListed.NewReply()
	}
	// The local state must hold before and after the lookup: a fetch may have completed the range, or a prune may have followed a view change.
	// VerifyDirectory can block for longer than a lease, so it precedes the second check.
	mayVote := localState.MayVoteAbsent(now, keys) && localState.Revocations.FindHolders(request.Key).AllowsAbsentVote() && s.Store.GetFailure() == nil
	if mayVote && s.Store.RunRead(diskhealth.ReadMetadata, getQueueTimeout(timeout), func() { mayVote = s.Store.VerifyDirectory() == nil }) != nil {
		return wire.StatusBusy.NewReply()
	}
	latest := s.Membership.GetLocalState()
	switch _, isSameGroup := localState.MatchGroup(keys, request.Group); {
	case !isSameGroup || latest.View != localState.View:
		return wire.StatusViewMismatch.NewReply()
	case !mayVote || latest.LeasedAt != localState.LeasedAt || !latest.MayVoteAbsent(s.Runtime.Now(), keys):
		return s.nameDistantHolders(request.Key, wire.StatusNotHeld)
	}
	return s.nameDistantHolders(request.Key, wire.StatusAbsent)
}

const (
	// SmallRecordSize is the largest record that is transferred in one message, and whose latency steers background work.
	SmallRecordSize = 64 << 10
	// A member ends its reply to a batch of reads at maxReadBatchBytes or after batchReadTimeout.
	maxReadBatchBytes = 256 << 10
	batchReadTimeout  = time.Second
	// MaxReadBatchCount is the most keys in one request. A hard disk reads them within batchReadTimeout.
	MaxReadBatchCount = 64
)

// HandleReadBatch answers wire.MethodReadBatch. An omission says nothing about a record.
func (s *Server) HandleReadBatch(keys *wire.KeyList, timeout time.Duration) transport.Message {
	if len(*keys) > MaxReadBatchCount {
		return wire.StatusMalformed.NewReply()
	}
	var entries wire.EntryList
	var body []byte
	localState, startedAt := s.Membership.GetLocalState(), s.Runtime.Now()
	for _, key := range *keys {
		now := s.Runtime.Now()
		if len(body) >= maxReadBatchBytes || now.Sub(startedAt) >= min(batchReadTimeout, getQueueTimeout(timeout)) {
			break
		}
		entry, isStored := s.Store.FindEntry(key)
		if !isStored || isCatchingUp(localState, now, record.Span(key)) {
			continue
		}
		if entry.Size > api.MaxBatchRecordSize {
			entries = append(entries, entry)
		} else if data, err := s.readStore(key, getQueueTimeout(timeout)-now.Sub(startedAt)); err == nil {
			entries, body = append(entries, entry), append(body, data...)
		}
	}
	s.Stage.YieldUplink(len(body))
	reply := wire.Encode(wire.StatusOK, &entries)
	reply.Body = body
	return reply
}

// IsMiss reports whether status says that a member in the reader's view lacks the record.
func IsMiss(status wire.Status) bool {
	return status == wire.StatusAbsent || status == wire.StatusNotHeld
}

// HandleSignMiss answers wire.MethodSignMiss. It refuses unless HandleRead gives a miss that names no holder.
func (s *Server) HandleSignMiss(query *wire.MissQuery, timeout time.Duration) transport.Message {
	reply := s.HandleRead(&wire.Read{Key: query.Key, Group: query.Group, SizeLimit: 1}, timeout)
	status := wire.Status(reply.Kind)
	if !IsMiss(status) || len(reply.Body) > 0 {
		return wire.StatusRefused.NewReply()
	}
	signature := s.Key.Sign(query.BuildMessage(s.Network.Authority, status))
	return wire.Encode(wire.StatusOK, &wire.SignedMiss{Signer: s.Membership.GetLocalState().Self.Position(), Status: status, Signature: signature})
}
