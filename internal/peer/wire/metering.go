package wire

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// The methods that enforce upload allowances, with their request and reply headers.
const (
	MethodFindCopies     Method = iota + 204 // KeyList, a CopySource for each
	MethodReportSample                       // ReportSample, a list of the uploader's Excess, if the receiver knows of one
	MethodShareVerdict                       // Excess with the sender's verdict, none
	MethodAnnounceExcess                     // Excess, none
	MethodListExcesses                       // none, a list of Excess
)

// CopySource tells whether a member has a record, and from whom.
type CopySource struct {
	_        struct{} `cbor:",toarray"`
	IsStored bool
	// Uploader is nil unless a member with an allowance has just written or pushed the record.
	Uploader *placement.Position
	IsPushed bool
	// IsIncomplete reports that the member lacks the record, but may lack saved ones near it too.
	IsIncomplete bool
}

// UploadSample is a holder's statement that Uploader has sent it a record that was new to the network.
type UploadSample struct {
	_                  struct{} `cbor:",toarray"`
	Uploader, Reporter placement.Position
	Key                record.Key
	Size               uint32
	// CopyCount is the number of members, Reporter included, that had the record from Uploader.
	CopyCount uint8
	// SampledAt is in nanoseconds since the Unix epoch.
	SampledAt int64
	Signature identity.Signature
}

// ReportSample goes to one member of the uploader's panel, which relays it to the others.
type ReportSample struct {
	_         struct{} `cbor:",toarray"`
	Sample    UploadSample
	IsRelayed bool
}

// ExcessVerdict is the statement of a member of a panel that its subject is over its allowance.
type ExcessVerdict struct {
	_      struct{} `cbor:",toarray"`
	Signer placement.Position
	// ExpiresAt is in nanoseconds since the Unix epoch.
	ExpiresAt int64
	Signature identity.Signature
}

// Excess has verdicts about Uploader.
type Excess struct {
	_        struct{} `cbor:",toarray"`
	Uploader placement.Position
	Verdicts []ExcessVerdict
}

// Origin is the signature with which Uploader accepts the charge for a forwarded record.
type Origin struct {
	_         struct{} `cbor:",toarray"`
	Uploader  placement.Position
	Signature identity.Signature
}
