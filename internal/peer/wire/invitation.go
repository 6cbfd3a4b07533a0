package wire

import "github.com/fenwick-commons/fenwick/internal/core/identity"

// MethodRedeemInvitation has the request RedeemInvitation. Its reply is RedeemInvitationReply, with a network file as the
// body. It is open to unknown peers.
const MethodRedeemInvitation Method = 98

// FounderPageCount founders fit a reply's header, whatever their addresses.
const FounderPageCount = 384

// RedeemInvitation asks a registrar to admit the sender's key.
type RedeemInvitation struct {
	_             struct{} `cbor:",toarray"`
	Ticket        []byte
	CapacityBytes int64
	// AcceptsPages lets the registrar list only the first FounderPageCount founders in the network file.
	AcceptsPages bool
	// FounderIndex, unless zero, asks for Founders from that index on, instead of the admission.
	FounderIndex uint32
}

// RedeemInvitationReply has the fields of an identity.Admission, or a Refusal.
type RedeemInvitationReply struct {
	_           struct{} `cbor:",toarray"`
	Refusal     string
	Certificate identity.Certificate
	Contacts    []identity.Contact
	// RemainingFounderCount founders follow those of this reply in the registrar's network file.
	RemainingFounderCount uint32
	Founders              []identity.Member
}
