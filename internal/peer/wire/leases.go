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
}
