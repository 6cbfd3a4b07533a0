package api

import "github.com/fenwick-commons/fenwick/internal/core/placement"

// MaxProbeCount is the most positions that one call of Recovery.ProbeMembers accepts.
const MaxProbeCount = 256

// Recovery is the part of a Node through which the authority starts a new generation of the network.
type Recovery interface {
	// ProbeMembers returns a report from each of the members at positions that is in the node's table and answers.
	ProbeMembers(positions []placement.Position) []ProcessReport
	// ApplySnapshot saves and spreads an encoded identity.Snapshot, or returns ErrRefused.
	ApplySnapshot(content []byte) error
}

// ProcessReport describes the running process of a member.
type ProcessReport struct {
	Position  placement.Position `json:"position"`
	ProcessID uint64             `json:"process_id,string"`
	HasLease  bool               `json:"has_lease"`
	// MayFound is false for a member that must enter no group: it has left, has a failed disk or is too small.
	MayFound bool `json:"may_found"`
	// SnapshotHeader is the encoded identity.SnapshotHeader of the member's generation. It is empty in generation 0.
	SnapshotHeader []byte `json:"snapshot_header,omitempty"`
	// AdmissionCount is the number of certificates that the member has issued as a registrar.
	AdmissionCount int64 `json:"admission_count,omitempty"`
	// WaitsForUnlisted is false for a release that ignores identity.SnapshotBody.MayOmitMembers.
	WaitsForUnlisted bool `json:"waits_for_unlisted,omitempty"`
}
