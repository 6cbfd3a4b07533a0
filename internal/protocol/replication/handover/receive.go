package handover

import (
	"errors"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/revoked"
)

// revokedShareDivisor gives the part of its capacity that a member accepts from one revoked member.
const revokedShareDivisor = 32

// HandleRevokedRequest answers a request of the revoked member with senderKey.
func (s *Service) HandleRevokedRequest(senderKey identity.PublicKey, request transport.Message) transport.Message {
	if s.Membership.IsKeyStolen(senderKey) {
		return wire.StatusUnknownPeer.NewReply()
	}
	switch wire.Method(request.Kind) {
	case wire.MethodOfferRecords:
		return wire.Handle(request, s.handleOffer)
	case wire.MethodHandOverRecord:
		return s.handleHandOver(senderKey, record.New(request.Body))
	}
	return wire.StatusUnknownPeer.NewReply()
}

func (s *Service) handleOffer(offered *wire.KeyList) transport.Message {
	keys := *offered
	switch {
	case len(keys) == 0:
		return wire.StatusMalformed.NewReply()
	case s.Store.GetFailure() != nil:
		return wire.StatusDiskFailed.NewReply()
	case !s.Membership.GetLocalState().Accepts(record.Span(keys...)):
		return wire.StatusViewMismatch.NewReply()
	}
	missing := proof.NewBitmap(len(keys))
	for index, key := range keys {
		if !s.hasIntactEntry(key) {
			missing.Set(index)
		}
	}
	return wire.Encode(wire.StatusOK, &missing)
}

func (s *Service) hasIntactEntry(key record.Key) bool {
	entry, isStored := s.Store.FindEntry(key)
	return isStored && !entry.Damaged
}

func (s *Service) handleHandOver(senderKey identity.PublicKey, item record.Record) transport.Message {
	// A record also takes an entry in the index and a header on the disk.
	const minChargedBytes = 256
	chargedBytes, limit := int64(max(len(item.Data), minChargedBytes)), max(s.CapacityBytes/revokedShareDivisor, record.MaxSize)
	switch {
	case !s.Membership.GetLocalState().Accepts(record.Span(item.Key)):
		return wire.StatusViewMismatch.NewReply()
	case s.hasIntactEntry(item.Key):
		return wire.StatusOK.NewReply()
	}
	allowances := s.Membership.GetAllowances()
	if err := allowances.ChargeBytes(senderKey, chargedBytes, limit); errors.Is(err, revoked.ErrAllowanceUsed) {
		return wire.StatusRefused.NewReply()
	} else if err != nil {
		return wire.StatusDiskFailed.NewReply()
	}
	status := s.Store.PutRecords(quota.PriorityRepair, []record.Record{item})
	if status != wire.StatusOK {
		allowances.RefundBytes(senderKey, chargedBytes)
	}
	return status.NewReply()
}
