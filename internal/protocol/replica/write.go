package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
)

const (
	receiptDomain = "fenwick receipt v1\x00"
	// ConfirmationReadTimeout bounds the time in which a member reads its copies for a confirmation.
	ConfirmationReadTimeout = 7 * time.Second
)

// BuildReceiptMessage returns the bytes that the tag of a receipt for header covers.
func BuildReceiptMessage(network *identity.Network, header *wire.Write) []byte {
	return binary.BigEndian.AppendUint64(slices.Concat([]byte(receiptDomain), network.Authority[:], header.Key[:], header.Group[:]), header.Nonce)
}

// CheckWrite returns wire.StatusOK if data is the record of header, and the node takes it in localState.
func CheckWrite(localState *membership.LocalState, sender *identity.Member, header *wire.Write, data []byte) wire.Status {
	switch {
	case header.Mode > wire.WriteCopy || sender.Position() != localState.Self.Position() && record.ComputeKey(data) != header.Key:
		return wire.StatusMalformed
	case !localState.Accepts(record.Span(header.Key)):
		return wire.StatusViewMismatch
	}
	return wire.StatusOK
}

// HandleWrite answers a wire.MethodWrite that has the whole record, and is not to be forwarded.
func (s *Server) HandleWrite(sender *identity.Member, header *wire.Write, data []byte) transport.Message {
	if status := CheckWrite(s.Membership.GetLocalState(), sender, header, data); status != wire.StatusOK {
		return status.NewReply()
	}
	status, creditBytes := s.storeClientRecords(sender, record.Record{Key: header.Key, Data: data})
	if status == wire.StatusOK && header.Mode != wire.WriteCopy {
		status = s.decideReceipt(header.Key, header.Group)
	}
	if status == wire.StatusOK && (header.Mode == wire.WriteTagged || creditBytes > 0) {
		receipt := wire.WriteReply{CreditBytes: uint32(creditBytes)}
		if header.Mode == wire.WriteTagged {
			var err error
			if receipt.Tag, err = s.Authenticator.ComputeTag(header.Verifier, BuildReceiptMessage(s.Network, header)); err != nil {
				return wire.StatusMalformed.NewReply()
			}
		}
		return wire.Encode(wire.StatusOK, &receipt)
	}
	return status.NewReply()
}

// HandleWriteBatch answers wire.MethodWriteBatch.
func (s *Server) HandleWriteBatch(sender *identity.Member, header *wire.WriteBatch, body []byte) transport.Message {
	if len(header.Entries) == 0 || len(header.Entries) > api.MaxBatchCount || len(header.Groups) != len(header.Entries) {
		return wire.StatusMalformed.NewReply()
	}
	var statuses []wire.Status
	if header.IsConfirmation {
		statuses = s.confirmCopies(header.Entries)
	} else if statuses = s.storeBatch(sender, header.Entries, body); statuses == nil {
		return wire.StatusMalformed.NewReply()
	}
	for first, end := 0, 0; first < len(statuses); first = end {
		end = findRunEnd(header, first)
		if end-first > 1 && s.mayGiveReceipts(record.Span(header.Entries[first].Key, header.Entries[end-1].Key), header.Groups[first]) {
			continue
		}
		for index := first; index < end; index++ {
			if entry := header.Entries[index]; statuses[index] == wire.StatusOK {
				statuses[index] = s.decideReceipt(entry.Key, header.Groups[index])
			}
		}
	}
	return wire.EncodeStatuses(statuses)
}

// findRunEnd returns the index after the entries from first on, which are ascending, that name one group. A large deposit has long runs.
func findRunEnd(header *wire.WriteBatch, first int) int {
	end := first + 1
	for end < len(header.Entries) && header.Groups[end] == header.Groups[first] {
		end++
	}
	return end
}

// mayGiveReceipts reports whether decideReceipt would return wire.StatusOK for every key in keys. It bypasses the view's cache of cells.
func (s *Server) mayGiveReceipts(keys record.Range, groupID placement.GroupID) bool {
	localState := s.Membership.GetLocalState()
	cell := localState.Ring.FindCell(keys)
	return cell.Range == keys && cell.Group.ComputeID() == groupID && localState.MayGiveReceipt(s.Runtime.Now(), keys)
}

