package membertable

import (
	"iter"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

const (
	endBitCount = memberbase.EndBitCount
	// A comparison divides the versions by their leading digits, of which MaxPrefixDepth belong to the position.
	digitBitCount  = 4
	DigitCount     = 1 << digitBitCount
	MaxPrefixDepth = (64 - endBitCount) / digitBitCount
	// The first shardBitCount bits select a shard, so that an insertion among a million versions moves about 16 kB.
	shardBitCount = 8
)

// ComputeTombstoneVersion is memberbase.ComputeTombstoneVersion.
func ComputeTombstoneVersion(member *identity.Member) wire.Version {
	return wire.Version(memberbase.ComputeTombstoneVersion(member))
}

// GetChildPrefix returns prefix, which has depth digits, with a further one.
func GetChildPrefix(prefix wire.Version, depth uint8, digit int) wire.Version {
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

// tombstoneIndex has the version of each member's tombstone, unless a later record supersedes it.
type tombstoneIndex struct {
	shards [1 << shardBitCount][]wire.Version // each ascending
	digest wire.Version
}

func getShardIndex(version wire.Version) int { return int(version >> (64 - shardBitCount)) }

// searchPosition returns the index in its shard that the position of version has, or would have.
func (x *tombstoneIndex) searchPosition(version wire.Version) (index int, found bool) {
	shard := x.shards[getShardIndex(version)]
	index, _ = slices.BinarySearch(shard, version>>endBitCount<<endBitCount)
	return index, index < len(shard) && shard[index]>>endBitCount == version>>endBitCount
}

// removePosition removes the version of the position of version, if any, and returns the index of searchPosition.
func (x *tombstoneIndex) removePosition(version wire.Version) int {
	shard := &x.shards[getShardIndex(version)]
	index, found := x.searchPosition(version)
	if found {
		x.digest ^= computeDigest((*shard)[index])
		*shard = slices.Delete(*shard, index, index+1)
	}
	return index
}

// setVersion makes version that of the latest record of its position.
func (x *tombstoneIndex) setVersion(version wire.Version) {
	index, shard := x.removePosition(version), &x.shards[getShardIndex(version)]
	*shard, x.digest = slices.Insert(*shard, index, version), x.digest^computeDigest(version)
}

func (x *tombstoneIndex) hasVersion(version wire.Version) bool {
	_, found := slices.BinarySearch(x.shards[getShardIndex(version)], version)
	return found
}

// walkVersions yields the versions that begin with the first depth digits of prefix, in ascending parts.
func (x *tombstoneIndex) walkVersions(prefix wire.Version, depth uint8) iter.Seq[[]wire.Version] {
	suffixMask := ^wire.Version(0) >> (digitBitCount * depth)
	first, last := prefix&^suffixMask, prefix|suffixMask
	return func(yield func([]wire.Version) bool) {
		for _, shard := range x.shards[getShardIndex(first) : getShardIndex(last)+1] {
			start, _ := slices.BinarySearch(shard, first)
			end, hasLast := slices.BinarySearch(shard, last)
			if hasLast {
				end++
			}
			if !yield(shard[start:end]) {
				return
			}
		}
	}
}

// computeChildDigests returns the digest of the versions for each digit that can follow the first depth digits of prefix.
func (x *tombstoneIndex) computeChildDigests(prefix wire.Version, depth uint8) []wire.Version {
	digests := make([]wire.Version, DigitCount)
	for digit := range digests {
		for part := range x.walkVersions(GetChildPrefix(prefix, depth, digit), depth+1) {
			digests[digit] ^= computeDigest(part...)
		}
	}
	return digests
}
