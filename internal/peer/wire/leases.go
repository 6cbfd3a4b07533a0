package wire

import "github.com/fenwick-commons/fenwick/internal/core/placement"

// MethodExcludeLeases has the request ExcludeLeases. The reply lists those of its Silent that hold no lease.
// With an empty Silent, StatusOK only confirms ActiveDigest.
const MethodExcludeLeases Method = 60

// ExcludeLeases asks which silent members get too few grants for a lease, if no other active member gives them one.
type ExcludeLeases struct {
	_ struct{} `cbor:",toarray"`
	// ActiveDigest covers the positions of the active members in the sender's view. The receiver refuses unless its own are the same.
	ActiveDigest Version
	// Silent has each of those that has not answered the sender.
	Silent []placement.Position
}

// MethodConfirmSilence has the request ConfirmSilence. StatusOK means that the receiver could vote to evict Subject, which has not answered its ping.
const MethodConfirmSilence Method = 132

// ConfirmSilence names a member that has not answered the sender.
type ConfirmSilence struct {
	_       struct{} `cbor:",toarray"`
	Subject placement.Position
	// IsSuccessor reports that the receiver enters the panel of Subject only once other silent members are evicted.
	IsSuccessor bool
}

// MethodGetMissedRemovals has the request GetMissedRemovals, and a list of MissedRemovals as its reply.
const MethodGetMissedRemovals Method = 133

// GetMissedRemovals asks how many removals each of Subjects may have missed.
type GetMissedRemovals struct {
	_ struct{} `cbor:",toarray"`
	// RemovalDigest covers the sender's active members, tombstones and revocations. The receiver refuses unless its own are the same.
	RemovalDigest Version
	Subjects      []placement.Position
}

// MissedRemovals is the replier's lease.MissedRemovals for Subject.
type MissedRemovals struct {
	_                          struct{} `cbor:",toarray"`
	Subject                    placement.Position
	EvictedCount, RevokedCount uint8
}
