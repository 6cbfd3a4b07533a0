package membership

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// The version of a tombstone has 32 bits of hashPosition, 16 further bits that depend on the position, and endBitCount bits that tell
// the tombstones of one position apart. Evictions of one incarnation have the same version, whatever their votes.
const (
	endBitCount = 16
	// A comparison divides the versions by their leading digits, of which maxPrefixDepth belong to the position.
	digitBitCount  = 4
	digitCount     = 1 << digitBitCount
	maxPrefixDepth = (64 - endBitCount) / digitBitCount
)

// computePositionPrefix returns the least version of a tombstone at position.
func computePositionPrefix(position placement.Position) wire.Version {
	digest := sha256.Sum256(position[:])
	return wire.Version(hashPosition(position))<<32 | wire.Version(binary.BigEndian.Uint16(digest[:]))<<endBitCount
}

func computeTombstoneVersion(member *identity.Member) wire.Version {
	end := uint16(member.Incarnation) << 1
	if member.State == identity.StateDeparted {
		end++
	}
	return computePositionPrefix(member.Position()) | wire.Version(end)
}

// getChildPrefix returns prefix, which has depth digits, with a further one.
func getChildPrefix(prefix wire.Version, depth uint8, digit int) wire.Version {
	return prefix | wire.Version(digit)<<(64-digitBitCount*(depth+1))
}

// computeDigest mixes each version, so that opposite changes of two incarnations do not cancel out.
func computeDigest(versions ...wire.Version) (digest wire.Version) {
	for _, version := range versions {
		version *= 0x9e3779b97f4a7c15
		version = (version ^ version>>32) * 0xbf58476d1ce4e5b9
		digest ^= version ^ version>>32
	}
	return digest
}

// tombstoneIndex has the version of each member's tombstone, in the table or in the archive, unless a later record supersedes it.
type tombstoneIndex struct {
	versions []wire.Version // ascending
	digest   wire.Version
}

// newTombstoneIndex takes ownership of versions. Of those of one position, it keeps the first.
func newTombstoneIndex(versions []wire.Version) tombstoneIndex {
	slices.SortStableFunc(versions, func(a, b wire.Version) int { return cmp.Compare(a>>endBitCount, b>>endBitCount) })
	versions = slices.CompactFunc(versions, func(a, b wire.Version) bool { return a>>endBitCount == b>>endBitCount })
	return tombstoneIndex{versions: versions, digest: computeDigest(versions...)}
}

// setMember makes member the latest record of its position.
func (x *tombstoneIndex) setMember(member *identity.Member) {
	prefix := computePositionPrefix(member.Position())
	index, _ := slices.BinarySearch(x.versions, prefix)
	if index < len(x.versions) && x.versions[index]>>endBitCount == prefix>>endBitCount {
		x.digest ^= computeDigest(x.versions[index])
		x.versions = slices.Delete(x.versions, index, index+1)
	}
	if member.GetState() == identity.StateDeparted {
		version := computeTombstoneVersion(member)
		x.digest ^= computeDigest(version)
		x.versions = slices.Insert(x.versions, index, version)
	}
}

func (x *tombstoneIndex) hasVersion(version wire.Version) bool {
	_, found := slices.BinarySearch(x.versions, version)
	return found
}

// listVersions returns the versions that begin with the first depth digits of prefix. The result is valid until the next setMember.
func (x *tombstoneIndex) listVersions(prefix wire.Version, depth uint8) []wire.Version {
	shift := 64 - digitBitCount*depth
	first, _ := slices.BinarySearch(x.versions, prefix>>shift<<shift)
	count, _ := slices.BinarySearchFunc(x.versions[first:], prefix>>shift, func(version, target wire.Version) int {
		if version>>shift > target {
			return 1
		}
		return -1
	})
	return x.versions[first:][:count]
}

// computeChildDigests returns the digest of the versions for each digit that can follow the first depth digits of prefix.
func (x *tombstoneIndex) computeChildDigests(prefix wire.Version, depth uint8) []wire.Version {
	digests := make([]wire.Version, digitCount)
	for digit := range digests {
		digests[digit] = computeDigest(x.listVersions(getChildPrefix(prefix, depth, digit), depth+1)...)
	}
	return digests
}
