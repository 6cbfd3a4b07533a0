package wire

import "github.com/fenwick-commons/fenwick/internal/core/placement"

// The methods of a recovery. They are open to unknown peers, because the two tables may be lost or of different generations.
const (
	MethodGetSnapshot  Method = 112 // GetSnapshot, a body with up to SnapshotPageSize bytes
	MethodProbeProcess Method = 113 // none, ProcessReport
)

// SnapshotPageSize takes half a second at 1 Mbit/s.
const SnapshotPageSize = 64 << 10

// GetSnapshot asks for a part of the encoded identity.Snapshot of the receiver's generation.
type GetSnapshot struct {
	_      struct{} `cbor:",toarray"`
	Offset uint32
}

// ProcessReport describes a running member to the authority.
type ProcessReport struct {
	_         struct{} `cbor:",toarray"`
	Position  placement.Position
	ProcessID uint64
	HasLease  bool
	// MayFound is false for a member that must enter no group: it has left, has a failed disk or is too small.
	MayFound bool
	// SnapshotHeader is the encoded identity.SnapshotHeader of the member's generation. It is empty in generation 0.
	SnapshotHeader []byte
	// AdmissionCount is the number of certificates that the member has issued as a registrar.
	AdmissionCount int64
	// WaitsForUnlisted is false for a release that ignores identity.SnapshotBody.MayOmitMembers.
	WaitsForUnlisted bool
}
