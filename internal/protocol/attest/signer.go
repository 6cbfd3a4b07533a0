// Package attest gets depositors' receipts from the holders of records. It is separate from the write path, so an
// upload that asks for no receipt costs nothing more, and a record can get a receipt at any later time.
//
// Invariants:
//   - A member signs only if it would acknowledge a repeated write: it has read the record from a working disk,
//     and may give a write receipt in the group that the request names.
//   - All signatures of one record are from one close group.
//   - A notary countersigns only while it has a lease, and only a write quorum of the group in its own member table.
package attest

import (
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
)

const (
	// readTimeout is the time from the arrival of a request after which a member signs only what it has read.
	readTimeout = 3 * time.Second
	// maxReadCount bounds the buffers of concurrent reads, and maxRequestCount the requests that wait for one.
	maxReadCount    = 4
	maxRequestCount = 256
)

// SignerConfig has the parts of a node that a Signer uses.
type SignerConfig struct {
	Runtime       sched.Runtime
	Authority     identity.PublicKey
	Key           identity.PrivateKey
	Store         *store.Store
	GetLocalState func() *membership.LocalState
	IsNotary      func() bool
	// CancelAudits implements the exclusion rule for ascending keys.
	CancelAudits func(keys ...record.Key)
	// NoteRefusal reports that the node could not vote for keys, which may start their copy.
	NoteRefusal func(keys record.Range)
}

// Signer is the side of a holder and of a notary.
type Signer struct {
	config       SignerConfig
	readSlots    *sched.Semaphore
	requestCount atomic.Int64
}

// NewSigner returns a Signer.
func NewSigner(config SignerConfig) *Signer {
	return &Signer{config: config, readSlots: sched.NewSemaphore(config.Runtime, maxReadCount)}
}

// HandleAttest answers wire.MethodAttest.
func (s *Signer) HandleAttest(request *wire.Attest) transport.Message {
	if len(request.Keys) == 0 || len(request.Keys) > receipt.MaxKeyCount || !isStrictlyAscending(request.Keys) {
		return wire.StatusMalformed.NewReply()
	}
	defer s.requestCount.Add(-1)
	if s.requestCount.Add(1) > maxRequestCount {
		return wire.StatusBusy.NewReply()
	}
	if s.config.Store.GetFailure() != nil {
		return wire.StatusDiskFailed.NewReply()
	}
	if s.config.Store.CheckDeviceReads() != nil {
		return wire.StatusCannotProve.NewReply()
	}
	diskCheck := s.config.Store.BeginDiskCheck()
	s.config.CancelAudits(request.Keys...)
	attestations, isInTime := s.readRecords(request.Keys)
	if !isInTime && len(attestations) == 0 {
		return wire.StatusBusy.NewReply()
	}
	if diskCheck.Finish() != nil {
		return wire.StatusDiskFailed.NewReply()
	}
	localState, keys := s.config.GetLocalState(), record.Span(request.Keys...)
	if _, isSameGroup := localState.MatchGroup(keys, request.Group); !isSameGroup {
		return wire.StatusViewMismatch.NewReply()
	}
	if !localState.MayGiveReceipt(s.config.Runtime.Now(), keys) {
		s.config.NoteRefusal(keys)
		return wire.StatusNotVoting.NewReply()
	}
	reply := wire.AttestReply{SignedAt: s.config.Runtime.WallTime().Unix(), Attestations: attestations}
	for index, held := range attestations {
		attestations[index].Signature = s.config.Key.Sign(receipt.BuildMessage(s.config.Authority, held.Key, held.Size, reply.SignedAt))
	}
	return wire.Encode(wire.StatusOK, &reply)
}

// readRecords returns an unsigned attestation for each of keys that it has read intact within readTimeout.
func (s *Signer) readRecords(keys []record.Key) (attestations []wire.Attestation, isInTime bool) {
	deadline := s.config.Runtime.Now().Add(readTimeout)
	s.readSlots.Acquire()
	defer s.readSlots.Release()
	if s.config.Runtime.Now() >= deadline {
		return nil, false
	}
	s.config.Store.ConfirmChunks(keys, func(indexes []int, contents [][]byte) bool {
		for position, index := range indexes {
			attestations = append(attestations, wire.Attestation{Key: keys[index], Size: uint32(len(contents[position]))})
		}
		return s.config.Runtime.Now() < deadline
	})
	return attestations, s.config.Runtime.Now() < deadline
}

func isStrictlyAscending(keys []record.Key) bool {
	for index := 1; index < len(keys); index++ {
		if keys[index-1].Compare(keys[index]) >= 0 {
			return false
		}
	}
	return true
}
