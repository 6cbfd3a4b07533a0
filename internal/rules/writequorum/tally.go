// Package writequorum has the only definition of "saved", for single, forwarded and batched writes, confirmations, checks, receipts
// and countersignatures. It performs no I/O.
//
// Invariant: a record is saved once enough distinct members of one close group have given a receipt. That is quorum.Write,
// or more while revoked members may still vote in the record's old group.
package writequorum

import (
	"math/bits"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/rules/revocation"
)

// ReceiptTally counts the receipts for one record in one view. A copy is independent. The zero value accepts no receipt.
type ReceiptTally struct {
	group   placement.Group
	revoked revocation.Holders
	// receiptMask has the bit of each index of group with a receipt.
	receiptMask uint8
}

// NewReceiptTally returns a tally without receipts, for a record with group and the pending revocations in revoked.
func NewReceiptTally(group placement.Group, revoked revocation.Holders) ReceiptTally {
	return ReceiptTally{group: group, revoked: revoked}
}

// AddReceipt counts a verified receipt of member, unless that is outside the group or has given one. It reports whether the count has grown.
func (t *ReceiptTally) AddReceipt(member placement.Position) bool {
	index := slices.Index(t.group, member)
	if index < 0 || t.HasReceipt(member) {
		return false
	}
	t.receiptMask |= 1 << index
	return true
}

// HasReceipt reports whether a receipt of member counts.
func (t ReceiptTally) HasReceipt(member placement.Position) bool {
	index := slices.Index(t.group, member)
	return index >= 0 && t.receiptMask&(1<<index) != 0
}

// CountReceipts returns the number of members whose receipts count.
func (t ReceiptTally) CountReceipts() int { return bits.OnesCount8(t.receiptMask) }

// ListMembers returns the members whose receipts count, in the order of the group.
func (t ReceiptTally) ListMembers() []placement.Position {
	return slices.DeleteFunc(slices.Clone(t.group), func(member placement.Position) bool { return !t.HasReceipt(member) })
}

// IsSaved reports whether the receipts are a write quorum.
func (t ReceiptTally) IsSaved() bool { return t.IsQuorum(t.CountReceipts()) }

// IsQuorum reports whether the receipts of memberCount members would save the record. It decides how long to wait, and which error to return.
func (t ReceiptTally) IsQuorum(memberCount int) bool { return memberCount >= t.GetRequiredCount() }

// GetRequiredCount returns the size of the write quorum. Above quorum.GroupSize, no write can succeed.
func (t ReceiptTally) GetRequiredCount() int { return t.revoked.GetWriteQuorum() }

// IsQuorumRaised reports whether pending revocations require more than quorum.Write receipts.
func (t ReceiptTally) IsQuorumRaised() bool { return !t.IsQuorum(quorum.Write) }

// ListBlockingRevocations returns the pending revocations if they alone keep memberCount members from being a quorum, and otherwise nil.
func (t ReceiptTally) ListBlockingRevocations(memberCount int) revocation.Holders {
	if memberCount < quorum.Write || t.IsQuorum(memberCount) {
		return nil
	}
	return t.revoked
}
