package wire

import (
	"github.com/fenwick-commons/fenwick/internal/core/pairwise"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// WriteReply is a receipt. One without a tag or a credit has no header.
type WriteReply struct {
	_ struct{} `cbor:",toarray"`
	// Tag is zero unless the mode is WriteTagged.
	Tag pairwise.Tag
	// CreditBytes, unless zero, bounds the writes for which the sender may await this peer's receipts.
	CreditBytes uint32
}

// DecodeCredit returns the credit in a reply to MethodWrite, or zero.
func DecodeCredit(reply transport.Message) int {
	if len(reply.Header) == 0 {
		return 0
	}
	header, err := Decode[WriteReply](reply)
	if err != nil {
		return 0
	}
	return int(header.CreditBytes)
}
