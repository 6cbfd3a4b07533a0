package repairpolicy

import "github.com/fenwick-commons/fenwick/internal/core/quorum"

// MaxSpareRank is the last rank, counted from 1, at which a node keeps a spare copy of a key. One with rank 8 enters the group
// at its next departure, one with rank 9 at the second, and so on. Joining members count too.
const MaxSpareRank = quorum.GroupSize + 5

// spareHeadroomDivisor gives the part of the capacity that spare copies leave for uploads. Their release takes proofs, and so time.
const spareHeadroomDivisor = 16

// SpareSpace is the disk of a node that may keep spare copies, in bytes.
type SpareSpace struct {
	// AllowedBytes is the network's limit for the node.
	AllowedBytes  int64
	CapacityBytes int64
	// AvailableBytes is what uploads may still use, and CandidateBytes what the node stores with a rank from 8 to MaxSpareRank.
	AvailableBytes, CandidateBytes int64
}

// ComputeSpareLimit returns how many of the candidate bytes the node keeps. The lowest ranks come first.
func (s SpareSpace) ComputeSpareLimit() int64 {
	return max(min(s.AllowedBytes, s.CandidateBytes+s.AvailableBytes-s.CapacityBytes/spareHeadroomDivisor), 0)
}
