// Package receipt defines the holders' dated, signed statements that they store a record, and verifies them offline.
// docs/receipts.md specifies the format.
package receipt

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	// FormatVersion is the value of Document.Version.
	FormatVersion = 1
	// ParentFormatVersion is that of a document with a Parent.
	ParentFormatVersion = 2
	// MaxKeyCount is the most keys in one request for receipts.
	MaxKeyCount = 256

	signatureDomain = "fenwick deposit receipt v1\x00"
)

// Document is a gateway's response, and one element of a receipt file.
type Document struct {
	Version int                `json:"fenwick_receipt"`
	Network identity.PublicKey `json:"network"`
	// Root is the CID of the tree that the file covers. Only the first document of a file may have it.
	Root string `json:"root,omitempty"`
	// OtherRoots has the CIDs of further trees, as of a CAR file with several roots. It needs Root.
	OtherRoots []string `json:"other_roots,omitempty"`
	// Parent is the CID of a tree whose receipt covers the blocks of Root that this file lacks. That receipt and its own ancestors
	// may follow in the same file. Nobody signs Parent, and no verdict depends on its value.
	Parent  string   `json:"parent,omitempty"`
	Records []Record `json:"records"`
	// Certificates has that of each signer, unless an earlier document of the file has it.
	Certificates []identity.Certificate `json:"certificates"`
}

// NoNotaryError is the Record.NotaryError that no retry ends.
const NoNotaryError = "the network has no notary"

// Record has the signatures for one record, or the Error that prevented them.
type Record struct {
	Key        record.Key  `json:"key"`
	Size       uint32      `json:"size"`
	Signatures []Signature `json:"signatures,omitempty"`
	// Countersignatures show that the signers were the record's close group. NotaryError is the reason if there is none.
	Countersignatures []Countersignature `json:"countersignatures,omitempty"`
	NotaryError       string             `json:"notary_error,omitempty"`
	// Name is the depositor's label. Nobody signs it.
	Name string `json:"name,omitempty"`
	// Block is the content of a record that links to other blocks of the tree.
	Block []byte `json:"block,omitempty"`
	Error string `json:"error,omitempty"`
	// AwaitedMembers are the holders that have not signed, with Error, or the notaries, with NotaryError.
	AwaitedMembers []placement.Position `json:"awaited_members,omitempty"`
}

// Signature is one holder's statement that it had the record on disk at SignedAt.
type Signature struct {
	Signer placement.Position `json:"signer"`
	// SignedAt is in seconds since the Unix epoch, by the signer's clock.
	SignedAt  int64              `json:"signed_at"`
	Signature identity.Signature `json:"signature"`
}

// GetTime returns SignedAt in UTC.
func (s Signature) GetTime() time.Time { return time.Unix(s.SignedAt, 0).UTC() }

// BuildMessage returns the bytes that a holder signs.
func BuildMessage(authority identity.PublicKey, key record.Key, size uint32, signedAt int64) []byte {
	message := slices.Concat([]byte(signatureDomain), authority[:], key[:])
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(message, size), uint64(signedAt))
}
