package wire

// MethodRecordHead gives a notary the sender's proof.LogHead. The reply is a HeadReceipt.
const MethodRecordHead Method = 120

// HeadReceipt names the notary's latest checkpoint when a head arrived. Any later checkpoint of that log includes the head.
type HeadReceipt struct {
	_          struct{} `cbor:",toarray"`
	StartedAt  int64
	EntryCount int64
}
