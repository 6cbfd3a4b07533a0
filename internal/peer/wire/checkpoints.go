package wire

import (
	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// MethodVerifyCheckpoints has the request VerifyCheckpoints, and the reply VerifiedCheckpoints.
const MethodVerifyCheckpoints Method = 88

// MaxCoverageCount bounds the checkpoints in a VerifiedCheckpoints.
const MaxCoverageCount = 64

// VerifyCheckpoints asks a member to check its checkpoints of Range, which has one group, against its store.
type VerifyCheckpoints struct {
	_     struct{} `cbor:",toarray"`
	Range record.Range
}

// VerifiedCheckpoints has the checkpoints all of whose keys in the range are among those of Summary.
type VerifiedCheckpoints struct {
	_         struct{} `cbor:",toarray"`
	Coverage  cellreport.CoverageList
	Summary   Summary
	DiskEpoch DiskEpoch
}
