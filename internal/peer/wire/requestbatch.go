package wire

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// The methods that serve several records of one client.
const (
	MethodWriteBatch  Method = 228 // WriteBatch with the records' bytes as its body, EncodeStatuses
	MethodReadBatch   Method = 229 // KeyList, EntryList with a body of the listed records that are small enough for a batch
	MethodProveCopies Method = 230 // ProveCopies, ProveCopiesReply
)

// WriteBatch asks for one receipt for each of Entries, as Write does with WriteDirect.
type WriteBatch struct {
	_       struct{} `cbor:",toarray"`
	Entries EntryList
	// Groups is parallel to Entries. A joining member gets the present group, so it stores the record and gives no receipt.
	Groups []placement.GroupID
	// IsConfirmation replaces the body by the receiver's own copies. The sizes in Entries are then zero.
	IsConfirmation bool
}

// EncodeStatuses returns a reply with one status for each record of a request: their common status, or StatusIncomplete with one byte for each.
func EncodeStatuses(statuses []Status) transport.Message {
	if !slices.ContainsFunc(statuses, func(status Status) bool { return status != statuses[0] }) {
		return statuses[0].NewReply()
	}
	reply := StatusIncomplete.NewReply()
	for _, status := range statuses {
		reply.Body = append(reply.Body, uint8(status))
	}
	return reply
}

// DecodeStatuses reverses EncodeStatuses for a request with recordCount records, whose reply has status and body.
func DecodeStatuses(status Status, body []byte, recordCount int) []Status {
	statuses := slices.Repeat([]Status{status}, recordCount)
	if status == StatusIncomplete && len(body) == recordCount {
		for index, encoded := range body {
			statuses[index] = Status(encoded)
		}
	}
	return statuses
}

// ProveCopies asks a member to prove each of Keys for a check of copies. Unlike a Challenge it may span cells, and nobody logs its reply.
type ProveCopies struct {
	_     struct{} `cbor:",toarray"`
	Nonce proof.Nonce
	Keys  KeyList
	// Groups is parallel to Keys.
	Groups []placement.GroupID
	// VerifyHashes is as in Challenge.
	VerifyHashes bool
}

// ProveCopiesReply has a Status for each key: StatusOK if it is proved, StatusNotHeld, StatusBusy if it was not read in time, or a refusal.
type ProveCopiesReply struct {
	_        struct{} `cbor:",toarray"`
	Statuses []byte
	// MayGiveReceipt marks the keys for which the member would acknowledge a write.
	MayGiveReceipt proof.Bitmap
	// Hash covers both members' positions and the digest of each proved key, so another holder's reply is of no use to the member.
	Hash proof.Digest
}
