package wire

import (
	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
)

const (
	// MethodConfirmRetirement has the request ConfirmRetirement and the reply ConfirmRetirementReply.
	// It is open to unknown peers, because a retired member is one.
	MethodConfirmRetirement Method = 164
	// MethodListUncoveredKeys has a marker as its request. Its reply is the record.RangeSet in which the receiver is
	// responsible and has no checkpoint of that marker.
	MethodListUncoveredKeys Method = 165
)

// MaxRetirementQueryCount bounds ConfirmRetirement.Tenures to about 40 kB.
const MaxRetirementQueryCount = 1024

// ConfirmRetirement asks which of Tenures the receiver has forgotten.
type ConfirmRetirement struct {
	_       struct{} `cbor:",toarray"`
	Tenures []cellreport.Tenure
}

// ConfirmRetirementReply has one element of IsForgotten for each tenure.
type ConfirmRetirementReply struct {
	_           struct{} `cbor:",toarray"`
	IsForgotten []bool
	HasLease    bool
}
