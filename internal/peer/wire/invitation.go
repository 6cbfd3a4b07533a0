package wire

import "github.com/fenwick-commons/fenwick/internal/core/identity"

// MethodRedeemInvitation has the request RedeemInvitation. Its reply is RedeemInvitationReply, with a network file as the
// body. It is open to unknown peers.
const MethodRedeemInvitation Method = 98

// RedeemInvitation asks a registrar to admit the sender's key.
type RedeemInvitation struct {
	_             struct{} `cbor:",toarray"`
	Ticket        []byte
	CapacityBytes int64
}

// RedeemInvitationReply has the fields of an identity.Admission, or a Refusal.
type RedeemInvitationReply struct {
	_           struct{} `cbor:",toarray"`
	Refusal     string
	Certificate identity.Certificate
	Contacts    []identity.Contact
}
