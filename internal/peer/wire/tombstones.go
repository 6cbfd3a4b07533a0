package wire

import "github.com/fenwick-commons/fenwick/internal/core/placement"

// MethodCompareTombstones has the request CompareTombstones and the reply CompareTombstonesReply. It is open to unknown peers.
const MethodCompareTombstones Method = 56

// CompareTombstones asks about the records of departed members.
type CompareTombstones struct {
	_ struct{} `cbor:",toarray"`
	// Prefix is the first Depth hexadecimal digits of the versions to compare, followed by zeros.
	Prefix Version
	Depth  uint8
	// Positions, unless empty, asks for the versions of these members' records instead.
	Positions []placement.Position
}

// CompareTombstonesReply has the versions with the prefix, or the digest for each next digit if those are many.
// For Positions, it has one version each, which is zero for an unknown member.
type CompareTombstonesReply struct {
	_        struct{} `cbor:",toarray"`
	Versions []Version
	Digests  []Version
	// HasSupport reports that the replier has a lease with support. It is set only in the reply to Positions.
	HasSupport bool
}