// storeBatch returns wire.StatusOK for each of entries that is durable, or nil unless body is their bytes.
func (s *Server) storeBatch(sender *identity.Member, entries wire.EntryList, body []byte) []wire.Status {
	records, err := wire.DecodeRecords(transport.Message{Header: wire.EncodeSizes(entries), Body: body})
	if err != nil || !slices.EqualFunc(records, entries, func(item record.Record, entry record.Entry) bool { return item.Key == entry.Key }) {
		return nil
	}
	view := s.Membership.GetLocalState().View
	records = slices.DeleteFunc(records, func(item record.Record) bool { return !view.Accepts(record.Span(item.Key)) })
	status, _ := s.storeClientRecords(sender, records...)
	statuses := make([]wire.Status, len(entries))
	for index, entry := range entries {
		if statuses[index] = status; !view.Accepts(record.Span(entry.Key)) {
			statuses[index] = wire.StatusViewMismatch
		}
	}
	return statuses
}

// confirmCopies returns wire.StatusOK for each of entries that it has read intact from a working disk.
func (s *Server) confirmCopies(entries wire.EntryList) []wire.Status {
	statuses, keys := slices.Repeat([]wire.Status{wire.StatusNotHeld}, len(entries)), make([]record.Key, len(entries))
	for index, entry := range entries {
		keys[index] = entry.Key
	}
	if s.Store.GetFailure() != nil || s.Store.CheckDeviceReads() != nil || !slices.ContainsFunc(keys, s.Store.Has) {
		return statuses
	}
	deadline := s.Runtime.Now().Add(ConfirmationReadTimeout)
	diskCheck := s.Store.BeginDiskCheck()
	err := s.Store.RunRead(diskhealth.ReadWhole, ConfirmationReadTimeout, func() {
		s.CancelAudits(keys...)
		s.Store.ConfirmChunks(keys, func(indexes []int, _ [][]byte) bool {
			for _, index := range indexes {
				statuses[index] = wire.StatusOK
			}
			return s.Runtime.Now() < deadline
		})
	})
	if err != nil {
		return slices.Repeat([]wire.Status{wire.StatusBusy}, len(entries))
	}
	if diskCheck.Finish() != nil {
		return slices.Repeat([]wire.Status{wire.StatusDiskFailed}, len(entries))
	}
	return statuses
}

// storeClientRecords applies the exclusion rule to the ascending records, and stores them unless the disk's backlog is too long.
// creditBytes is that of flow.Backlog.RunWrite.
func (s *Server) storeClientRecords(sender *identity.Member, records ...record.Record) (status wire.Status, creditBytes int) {
	keys, size := make([]record.Key, len(records)), 0
	for index, item := range records {
		keys[index], size = item.Key, size+len(item.Data)
	}
	s.CancelAudits(keys...)
	creditBytes, isAdmitted := s.backlog.RunWrite(sender.Position(), size, func() { status = s.Store.PutRecords(quota.PriorityClient, records) })
	if !isAdmitted {
		return wire.StatusNoCredit, 0
	}
	if status == wire.StatusFull {
		for _, key := range keys {
			s.noteRefusedWrite(key)
		}
	}
	return status, creditBytes
}

// decideReceipt returns wire.StatusOK if the node, which has a durable copy of key, may give a receipt in the group with groupID.
// A member that changed its view before this check has the record in any key list that it gives to a new member.
func (s *Server) decideReceipt(key record.Key, groupID placement.GroupID) wire.Status {
	localState := s.Membership.GetLocalState()
	switch _, isSameGroup := localState.MatchGroup(record.Span(key), groupID); {
	case !isSameGroup:
		return wire.StatusViewMismatch
	case !localState.MayGiveReceipt(s.Runtime.Now(), record.Span(key)):
		s.EndSuspension(record.Span(key), "a write needs a receipt")
		return wire.StatusNotVoting
	}
	return wire.StatusOK
}
