package wire

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
)

const (
	// MethodRecordHeads has the headers RecordHeads and RecordHeadsReply. Its receiver is a notary.
	MethodRecordHeads Method = 120
	// MethodRelayHead has the headers RelayHead and RelayHeadReply. Any member may be its receiver.
	MethodRelayHead Method = 180
	// MethodAnnounceCheckpoint has a proof.NotaryCheckpoint as its header, and an empty reply.
	MethodAnnounceCheckpoint Method = 181
	// MethodHoldHead has the sender's proof.SignedHead as its header, and an empty reply. The receiver passes the head on
	// to the notaries unless the sender reports it in time.
	MethodHoldHead Method = 182
)

// MaxHeadCount bounds RecordHeads.Heads.
const MaxHeadCount = 1024

// RecordHeads gives a notary the heads of the prune logs of the sender or of other members.
type RecordHeads struct {
	_     struct{} `cbor:",toarray"`
	Heads []proof.SignedHead
}

// RecordHeadsReply has the receipt for those of the heads that have their bit in Accepted.
type RecordHeadsReply struct {
	_        struct{} `cbor:",toarray"`
	Receipt  HeadReceipt
	Accepted proof.Bitmap
}

// HeadReceipt names a notary's latest checkpoint when a head arrived. Any later checkpoint of that log includes the head.
type HeadReceipt struct {
	_          struct{} `cbor:",toarray"`
	Notary     identity.PublicKey
	StartedAt  int64
	EntryCount int64
}

// RelayHead asks the receiver to pass the sender's head on to Notaries, together with those of other members.
type RelayHead struct {
	_        struct{} `cbor:",toarray"`
	Head     proof.SignedHead
	Notaries []identity.PublicKey
	// IsUrgent asks not to wait for further heads.
	IsUrgent bool
}

// RelayHeadReply has a receipt of each notary that has accepted the head in time.
type RelayHeadReply struct {
	_        struct{} `cbor:",toarray"`
	Receipts []HeadReceipt
}
