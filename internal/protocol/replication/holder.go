package replication

import (
	"slices"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// These bound the disk reads in progress, and so their buffers and threads. Small records do not wait for parts.
const (
	maxRecordReadCount = 256
	maxPartReadCount   = 32
	// maxWholeReadCount is for large records that are read for their digests or for a repeated write.
	maxWholeReadCount = 16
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
	if err := s.readPart(entry, int(request.Offset), part); err != nil {
		return wire.StatusNotHeld.NewReply()
	}
	s.Stage.YieldUplink(len(part))
	return transport.Message{Kind: uint8(wire.StatusOK), Body: part, Release: func() { pool.Put(part) }}
}

func (s *Service) readPart(entry record.Entry, offset int, part []byte) error {
	if len(part) <= parallelPartSize && offset+len(part) < int(entry.Size) { // The last of larger parts can be small too.
		return s.blocks.readPart(entry, offset, part)
	}
	return s.Store.ReadPart(entry.Key, offset, part)
}

// HandleDigestParts answers wire.MethodDigestParts. Unlike a read of a part, it verifies the copy, and flags it if it is damaged.
func (s *Service) HandleDigestParts(request *wire.DigestParts) transport.Message {
	if !isValidScatter(wire.Scatter{Size: request.Size, PartSize: request.PartSize}) {
		return wire.StatusMalformed.NewReply()
	}
	if entry, _ := s.findEntry(request.Key); entry.Size != request.Size {
		return wire.StatusNotHeld.NewReply()
	}
	s.wholeReads.Acquire()
	defer s.wholeReads.Release()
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
