package memberbase

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// A version names a record in the messages that compare two tables. Every release computes the same ones.

const (
	// BucketCount is the number of buckets into which a comparison divides the records other than tombstones, by their version modulo BucketCount.
	BucketCount    = 1 << bucketBitCount
	bucketBitCount = 7

	// The version of a tombstone has the CRC-32 of its position, 16 further bits that depend on the position, and EndBitCount bits that tell
	// the tombstones of one position apart. Evictions of one incarnation have the same version, whatever their votes.
	EndBitCount = 16
)

// ComputeRecordID returns the version of a present member. It also tells an eviction from the record that it supersedes.
func ComputeRecordID(member *identity.Member) uint64 {
	digest := sha256.Sum256(member.Signature[:])
	return binary.BigEndian.Uint64(digest[:]) + uint64(min(len(member.Evictions), 1)) + uint64(member.GetHandOverStage())
}

// ComputePositionPrefix returns the least version of a tombstone at position.
func ComputePositionPrefix(position placement.Position) uint64 {
	digest := sha256.Sum256(position[:])
	return uint64(crc32.ChecksumIEEE(position[:]))<<32 | uint64(binary.BigEndian.Uint16(digest[:]))<<EndBitCount
}

// ComputeTombstoneVersion returns the version that member has as a tombstone.
func ComputeTombstoneVersion(member *identity.Member) uint64 {
	const eraStride = 0x9e37 // Each era starts its incarnations at another value.
	end := uint16(member.Incarnation+member.Incarnation/identity.EraLength*eraStride) << 1
	if member.State == identity.StateDeparted {
		end++
	}
	return ComputePositionPrefix(member.Position()) | uint64(end)
}

// ComputeVersion returns the version of a record or a tombstone.
func ComputeVersion(member *identity.Member) uint64 {
	if member.GetState() == identity.StateDeparted {
		return ComputeTombstoneVersion(member)
	}
	return ComputeRecordID(member)
}
