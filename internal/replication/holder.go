package replication

import (
	pool "github.com/libp2p/go-buffer-pool"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/qos"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// These bound the disk reads in progress, and so their buffers and threads. Small records do not wait for parts.
const (
	maxRecordReadCount = 256
	maxPartReadCount   = 32
)

// findEntry returns the index entry of key. It never blocks.
func (s *Service) findEntry(key record.Key) (entry record.Entry, isStored bool) {
	if entries := s.Store.AppendEntries(nil, record.Span(key), 1); len(entries) > 0 {
		return entries[0], true
	}
	return record.Entry{}, false
}

// HandleReadPart answers wire.MethodReadPart.
func (s *Service) HandleReadPart(request *wire.ReadPart) transport.Message {
	entry, isStored := s.findEntry(request.Key)
	switch {
	case request.Length > maxPartSize || uint64(request.Offset)+uint64(request.Length) > uint64(request.Size):
		return wire.StatusMalformed.NewReply()
	case !isStored:
		return wire.StatusNotHeld.NewReply()
	case entry.Size != request.Size:
		return wire.StatusRefused.NewReply()
	case !request.LastResort && isCatchingUp(s.Membership.GetStanding(), s.Runtime.Now(), record.Span(request.Key)):
		return wire.StatusNotVoting.NewReply()
	}
	s.partReads.Acquire()
	defer s.partReads.Release()
	part := pool.Get(int(request.Length))
	if err := s.Store.ReadPart(request.Key, int(request.Offset), part); err != nil {
		return wire.StatusNotHeld.NewReply()
	}
	return transport.Message{Kind: uint8(wire.StatusOK), Body: part, Release: func() { pool.Put(part) }}
}

// HandleVerifyCopy answers wire.MethodVerifyCopy.
func (s *Service) HandleVerifyCopy(sender *identity.Member, key record.Key) transport.Message {
	entry, _ := s.findEntry(key)
	flow := qos.Flow{Class: qos.ClassRepair, Peer: sender.Position()}
	if !s.Governor.Run(flow, int(entry.Size), requestTimeout, func() { s.Store.VerifyBatch([]record.Key{key}) }) {
		return wire.StatusBusy.NewReply()
	}
	return wire.StatusOK.NewReply()
}
